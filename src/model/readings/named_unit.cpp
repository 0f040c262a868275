#include "model/readings/named_unit.h"

#include <algorithm>
#include <ranges>
#include <string>

#include "model/readings/recall.h"
#include "model/readings/vocabulary.h"

namespace grove {
namespace {

using Certainty = NamedUnit::Certainty;

constexpr std::size_t npos = std::string_view::npos;
constexpr std::size_t max_name_bytes = 1024;
constexpr std::size_t max_unit_bytes = 32;

// Words that are a unit only perhaps, or that may be either of two. Only the first letter's case matters.
constexpr std::pair<std::string_view, std::string_view> doubtful_words[] = {
    {"in", "in"},       {"mw", "mW"},         {"mwh", "mWh"},      {"mpa", "MPa"},      {"mb", "mbar"},
    {"ms", "m/s"},      {"ls", "L/s"},        {"imperial", "F"},   {"imperial", "mph"}, {"imperial", "inHg"},
    {"imperial", "in"}, {"Mw", "MW"},         {"Mwh", "MWh"},      {"Mpa", "MPa"},      {"ratio", "0..1"},
    {"Ratio", "0..1"},  {"fraction", "0..1"}, {"Fraction", "0..1"}};

bool is_number(std::string_view word) { return std::ranges::all_of(word, absl::ascii_isdigit); }

bool is_preposition(std::string_view word) { return is_among({"in", "en", "em", "i", "w", "v"}, word); }

// Of a path, the last key that is neither an index nor `value`.
std::string_view last_key(std::string_view path) {
  while (true) {
    const std::size_t dot = path.find_last_of("./");
    const std::string_view key = path.substr(dot + 1);
    const bool says_nothing = key == "value" || is_number(key);
    if (!says_nothing || dot == std::string_view::npos) return key;
    path = path.substr(0, dot);
  }
}

bool may_start_ending(std::string_view key, std::size_t at) {
  if (at == 0 || key.substr(at).starts_with("°")) return true;
  const char before = key[at - 1];
  return before == '_' || before == '-' || before == ' ' ||
         (absl::ascii_isupper(key[at]) && (absl::ascii_islower(before) || absl::ascii_isdigit(before)));
}

std::string_view last_word(std::string_view text) {
  const std::vector<std::string_view> words =
      words_of_key(text.substr(text.size() - std::min(text.size(), max_unit_bytes / 2)));
  return words.empty() ? "" : words.back();
}

// Unlike that of temperature_zone_c.
bool letter_is_unit_after(std::string_view text) {
  std::string_view word = last_word(text);
  if (is_statistic(word)) word = last_word({text.begin(), word.begin()});
  if (same_but_for_case(word, "point"))
    return same_but_for_case(last_word({text.begin(), word.begin()}), "dew");
  return is_among({"t", "deg", "degree", "degrees", "reading"}, word) || is_value_key(word) ||
         names_a_quantity(word);
}

// No machine is named after a temperature or a share.
bool may_be_rating(std::string_view before, const Unit* unit) {
  const std::string_view word = last_word(before);
  if (word.empty() || !is_number(word)) return false;
  const std::string_view counted = last_word({before.begin(), word.begin()});
  const std::string_view amount =
      last_word({before.begin(), counted.begin()});  // As in "3 phase" and "80 l".
  const bool is_phase = is_among({"l", "phase"}, counted) && is_among({"1", "2", "3"}, word) &&
                        (amount.empty() || !is_number(amount)) &&
                        !is_among({"single", "mono", "one", "two", "split", "three"}, amount);
  const bool is_index = is_phase || (word.size() == 1 && is_among({"ch", "channel"}, counted));
  return !is_index && !is_among({"temperature", "share", "concentration", "density"}, unit->quantity);
}

NamedUnit unit_after(std::string_view stem, std::string_view ending) {
  if (ending == "in" || ending.find_first_of("- ") != npos) return {};
  std::string spelling(ending);
  std::ranges::replace(spelling, '_', '/');
  const Unit* unit = recall<find_unit>(spelling);
  // Unlike deg_f and watt_hours, m_a is no mA.
  if (unit == nullptr && ending.size() > 4) unit = recall<find_unit>(ending);
  if (unit == nullptr) return {};
  if (ending.size() > 1)
    return {.unit = unit, .certainty = Certainty::word, .may_be_rating = may_be_rating(stem, unit)};
  if (letter_is_unit_after(stem)) return {unit, Certainty::letter};
  return {unit,
          stem.starts_with("value") || names_a_quantity(stem) ? Certainty::doubtful : Certainty::initial};
}

// Weather stations part no words: tempf, soiltemp1f, windspeedmph, dailyrainin.
NamedUnit unit_run_together(std::string_view word) {
  for (std::size_t at = 3; at < word.size() && word.size() <= max_unit_bytes; ++at) {
    const std::string_view stem = word.substr(0, word.find_last_not_of("0123456789", at - 1) + 1);
    const auto follows = [&](std::initializer_list<std::string_view> quantities) {
      return std::ranges::any_of(quantities, [&](std::string_view one) {
        return stem.size() >= one.size() && same_but_for_case(stem.substr(stem.size() - one.size()), one);
      });
    };
    std::string_view ending = word.substr(at);
    if (ending == "in") {
      ending = follows({"barom", "baromrel", "baromabs"}) ? "inHg"
               : follows({"rainrate", "preciprate"})      ? "in/h"
               : follows({"rain", "precip", "snow"})      ? "in"
                                                          : "";
    } else if (ending.size() == 1) {
      if (!follows(
              {"temp", "temperature", "tempin", "dewpt", "dewpoint", "windchill", "heatindex", "feelslike"}))
        continue;
    } else if (!follows({"temp",        "temperature", "speed",    "wind",   "gust",       "power",
                         "energy",      "total",       "pressure", "flow",   "voltage",    "current",
                         "spd",         "barom",       "rain",     "light",  "visibility", "usage",
                         "consumption", "demand",      "load",     "import", "export"})) {
      continue;
    }
    if (const Unit* const unit = recall<find_unit>(ending))
      return {unit, ending.size() > 1 ? Certainty::word : Certainty::letter};
  }
  return {};
}

NamedUnit unit_at_end(std::string_view key) {
  const std::string_view word = key.substr(key.find_last_of("_- ") + 1);
  for (std::size_t at = key.size() - std::min(key.size(), max_unit_bytes); at < key.size(); ++at) {
    // Not the Wh of meter1kWh. The number may be a rating, though.
    if (at > 0 && absl::ascii_isdigit(key[at - 1]) && (key[at] == 'k' || key[at] == 'm') &&
        at + 1 < key.size() && absl::ascii_isupper(key[at + 1])) {
      if (const Unit* const unit = recall<find_unit>(key.substr(at))) return {unit, Certainty::doubtful};
    }
    if (!may_start_ending(key, at)) continue;
    const NamedUnit found = unit_after(key.substr(0, at), key.substr(at));
    if (found.unit == nullptr) continue;
    // The capital of PressurehPa and EnergykWh starts no word.
    const NamedUnit whole = key.size() - at < word.size() ? unit_run_together(word) : NamedUnit();
    return whole.unit != nullptr && whole.unit != found.unit ? whole : found;
  }
  const NamedUnit found = unit_run_together(word);
  if (found.unit != nullptr || word.size() == key.size()) return found;
  // As in windspdmph_avg2m.
  const NamedUnit first = unit_run_together(key.substr(0, key.find_first_of("_- ")));
  return first.certainty == Certainty::word ? NamedUnit{first.unit, Certainty::doubtful, false} : NamedUnit();
}

bool is_gap(char letter) { return std::string_view(" _-.,;:\t\"()[]{}<>").find(letter) != npos; }

bool starts_word(std::string_view text, std::size_t at) {
  if (is_gap(text[at])) return false;
  if (at == 0 || is_gap(text[at - 1]) || text.substr(at).starts_with("°")) return true;
  // The W of kW starts none.
  return absl::ascii_isupper(text[at]) && absl::ascii_islower(text[at - 1]) && at > 1 &&
         !is_gap(text[at - 2]) && !absl::ascii_isdigit(text[at - 2]);
}

std::vector<std::string_view> words_of(std::string_view text) {
  std::vector<std::string_view> words;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (starts_word(text, at)) words.emplace_back(text.data() + at, 0);
    if (!is_gap(text[at])) words.back() = {words.back().data(), words.back().size() + 1};
  }
  return words;
}

// As in "unit:F".
bool is_labelled(std::string_view unit) { return unit.find_first_of(":=") != npos; }

// A letter or a common word is a unit only where it is alone, or follows a temperature.
bool is_surely_a_unit(const Unit* unit, std::string_view word, std::string_view before) {
  if (is_labelled(word)) return true;
  if (!may_end_a_name(unit) || unit->quantity == "mass") return false;
  if (word.size() == 1 && word != "%") {
    // As in "Voltage (V)", and unlike "Voltage (A)".
    if ((before.ends_with('(') || before.ends_with('[')) && names_quantity_of(last_word(before), "", unit))
      return true;
    return unit->quantity == "temperature" &&
           !std::ranges::search(before, std::string_view("temp"), {}, absl::ascii_tolower).empty();
  }
  return !is_among({"bar", "bars", "var", "amp", "cel", "pa", "ma", "ka", "kn", "kt", "ws"}, word);
}

struct UnitWord {
  const Unit* unit = nullptr;
  std::string_view text;
  bool is_sure = false;
  std::string_view word_before;
  std::string_view word_after;
};

// Each phrase costs a search, and a gateway reads the names of all its sensors at each edit.
std::size_t most_unit_words(const std::vector<std::string_view>& words, std::size_t first) {
  const auto joins = [&](std::size_t at) { return at < words.size() && is_among({"per", "of"}, words[at]); };
  const bool is_prefix = is_among({"micro", "milli", "centi", "deci", "kilo", "mega"}, words[first]);
  return is_prefix || joins(first + 1) || joins(first + 2) ? 5 : 2;
}

std::vector<UnitWord> unit_words_of(std::string_view text) {
  std::vector<UnitWord> found;
  const std::vector<std::string_view> words = words_of(text);
  for (std::size_t first = 0; first < words.size(); ++first) {
    const std::string_view word_before = first > 0 ? words[first - 1] : "";
    // Loggers write AirTF and AirTC. A TC that stands apart is a thermocouple.
    if ((words[first] == "TF" || words[first] == "TC") && first > 0 &&
        word_before.end() == words[first].begin()) {
      const std::string_view letter = words[first].substr(1);
      found.push_back({recall<find_unit>(letter), letter, is_among({"air", "soil", "water"}, word_before),
                       word_before, first + 1 < words.size() ? words[first + 1] : ""});
      continue;
    }
    // The longest first, as in "DEG F", "m_s" and "meters_per_second".
    for (std::size_t last = std::min(first + most_unit_words(words, first), words.size()); last-- > first;) {
      const std::string_view phrase(words[first].begin(), words[last].end());
      const Unit* unit = unit_after("", phrase).unit;
      if (unit == nullptr) unit = recall<find_unit>(phrase);
      // The "in" of "in °F" is no part of the unit.
      if (last > first && unit != nullptr &&
          unit == recall<find_unit>(std::string_view(words[first + 1].begin(), words[last].end())) &&
          is_preposition(words[first]))
        continue;
      const std::string_view word_after = last + 1 < words.size() ? words[last + 1] : "";
      for (const auto& [word, spelling] : doubtful_words) {
        if (phrase[0] == word[0] && same_but_for_case(phrase, word) && recall<find_unit>(spelling) != unit)
          found.push_back({recall<find_unit>(spelling), phrase, false, word_before, word_after});
      }
      if (unit == nullptr && last == first) {
        // As in kWh/day.
        const std::string_view dividend = phrase.substr(0, phrase.find('/'));
        const Unit* const divided = recall<find_unit>(dividend);
        if (divided != nullptr && is_surely_a_unit(divided, dividend, ""))
          found.push_back({divided, dividend, false, word_before, word_after});
      }
      if (unit == nullptr) continue;
      const bool is_sure = is_surely_a_unit(unit, phrase, {text.begin(), phrase.begin()});
      found.push_back({unit, phrase, is_sure, word_before, word_after});
      if (!is_sure) continue;
      first = last;
      break;
    }
  }
  return found;
}

Certainty certainty_within(const UnitWord& word, std::string_view key) {
  const bool is_letter = word.text.size() == 1;
  if (is_letter && !word.is_sure)
    return is_statistic(word.word_after) ? Certainty::doubtful : Certainty::none;
  // In another key or after a number it may be the equipment's rating.
  const bool is_in_key = word.text.begin() >= key.begin();
  if (is_letter && !is_in_key) return Certainty::none;
  if (is_letter)
    return may_be_label_or_rating({key.begin(), word.text.begin()}, word.text) ? Certainty::doubtful
                                                                               : Certainty::letter;
  const bool follows_number = !word.word_before.empty() && is_number(word.word_before);
  return word.is_sure && is_in_key && !follows_number ? Certainty::word : Certainty::doubtful;
}

// As in temp_x10, t_10x and rain_tenths. A device's name may as well end in its model.
Certainty certainty_of_factor(std::string_view key) {
  const std::vector<std::string_view> words = words_of_key(key);
  const auto is_power_of_ten = [](std::string_view word) {
    return is_among({"10", "100", "1000", "10000"}, word);
  };
  for (std::size_t at = 1; at < words.size(); ++at) {
    const std::string_view before = words[at - 1];
    const std::string_view after = at + 1 < words.size() ? words[at + 1] : "_";
    const bool has_operand = is_number(after)
                                 ? is_power_of_ten(after) && !is_power_of_ten(before) && before != "0"
                                 : is_power_of_ten(before);
    if (is_among({"tenths", "hundredths", "thousandths", "thousands"}, words[at]) ||
        (has_operand && is_among({"x", "times", "div"}, words[at])))
      return names_any_quantity(key) ? Certainty::doubtful : Certainty::initial;
  }
  return Certainty::none;
}

// The last word of a key that is no statistic, if it follows another.
std::string_view closing_word(std::vector<std::string_view> words) {
  if (!words.empty() && is_statistic(words.back())) words.pop_back();
  return words.size() > 1 ? words.back() : "";
}

// Letters that may stand for a unit, and also for other things. Each list follows its unit, or the quantity
// of units that Grove does not know.
constexpr std::pair<std::string_view, std::string_view> possible_units[] = {
    // clang-format off
    {"temperature", "mdeg ddeg cdeg millideg centideg decideg milli centi deci rankine"},
    {"share", "permille promille"}, {"concentration", "pct percent vol ppt"},
    {"power", "dBm"}, {"energy", "Dth dekatherms"}, {"therms", "therm"}, {"frequency", "rpm"},
    {"pressure", "Torr psf ksi cmHg mH2O mWS mWC ftH2O"}, {"psi", "psia psid"}, {"bar", "barg bara"}, 
    {"hPa", "mb"}, {"mmH2O", "mmWC mmWS"}, {"inH2O", "iwc iwg"}, {"irradiance", "MJ kJ ly langleys mW uW cm2"}, {"kW/m2", "kW"},
    {"volume", "bbl"}, {"ft3", "cf scf"}, {"mL", "cm3"}, {"L", "dm3"}, {"m3", "Nm3 Sm3"},
    {"flow", "mgd"}, {"cfm", "scfm"}, {"cfh", "scfh"}, {"L/min", "slpm"}, {"mL/min", "sccm"}, {"L/d", "lpd"},
    {"m3/h", "Nm3h"}, {"ft/s", "fps"}, {"length", "yd yards dm nm"}, {"mass", "oz tonnes"},
    {"duration", "us ns days"}, {"min", "mins"}, {"h", "hrs"},
    // clang-format on
};

// Null unless the word is among those.
const Unit* possible_unit(std::string_view word) {
  struct Entry {
    Unit unknown;  // It gives a refusal its name.
    const Unit* known = nullptr;
  };
  static const std::vector<Entry> entries = [] {
    std::vector<Entry> all;
    for (const auto& [meaning, spellings] : possible_units) {
      for (const auto spelling : std::views::split(spellings, ' '))
        all.push_back({{meaning, {spelling.begin(), spelling.end()}}, find_unit(meaning)});
    }
    return all;
  }();
  const auto found = std::ranges::find_if(
      entries, [&](const Entry& entry) { return same_but_for_case(word, entry.unknown.spellings); });
  if (found == entries.end()) return nullptr;
  return found->known != nullptr ? found->known : &found->unknown;
}

// Prefixes also make common initials, such as hws, dc and mf. Only the letters' case tells those from dC and
// mK.
bool may_be_prefixed(std::string_view prefix, std::string_view rest, const Unit& unit) {
  if (unit.quantity == "share" || unit.quantity == "duration") return false;
  if (prefix == "G" || prefix == "T") return rest.starts_with('W') || rest == "J";
  if (absl::ascii_isupper(rest[0]) || rest == "l") return prefix != "d" || rest != "V";
  if (is_among({"da", "c", "d", "h", "n"}, prefix)) return rest == "bar";
  return rest.size() > 1 || (unit.quantity != "temperature" && rest != "v");
}

// A known unit behind a prefix that Grove does not know it with, as in flow_klph or current_uA.
NamedUnit unit_behind_prefix(std::string_view word) {
  if (recall<find_unit>(word) != nullptr) return {};
  // The M of dailyrainMM, rainMm and CURRENT_MA may be milli.
  if (word.size() == 2 && word[0] == 'M') {
    const Unit* const unit = recall<find_unit>(absl::AsciiStrToLower(std::string(word)));
    if (unit != nullptr) return {.unit = unit, .certainty = Certainty::doubtful, .is_for_its_quantity = true};
  }
  for (const std::string_view prefix :
       {"kilo", "milli", "micro", "mega", "centi", "deci", "hecto", "da", "k", "K", "m",
        "M",    "u",     "µ",     "μ",    "n",     "G",    "T",     "c",  "d", "h"}) {
    if (!word.starts_with(prefix) || word.size() == prefix.size()) continue;
    const std::string_view rest = word.substr(prefix.size());
    if (const Unit* const unit = recall<find_unit>(rest);
        unit != nullptr && may_be_prefixed(prefix, rest, *unit))
      return {
          .unit = unit, .certainty = Certainty::doubtful, .has_factor = true, .is_for_its_quantity = true};
  }
  return {};
}

// Of the words of a key after its first.
void add_possible_units(std::string_view key, const std::vector<UnitWord>& known,
                        std::vector<NamedUnit>& named) {
  constexpr std::size_t max_words = 16;
  std::vector<std::string_view> words = words_of(key);
  words.resize(std::min(words.size(), max_words));
  // The words of a key would part the da of daPa from its unit.
  for (const auto part : std::views::split(key, '_') | std::views::take(max_words))
    words.emplace_back(part.begin(), part.end());
  for (const std::string_view word : words) {
    if (word.begin() == key.begin()) continue;
    if (const Unit* const unit = possible_unit(word)) {
      named.push_back({.unit = unit, .certainty = Certainty::doubtful, .is_for_its_quantity = true});
      continue;
    }
    if (std::ranges::count(known, word, &UnitWord::text) > 0) continue;
    if (const NamedUnit prefixed = unit_behind_prefix(word); prefixed.unit != nullptr)
      named.push_back(prefixed);
  }
}

// Pressures are given as the height of a column, and rain as a height in an hour, with the rest left out.
void add_shortened_units(std::string_view word, std::vector<NamedUnit>& named) {
  static constexpr std::pair<std::string_view, std::string_view> shortened[] = {
      {"in", "inHg"}, {"inch", "inHg"}, {"inches", "inHg"}, {"hg", "inHg"},    {"hg", "mmHg"},
      {"mm", "mmHg"}, {"in", "in"},     {"in", "in/h"},     {"inches", "in/h"}};
  for (const auto& [letters, spelling] : shortened) {
    if (same_but_for_case(word, letters))
      named.push_back({.unit = recall<find_unit>(spelling),
                       .certainty = Certainty::doubtful,
                       .is_for_its_quantity = true});
  }
}

// Nobody gives a pressure of several bars in inches, nor a wind in inches an hour. There, "in" is an inlet.
bool is_of_like_size(const Unit& one, const Unit& other) {
  const auto size = [](const Unit& unit) {
    return static_cast<double>(unit.multiplier) / static_cast<double>(unit.divisor);
  };
  return !is_among({"inHg", "mmHg", "in/h"}, NamedUnit{&one}.spelling()) || size(other) <= 2 * size(one);
}

bool is_divided(const UnitWord& word) {
  return same_but_for_case(word.word_after, "per") && !is_among({"in", "min"}, word.text);
}

// Short words are too often something else: rh is also a reheat coil.
bool is_plainly_wrong(const NamedUnit& named, const Unit* metric_unit) {
  if (measure_the_same(named.unit, metric_unit) || (named.is_divided && metric_unit != nullptr)) return true;
  if (named.certainty != Certainty::word) return named.certainty == Certainty::stated;
  if (is_electric(named.unit) && is_electric(metric_unit)) return true;
  if (!named.is_last) return false;
  if (named.spelling().starts_with("kW")) return true;
  return metric_unit != nullptr && named.unit->quantity != "share" &&
         (named.unit->quantity == "temperature" || named.spelling().size() > 2) &&
         may_end_a_name(named.unit) && !is_among({"bar", "var", "tons"}, named.spelling());
}

}  // namespace

bool is_statistic(std::string_view word) {
  return is_among({"avg", "mean", "min", "max", "tot", "total", "std"}, word);
}

bool is_electric(const Unit* unit) {
  return unit != nullptr && (unit->quantity.ends_with("power") || unit->quantity == "energy");
}

bool may_be_label_or_rating(std::string_view before, std::string_view unit) {
  const Unit* const known = recall<find_unit>(unit);
  if (known == nullptr) return false;
  return unit.size() == 1 && unit != "%" ? !letter_is_unit_after(before) : may_be_rating(before, known);
}

bool may_end_a_name(const Unit* unit) {
  return unit != nullptr && unit->quantity != "length" && unit->quantity != "duration";
}

std::vector<NamedUnit> units_in_name(std::string_view name) {
  if (name.size() > max_name_bytes) return {};
  if (name.ends_with(')') || name.ends_with(']')) {
    const std::size_t start = name.find_last_of("([") + 1;
    if (const Unit* const unit = recall<find_unit>(name.substr(start, name.size() - start - 1)))
      return {{unit, Certainty::stated}};
  }
  std::vector<NamedUnit> named;
  const std::string_view key = last_key(name);
  const std::vector<UnitWord> words = unit_words_of(name);
  NamedUnit ending = unit_at_end(key);
  // As "watts" is in "milli watts".
  const bool ends_longer_unit = std::ranges::any_of(words, [&](const UnitWord& word) {
    return word.is_sure && word.text.end() == key.end() && word.unit != ending.unit && word.text.size() > 5 &&
           word.text.find_first_of(" -") != npos;
  });
  if (ends_longer_unit) ending = {};
  if (ending.unit != nullptr) named.push_back(ending);
  for (const UnitWord& word : words) {
    const Certainty certainty = certainty_within(word, key);
    if (certainty != Certainty::none && word.unit != ending.unit)
      named.push_back({word.unit, certainty, false, is_divided(word)});
  }
  if (!may_end_a_name(ending.unit) && std::ranges::none_of(words, &UnitWord::is_sure))
    add_shortened_units(same_but_for_case(key, "pressurein") ? "in" : closing_word(words_of(key)), named);
  add_possible_units(key, words, named);
  if (const Certainty certainty = certainty_of_factor(key); certainty != Certainty::none)
    named.push_back({.certainty = certainty, .has_factor = true});
  return named;
}

std::vector<NamedUnit> units_in_measurement(std::string_view measurement) {
  const Unit* const unit = measurement.size() <= max_unit_bytes ? find_unit(measurement) : nullptr;
  if (unit == nullptr) return units_in_name(measurement);
  if (!std::ranges::all_of(measurement, absl::ascii_islower)) return {{unit, Certainty::stated}};
  return {{unit, measurement.size() > 1 ? Certainty::word : Certainty::doubtful}};
}

NamedUnit unit_for(const Unit* metric_unit, const std::vector<NamedUnit>& named) {
  NamedUnit fitting;
  NamedUnit wrong;
  for (const NamedUnit& one : named) {
    if (one.is_for_its_quantity) {
      if (!measure_the_same(one.unit, metric_unit)) continue;
      if (one.has_factor) return one;
      const bool is_metrics = one.unit == metric_unit && one.certainty == fitting.certainty;
      if (is_of_like_size(*one.unit, *metric_unit) && (one.certainty > fitting.certainty || is_metrics))
        fitting = one;
      continue;
    }
    if (one.has_factor || differ_only_by_country(one.unit, metric_unit)) continue;
    if (metric_unit != nullptr && one.unit->quantity == metric_unit->quantity) {
      if (one.certainty > fitting.certainty) fitting = one;
    } else if (wrong.unit == nullptr && is_plainly_wrong(one, metric_unit)) {
      wrong = one;
    }
  }
  NamedUnit found = fitting.is_sure() || wrong.unit == nullptr ? fitting : wrong;
  if (metric_unit == nullptr || named.empty() || !named.back().has_factor || named.back().is_for_its_quantity)
    return found;
  if (found.unit == nullptr) found = {metric_unit, named.back().certainty};
  found.has_factor = true;
  return found;
}

NamedUnit as_name_of_device(NamedUnit named) {
  if (named.certainty == Certainty::letter) named.certainty = Certainty::doubtful;
  return named.certainty == Certainty::initial ? NamedUnit{} : named;
}

std::string_view unit_within(std::string_view text) {
  if (text.size() > max_name_bytes) return {};
  if (may_end_a_name(find_unit(text))) return text;
  const std::vector<UnitWord> words = unit_words_of(text);
  const auto sure = std::ranges::find_if(words, &UnitWord::is_sure);
  if (sure == words.end()) return "";
  return find_unit(sure->text) == sure->unit ? sure->text : NamedUnit{sure->unit}.spelling();
}

const Unit* sure_unit_in(std::string_view text) {
  const Unit* last = nullptr;
  for (const UnitWord& word : unit_words_of(text.substr(0, max_name_bytes))) {
    const bool is_rating = !word.word_before.empty() && is_number(word.word_before) && !text.ends_with(')') &&
                           !is_labelled(word.text);
    // WH may be a warehouse.
    const bool may_be_initials = word.text.size() == 2 && !names_any_quantity(word.word_before) &&
                                 (std::ranges::all_of(word.text, absl::ascii_isupper) ||
                                  std::ranges::all_of(word.text, absl::ascii_islower));
    if (word.is_sure && !is_rating && (!may_be_initials || text.ends_with(')'))) last = word.unit;
  }
  return last;
}

bool ends_in_other_unit(std::string_view text, const Unit* metric_unit) {
  const Unit* const unit = recall<sure_unit_in>(text);
  if (unit == nullptr || metric_unit == nullptr || measure_the_same(unit, metric_unit)) return false;
  const bool are_electric = is_electric(unit) && is_electric(metric_unit);
  const std::vector<UnitWord> words = unit_words_of(text.substr(0, max_name_bytes));
  if (std::ranges::any_of(words, [&](const UnitWord& word) {
        return word.is_sure && measure_the_same(word.unit, metric_unit);
      }))
    return false;
  return std::ranges::any_of(words, [&](const UnitWord& word) {
    // As in "Store (WH)" and "Coil (RH)".
    const bool may_be_initials = word.text.size() == 2 && std::ranges::all_of(word.text, absl::ascii_isupper);
    if (word.unit != unit || (may_be_initials && !are_electric)) return false;
    const std::string_view before(text.begin(), word.text.begin());
    const std::string_view after(word.text.end(), text.end());
    if ((before.ends_with('(') || before.ends_with('[')) &&
        (after.starts_with(')') || after.starts_with(']')))
      return true;
    if (!word.word_before.empty() && is_number(word.word_before)) return false;
    return word.word_after.empty() || is_preposition(word.word_before) ||
           is_among({"per", "total", "delivered", "received", "used", "usage", "consumed", "consumption",
                     "demand", "import", "imported", "export", "exported", "generated"},
                    word.word_after);
  });
}

std::vector<std::string_view> units_mentioned_in(std::string_view text) {
  std::vector<std::string_view> mentioned;
  for (const UnitWord& word : unit_words_of(text)) {
    const std::string_view rest(word.text.end(), text.end());
    const std::size_t next = rest.find_first_not_of(" .");
    const bool ends_phrase = next == npos || std::string_view(",;:\t\"|()[]").find(rest[next]) != npos;
    const std::string_view before(text.begin(), word.text.begin());
    const bool is_size = !word.word_before.empty() && is_number(word.word_before) &&
                         before.find_first_of(",;\t|([", word.word_before.end() - text.begin()) == npos;
    const bool is_label = word.text.size() == 1 &&
                          (!word.unit->spellings.starts_with(word.text) ||
                           is_among({"area", "block", "building", "channel", "class", "floor", "group",
                                     "hall", "model", "phase", "rev", "room", "site", "type", "wing", "zone"},
                                    word.word_before));
    if (word.is_sure || ((ends_phrase || word.word_before == "in") && !is_size && !is_label))
      mentioned.push_back(word.text);
  }
  return mentioned;
}

}  // namespace grove
