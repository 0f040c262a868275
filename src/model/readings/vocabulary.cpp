#include "model/readings/vocabulary.h"

#include <absl/strings/str_cat.h>

#include <array>
#include <bit>
#include <string>
#include <utility>

#include "model/readings/named_unit.h"
#include "model/readings/recall.h"

namespace grove {
namespace {

constexpr Role moment = Role::time;  // The C library has taken the name.
using Role::age, Role::code, Role::date, Role::fault, Role::flags, Role::health, Role::last_seen, Role::none,
    Role::quality, Role::quantity, Role::remark, Role::stale, Role::state, Role::status, Role::unit,
    Role::valid;

struct Word {
  std::string_view letters;
  Role role;
  std::uint32_t age_unit_ms = 1000;
};

// How keys end, without their separators. Times are in order of rank.
constexpr auto words = std::to_array<Word>({
    // clang-format off
    {"lastseen", last_seen}, {"lastseenat", last_seen}, {"lastheard", last_seen}, {"lastcontact", last_seen},
    {"lastreported", last_seen}, {"lastupdated", last_seen}, {"lastupdate", last_seen},

    {"age", age}, {"ages", age}, {"agesec", age}, {"agesecs", age}, {"ageseconds", age}, {"agems", age, 1},
    {"agemin", age, 60'000}, {"ageminutes", age, 60'000}, {"ageh", age, 3'600'000}, {"agehours", age, 3'600'000},
    {"agedays", age, 86'400'000},

    {"sourcetimestamp", moment}, {"measuredat", moment}, {"observedat", moment}, {"sampledat", moment},
    {"recordedat", moment}, {"collectedat", moment}, {"acquiredat", moment}, {"capturedat", moment}, {"takenat", moment},
    {"timestamp", moment}, {"datetime", moment}, {"time", moment}, {"ts", moment}, {"unixtime", moment}, {"epoch", moment},
    {"timestampms", moment}, {"timems", moment}, {"tsms", moment}, {"epochms", moment}, {"timestamputc", moment},
    {"timeutc", moment}, {"timestamps", moment}, {"timestampus", moment}, {"timestampns", moment},
    {"dateobserved", moment}, {"dateutc", moment}, {"uts", moment}, {"reportedat", moment}, {"updatedat", moment},
    {"loggedat", moment}, {"receivedat", moment}, {"createdat", moment}, {"publishedat", moment},
    {"date", date},

    {"unit", unit}, {"units", unit}, {"uom", unit}, {"unitofmeasurement", unit}, {"unitofmeasure", unit},
    {"engineeringunit", unit}, {"engineeringunits", unit}, {"engunit", unit}, {"engunits", unit},
    {"tempscale", unit}, {"temperaturescale", unit}, {"unitcode", unit}, {"unitname", unit}, {"unitsymbol", unit},
    {"unittext", unit}, {"unitlabel", unit}, {"unitstring", unit}, {"unitsofmeasure", unit}, {"egu", unit},
    {"unitsofmeasurement", unit}, {"uomcode", unit}, {"unitsystem", unit}, {"usunits", unit},
    {"unitsabbreviation", unit}, {"unitabbreviation", unit},

    {"metric", quantity}, {"metricname", quantity}, {"quantity", quantity}, {"measurement", quantity},
    {"measurand", quantity}, {"variable", quantity}, {"parameter", quantity}, {"property", quantity},
    {"field", quantity}, {"channel", quantity}, {"type", quantity},

    {"quality", quality}, {"qual", quality}, {"dataquality", quality}, {"reliability", quality},
    {"qualitycode", quality}, {"qualitystring", quality}, {"qualitytext", quality}, {"qualityname", quality},
    {"qualityvalue", quality}, {"qualities", quality},
    {"status", status}, {"statuscode", code}, {"statustext", status}, {"statusstring", status},
    {"sensorstatus", status}, {"pointstatus", status}, {"qualityflag", status}, {"qc", status},
    {"availability", status}, {"statusname", status}, {"statuses", status},
    {"flag", flags}, {"flags", flags}, {"statusflags", flags},
    {"state", state}, {"q", state}, {"statusmessage", state}, {"statusmsg", state}, {"health", health},
    {"comment", remark}, {"comments", remark}, {"remark", remark}, {"remarks", remark},

    {"fault", fault}, {"faults", fault}, {"faulty", fault}, {"faultcode", fault}, {"sensorfault", fault},
    {"error", fault}, {"errors", fault}, {"err", fault}, {"errorcode", fault}, {"sensorerror", fault},
    {"errormessage", fault}, {"errormsg", fault}, {"bad", fault}, {"invalid", fault}, {"failed", fault},
    {"failure", fault}, {"offline", fault}, {"outofservice", fault}, {"isnull", fault}, {"outofrange", fault},
    {"unreliable", fault}, {"uncertain", fault}, {"unavailable", fault}, {"questionable", fault},
    {"suspect", fault}, {"errorflag", fault}, {"faultflag", fault}, {"errorstate", fault}, {"faultstate", fault},
    {"errorstatus", fault}, {"faultstatus", fault}, {"errcode", fault},
    {"stale", stale},
    {"valid", valid}, {"isvalid", valid}, {"validity", valid}, {"ok", valid}, {"good", valid}, {"isgood", valid},
    {"online", valid}, {"available", valid}, {"reachable", valid}, {"connected", valid}, {"inservice", valid},
    // clang-format on
});

struct FactorWord {
  std::string_view letters;
  Role alone;
  Role after_subject;
};

// The first that fits counts. A lone sf is LoRa's spreading factor, and a power_factor is a reading.
constexpr auto factor_words = std::to_array<FactorWord>({
    // clang-format off
    {"sf", none, Role::exponent}, {"scaler", Role::exponent, Role::exponent},
    {"exponent", Role::exponent, Role::exponent}, {"poweroftenmultiplier", Role::exponent, Role::exponent},
    {"scale", Role::factor, Role::exponent}, {"scalefactor", Role::factor, Role::exponent},
    {"scaling", Role::factor, Role::factor}, {"scalingfactor", Role::factor, Role::factor},
    {"multiplier", Role::factor, Role::factor}, {"divisor", Role::factor, Role::factor}, {"factor", Role::factor, none},
    // clang-format on
});

constexpr auto translations = std::to_array<Word>({
    // clang-format off
    {"einheit", unit}, {"unité", unit}, {"unite", unit}, {"unidad", unit}, {"unidade", unit}, {"unità", unit},
    {"eenheid", unit}, {"enhet", unit}, {"jednotka", unit}, {"jednostka", unit},
    {"qualität", quality}, {"qualitaet", quality}, {"qualité", quality}, {"qualite", quality}, {"calidad", quality},
    {"qualità", quality}, {"qualidade", quality}, {"kwaliteit", quality}, {"kvalitet", quality},
    {"kvalita", quality}, {"jakość", quality},
    {"statut", status}, {"estado", status}, {"stato", status}, {"zustand", status}, {"stav", status},
    {"stan", status},
    // clang-format on
});

// Besides those of as_subject(), which also hold for times.
constexpr std::string_view general_words =
    " meta metadata header headers attributes attribute attrs attr tags labels label properties props facets"
    " annotations info details detail context extra diagnostics diagnostic diag description descriptor schema"
    " definition displayname fields values val readings measurements metrics points payload message body"
    " result item cur present pv out ua opcua exception ";

constexpr std::string_view other_things =
    " air iaq aqi voc water soil power sleep link signal radio rssi wifi wlan lan eth ethernet ble bluetooth"
    " zigbee lora lte gsm modem cellular sim network net vpn cloud mqtt ws http server ntp clock time sync"
    " update ota firmware fw backup sd sdcard storage disk log gps gnss fix location image video audio camera"
    " display led battery charger schedule timer fan pump valve damper door window lock motor compressor"
    " burner heater filter relay switch light ";

constexpr std::string_view labels =
    " name id alias title label topic host hostname group class type level mode action room zone area "
    "location loc"
    " place site city raum zimmer ort standort comfort rating severity reset test hum rh bat batt ";

struct Letter {
  std::string_view key;
  std::string_view neighbour;
  Role role;
};

// The first that fits counts. ioBroker's q is 0 unless something is wrong, and beside p it is a reactive
// power.
constexpr auto letters_by_neighbour = std::to_array<Letter>({
    // clang-format off
    {"q", "ack", fault}, {"q", "lc", fault}, {"q", "p", none}, {"q", "v", quality}, {"q", "val", quality},
    {"q", "value", quality}, {"u", "v", unit}, {"u", "val", unit}, {"u", "value", unit}, {"n", "v", quantity},
    // clang-format on
});

struct QuantityWord {
  std::string_view letters;
  std::string_view quantity;  // As a Unit has it.
  bool takes_a_letter = true;
};

constexpr auto quantity_words = std::to_array<QuantityWord>({
    // clang-format off
    {"temp", "temperature"}, {"dew", "temperature"}, {"setpoint", "temperature"}, {"power", "power"},
    {"energy", "energy"}, {"volt", "voltage"}, {"current", "current"}, {"press", "pressure"}, {"speed", "speed"},
    {"distance", "length"}, {"humid", "share", false}, {"co2", "concentration", false},
    {"illumin", "illuminance", false}, {"flow", "flow", false}, {"freq", "frequency", false},
    {"battery", "", false}, {"rssi", "", false},
    // clang-format on
});

constexpr std::size_t ending_of(char before_last, char last) {
  return (static_cast<std::size_t>(before_last) & 31) * 32 + (static_cast<std::size_t>(last) & 31);
}

using WordSet = std::array<std::uint64_t, (words.size() + 63) / 64>;

// For each two last letters, the words that may end so. Most keys of readings have none or one.
constexpr auto words_by_ending = [] {
  std::array<WordSet, 1024> sets{};
  for (std::size_t number = 0; number < words.size(); ++number) {
    const std::string_view letters = words[number].letters;
    const auto add = [&](char before) {
      sets[ending_of(before, letters.back())][number / 64] |= std::uint64_t{1} << (number % 64);
    };
    if (letters.size() > 1) add(letters[letters.size() - 2]);
    if (letters.size() == 1 || letters == "ages" || letters == "ageh" || letters == "timestamps") add('_');
  }
  return sets;
}();

bool has_word(std::string_view text, const QuantityWord& word) {
  return !std::ranges::search(text.substr(0, max_key_bytes), word.letters, {}, absl::ascii_tolower).empty();
}

// Without any that are general, numbers or units: "humidity" in "roomHumidity_pct_1".
std::string_view last_telling_word(std::string_view name) {
  while (!name.empty()) {
    std::size_t start = name.size();
    while (start > 0 && !is_key_separator(name[start - 1])) {
      --start;
      if (start > 0 && absl::ascii_isupper(name[start]) && absl::ascii_islower(name[start - 1])) break;
    }
    const std::string_view word = name.substr(start);
    if (!as_subject(word).empty() && !absl::ascii_isdigit(word[0]) && recall<find_unit>(word) == nullptr)
      return word;
    name.remove_suffix(std::max<std::size_t>(word.size(), 1));
  }
  return name;
}

const WordSet& candidates_for(std::string_view key) {
  return words_by_ending[ending_of(key.size() > 1 ? key[key.size() - 2] : '_', key.back())];
}

// With the size of the subject in place of a view, so that it can be remembered.
std::pair<Meaning, std::size_t> search_words(std::string_view key) {
  const WordSet& candidates = candidates_for(key);
  Meaning best;
  for (std::size_t part = 0; part < candidates.size(); ++part) {
    for (std::uint64_t set = candidates[part]; set != 0; set &= set - 1) {
      const std::size_t number = part * 64 + std::countr_zero(set);
      const std::optional<std::string_view> subject = before_last_words(words[number].letters, key);
      if (!subject || (best.role != none && subject->size() >= best.subject.size())) continue;
      best = {words[number].role, static_cast<std::uint8_t>(number), *subject, words[number].age_unit_ms};
    }
  }
  const std::size_t subject_size = as_subject(std::exchange(best.subject, {})).size();
  return {best, subject_size};
}

bool is_listed(std::string_view word, std::string_view list) {
  return list.find(absl::StrCat(" ", absl::AsciiStrToLower(std::string(word)), " ")) != list.npos;
}

bool is_general_word(std::string_view word) {
  const Meaning meaning = read_key(word);
  return as_subject(word).empty() ||
         (meaning.role >= unit && meaning.subject.empty() && !same_but_for_case(word, "type")) ||
         is_listed(word, general_words);
}

// Where it starts, and its size.
std::pair<std::size_t, std::size_t> telling_part(std::string_view subject) {
  if (is_general_word(subject)) return {};
  const std::vector<std::string_view> all = words_of_key(subject);
  const auto first = std::ranges::find_if_not(all, is_general_word);
  if (first == all.end()) return {};
  const auto last = std::find_if_not(all.rbegin(), all.rend(), is_general_word);
  return {first->begin() - subject.begin(), last->end() - first->begin()};
}

}  // namespace

std::vector<std::string_view> words_of_key(std::string_view key) {
  constexpr std::size_t max_words = 16;
  std::vector<std::string_view> found;
  char before = ' ';
  const auto is_gap = [](char letter) { return absl::ascii_isascii(letter) && !absl::ascii_isalnum(letter); };
  for (const char& letter : key) {
    const bool starts_word = is_gap(before) || absl::ascii_isdigit(before) != absl::ascii_isdigit(letter) ||
                             (absl::ascii_islower(before) && absl::ascii_isupper(letter));
    before = letter;
    if (is_gap(letter)) continue;
    if (starts_word && found.size() == max_words) break;
    if (starts_word) found.emplace_back(&letter, 0);
    found.back() = {found.back().data(), found.back().size() + 1};
  }
  return found;
}

std::string_view without_general_words(std::string_view subject) {
  const auto [start, size] = recall<telling_part>(subject.substr(0, max_key_bytes));
  return subject.substr(start, size);
}

Role role_of_letter(std::string_view key, const std::function<bool(std::string_view)>& is_beside) {
  const auto* const found = std::ranges::find_if(letters_by_neighbour, [&](const Letter& letter) {
    return same_but_for_case(letter.key, key) && is_beside(letter.neighbour);
  });
  return found == letters_by_neighbour.end() ? none : found->role;
}

Role role_in_other_language(std::string_view key) {
  // Every key of every message comes here, and most start otherwise.
  constexpr std::uint32_t initials = [] {
    std::uint32_t set = 0;
    for (const Word& word : translations) set |= 1U << (word.letters[0] & 31);
    return set;
  }();
  if (key.empty() || (initials >> (key[0] & 31) & 1) == 0) return none;
  const auto* const found = std::ranges::find_if(
      translations, [&](const Word& word) { return same_but_for_case(word.letters, key); });
  return found == translations.end() ? none : found->role;
}

bool is_value_key(std::string_view key) {
  return is_among({"value", "val", "curval", "presentvalue", "present_value", "present-value"}, key);
}

bool is_general_key_of_value(std::string_view key) {
  const std::vector<std::string_view> all = words_of_key(key);
  return !all.empty() && is_among({"value", "val", "reading", "measurement", "data", "result"}, all.back()) &&
         without_general_words(key).empty();
}

bool has_own_status(std::string_view subject) {
  return std::ranges::any_of(words_of_key(subject.substr(0, max_key_bytes)), [](std::string_view word) {
    return absl::ascii_isdigit(word[0]) || is_listed(word, other_things);
  });
}

bool is_label_key(std::string_view key) {
  return has_own_status(key) ||
         std::ranges::any_of(words_of_key(key.substr(0, max_key_bytes)),
                             [](std::string_view word) { return is_listed(word, labels); });
}

bool names_equipment(std::string_view text) {
  const std::string_view word = text.substr(0, text.find_first_of("0123456789-_ "));
  return word.size() >= 3 && std::ranges::all_of(word, absl::ascii_isalpha) &&
         absl::ascii_isdigit(text.back()) && text.find('/') == text.npos;
}

bool names_quantity_of(std::string_view text, std::string_view metric, const Unit* metric_unit) {
  return std::ranges::any_of(quantity_words, [&](const QuantityWord& word) {
    return has_word(text, word) &&
           (has_word(metric, word) || (metric_unit != nullptr && metric_unit->quantity == word.quantity));
  });
}

bool is_quantity(std::string_view word) {
  return is_among(
      {"temp", "temperature", "dewpoint", "power", "energy", "volt", "voltage", "current", "pressure",
       "speed", "distance", "humidity", "co2", "illuminance", "flow", "frequency", "battery", "rssi"},
      word);
}

std::optional<std::string_view> before_last_words(std::string_view letters, std::string_view key) {
  std::size_t start = key.size();
  for (std::size_t left = letters.size(); left > 0;) {
    if (start == 0) return std::nullopt;
    const char character = key[--start];
    if (!is_key_separator(character) && absl::ascii_tolower(character) != letters[--left])
      return std::nullopt;
  }
  if (start == 0) return "";
  if (is_key_separator(key[start - 1])) return key.substr(0, start - 1);
  const bool starts_word = absl::ascii_isupper(key[start]) && !absl::ascii_isupper(key[start - 1]);
  return starts_word ? std::optional(key.substr(0, start)) : std::nullopt;
}

std::string_view as_subject(std::string_view text) {
  const bool is_general =
      is_among({"is",          "has",    "in",     "sensor", "device", "data",  "reading",
                "measurement", "sample", "source", "point",  "unix",   "utc",   "local",
                "event",       "opc",    "code",   "symbol", "name",   "text",  "value",
                "seconds",     "eng",    "probe",  "read",   "comm",   "comms", "communication",
                "connection",  "tag",    "record", "bacnet", "trend"},
               text);
  return is_general ? "" : text;
}

Meaning read_key(std::string_view key) {
  if (key.ends_with("_str")) key.remove_suffix(4);  // Home Assistant marks text so.
  if (key.empty() || key.size() > max_key_bytes || candidates_for(key) == WordSet{}) return {};
  auto [meaning, subject_size] = recall<search_words>(key);
  meaning.subject = key.substr(0, subject_size);
  return meaning;
}

Meaning read_factor_key(std::string_view key) {
  if (key.empty() || key.size() > max_key_bytes) return {};
  for (const FactorWord& word : factor_words) {
    if (const std::optional<std::string_view> before = before_last_words(word.letters, key)) {
      return {.role = before->empty() ? word.alone : word.after_subject, .subject = as_subject(*before)};
    }
  }
  return {};
}

bool names_a_quantity(std::string_view name) {
  return std::ranges::any_of(
      quantity_words, [&](const QuantityWord& word) { return word.takes_a_letter && has_word(name, word); });
}

bool names_any_quantity(std::string_view text) {
  return std::ranges::any_of(quantity_words, [&](const QuantityWord& word) { return has_word(text, word); });
}

bool names_another_quantity(std::string_view text, std::string_view metric, const Unit* metric_unit) {
  if (is_electric(metric_unit) && !same_but_for_case(text, metric)) {
    const Unit* const stated = recall<sure_unit_in>(text.substr(0, max_key_bytes));
    if (is_electric(stated) && !measure_the_same(stated, metric_unit) &&
        !names_quantity_of(text, metric, metric_unit))
      return true;
  }
  const auto is_of_metric = [&](const QuantityWord& word) {
    return has_word(metric, word) || (metric_unit != nullptr && metric_unit->quantity == word.quantity);
  };
  return !same_but_for_case(text, metric) && names_any_quantity(text) &&
         (metric_unit != nullptr || std::ranges::any_of(quantity_words, is_of_metric)) &&
         !names_quantity_of(text, metric, metric_unit);
}

bool is_name_of_another_quantity(std::string_view name, std::string_view metric, const Unit* metric_unit) {
  const std::string_view last = last_telling_word(name.substr(0, max_key_bytes));
  if (!is_quantity(last)) return false;
  // Nearly any quantity may be given in per cent, and a battery's state in volts.
  const std::string_view of_unit = metric_unit != nullptr ? metric_unit->quantity : "";
  if (same_but_for_case(last, "battery") && of_unit == "voltage") return false;
  const bool metric_is_plain = std::ranges::any_of(quantity_words, [&](const QuantityWord& word) {
    return has_word(metric, word) || (!of_unit.empty() && of_unit != "share" && of_unit == word.quantity);
  });
  if (!metric_is_plain || !names_another_quantity(last, metric, metric_unit)) return false;
  if (starts_like(last, "volt") && metric_unit != nullptr) return true;
  // Away from electricity, "current" after another word means "present".
  const bool is_electric = of_unit == "power" || of_unit == "energy" || of_unit == "voltage";
  if (same_but_for_case(last, "current") && !is_electric && last.size() < name.size()) return false;
  return names_another_quantity(name, metric, metric_unit);
}

}  // namespace grove
