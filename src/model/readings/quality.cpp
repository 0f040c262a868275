#include "model/readings/quality.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <string>

#include "model/campus/decimal.h"
#include "model/readings/recall.h"

namespace grove {
namespace {

// The words of Niagara, BACnet, OPC, Siemens and Home Assistant. A value in alarm or set by hand is still
// true.
constexpr std::string_view good_words =
    " ok okay good normal valid online available reliable healthy connected active success none alarm unacked"
    " overridden override manual gut bon bonne buena buona goed ";
// They may stand beside a good word.
constexpr std::string_view plain_words =
    " is in all status quality sensor device data value reading detected high low local non specific 0 0x0 "
    "0x00"
    " 0x00000000 192 0xc0 ";
// Niagara marks the first row after a start, and rows that were mended by hand.
constexpr std::string_view harmless_flags = " start modified reordered ";
constexpr std::string_view bad_words =
    " bad fault faulty faulted fail failed failure error err offline invalid uncertain unreliable suspect"
    " questionable timeout disconnected unreachable broken defective nok overrange underrange ";
// These are bad only as a status.
constexpr std::string_view common_bad_words =
    " down disabled unavailable null unknown lost loss missing oos hidden overflow ";
// German, French, Spanish, Italian and Dutch. The last list may be about a machine, unless it is beside a
// sensor.
constexpr std::string_view foreign_sensor_words =
    " sensor fühler fuehler messwert capteur sonde sonda sensore voeler ";
constexpr std::string_view foreign_bad_words =
    " ungültig ungueltig fühlerbruch fühlerfehler sensorfehler kabelbruch invalide ongeldig ";
constexpr std::string_view common_foreign_bad_words =
    " defekt fehler störung stoerung gestört ausfall panne erreur défectueux défaut defaut avería averiado"
    " defectuoso fallo falla guasto errore defect storing fout ";
// What equipment does, as opposed to how a sensor is.
constexpr std::string_view modes =
    " on off idle standby auto automatic heat heating cool cooling fan only dry eco comfort boost night day "
    "away home"
    " open opened opening closed closing locked unlocked run running stop stopped start started starting "
    "stopping"
    " occupied unoccupied charging discharging full enabled inactive ready collecting paused defrost ";
constexpr std::string_view stale_words = " stale old outdated expired frozen ";

// "BadSensorFailure (0x8)" gives " bad sensor failure 0x8 ".
std::string words_of(std::string_view text) {
  std::string words = " ";
  char before = ' ';
  for (const char letter : text) {
    const bool in_word = absl::ascii_isalnum(letter) || static_cast<unsigned char>(letter) >= 0x80;
    const bool breaks = !in_word || (absl::ascii_islower(before) && absl::ascii_isupper(letter));
    if (breaks && !words.ends_with(' ')) words += ' ';
    if (in_word) words += absl::ascii_tolower(letter);
    before = letter;
  }
  return words.ends_with(' ') ? words : words + ' ';
}

bool is_listed(std::string_view words, std::string_view list) {
  return list.find(words) != std::string_view::npos;
}

bool has_any(std::string_view words, std::string_view list) {
  for (std::size_t end = 0; (end = words.find(' ', 1)) != std::string_view::npos; words.remove_prefix(end)) {
    if (is_listed(words.substr(0, end + 1), list)) return true;
  }
  return false;
}

bool has_only(std::string_view words, std::initializer_list<std::string_view> lists) {
  for (std::size_t end = 0; (end = words.find(' ', 1)) != std::string_view::npos; words.remove_prefix(end)) {
    const auto has_word = [&](std::string_view list) { return is_listed(words.substr(0, end + 1), list); };
    if (std::ranges::none_of(lists, has_word)) return false;
  }
  return true;
}

// ESPHome's state is the value again, with its unit.
bool is_harmless(std::string_view state) {
  return find_unit(split_off_unit(state).unit) != nullptr ||
         has_only(words_of(state), {modes, good_words, plain_words});
}

// With one word in place of each usual phrase.
std::string status_words_of(std::string_view status) {
  // OPC UA's libraries explain a status before they name it: "The operation succeeded. StatusGood (0x0)".
  for (const std::string_view name : {"StatusBad", "StatusUncertain", "StatusGood"}) {
    if (const std::size_t at = status.find(name); at != status.npos)
      status.remove_prefix(at + std::strlen("Status"));
  }
  const std::string said = absl::StrReplaceAll(
      words_of(status), {{" faults", " fault"}, {" errors", " error"}, {" alarms", " alarm"}});
  return absl::StrReplaceAll(said, {{" no fault", " ok"},
                                    {" no error", " ok"},
                                    {" out of order", " reordered"},
                                    {" open circuit", " bad"},
                                    {" short circuit", " bad"},
                                    {" no failure", " ok"},
                                    {" no alarm", " ok"},
                                    {" out of service", " bad"},
                                    {" out of range", " bad"},
                                    {" over range", " bad"},
                                    {" under range", " bad"},
                                    {" open loop", " bad"},
                                    {" shorted loop", " bad"},
                                    {" no sensor", " bad"},
                                    {" no data", " bad"},
                                    {" last known", " stale"},
                                    {" last usable", " stale"}});
}

template <bool are_flags>
Quality quality_of_words(std::string_view status) {
  const std::string words = status_words_of(status);
  if (has_any(words, bad_words) || has_any(words, common_bad_words)) return Quality::bad;
  if (has_any(words, stale_words)) return Quality::stale;
  if (has_any(words, good_words) && has_any(words, " not no ")) return Quality::bad;
  // OPC UA has many good statuses, which all start so.
  if (words == " " || words.starts_with(" good ")) return Quality::good;
  const std::string_view flags = are_flags ? harmless_flags : "";
  const bool is_good = has_any(words, good_words) || has_any(words, flags);
  return is_good && has_only(words, {good_words, plain_words, flags}) ? Quality::good : Quality::unclear;
}

// Spreadsheets write 1.0.
std::optional<std::int64_t> code_of(std::string_view text) {
  if (const std::size_t point = text.find('.');
      point != text.npos && text.find_first_not_of('0', point + 1) == text.npos)
    text = text.substr(0, point);
  const bool is_hex = text.starts_with("0x");
  std::int64_t number = 0;
  const auto result = std::from_chars(text.begin() + (is_hex ? 2 : 0), text.end(), number, is_hex ? 16 : 10);
  return result == std::from_chars_result{text.end(), std::errc{}} ? std::optional(number) : std::nullopt;
}

Quality quality_of_code(std::int64_t code, Role role) {
  // OPC UA's status codes are uncertain or bad from here on, and some devices print them with a sign.
  const bool is_bad_in_opc_ua = code >= 0x4000'0000 || code <= -0x4000'0000;
  const auto good_if = [&](bool is_good) {
    return is_good ? Quality::good : is_bad_in_opc_ua ? Quality::bad : Quality::unclear;
  };
  switch (role) {
    case Role::fault:
      return code == 0 ? Quality::good : Quality::bad;
    case Role::stale:
      return code == 0 ? Quality::good : Quality::stale;
    case Role::valid:
      return code == 0 ? Quality::bad : good_if(code > 0);
    case Role::quality:
      // Classic OPC's good codes are 192 to 219. Its 0 is bad, and OPC UA's is good.
      return good_if(code == 1 || code == 100 || (code >= 192 && code <= 219));
    case Role::code:
      return good_if(code == 0 || code == 192 || code == 200);
    case Role::flags:
      return good_if(code == 0);
    case Role::status:
      return good_if(code == 192);
    default:
      return good_if(!is_bad_in_opc_ua);
  }
}

}  // namespace

std::optional<Micros> age_unit_of(std::string_view unit) {
  const Meaning meaning = read_key(std::string("age_").append(unit));
  if (unit.empty() || meaning.role != Role::age) return std::nullopt;
  return meaning.age_unit_ms * millisecond;
}

std::optional<double> age_of(std::string_view text, Micros usual_unit, char decimal_mark) {
  const auto [digits, own_unit] = split_off_unit(text);
  const std::optional<Micros> unit = own_unit.empty() ? usual_unit : age_unit_of(own_unit);
  const std::optional<Decimal> number = parse_decimal(digits, decimal_mark);
  if (!unit || !number) return std::nullopt;
  return to_double(*number) * static_cast<double>(*unit);
}

std::optional<bool> truth_of(std::string_view text) {
  if (is_among({"true", "on", "yes"}, text)) return true;
  if (is_among({"false", "off", "no"}, text)) return false;
  return std::nullopt;
}

Quality quality_of(std::string_view status, Role role) {
  if (status.empty()) return Quality::good;
  status = status.substr(0, max_key_bytes);
  if (status.starts_with('{')) status = status.substr(0, status.find('@'));
  if (const std::optional<std::int64_t> code = code_of(status)) return quality_of_code(*code, role);
  if (const std::optional<bool> truth = truth_of(status)) {
    const bool says_good = role == Role::quality || role == Role::health;
    return quality_of_code(*truth ? 1 : 0, says_good ? Role::valid : role);
  }
  // An error with decimals is a margin or a controller's.
  if (NumberText::scan(status))
    return role >= Role::state && role != Role::stale ? Quality::good : Quality::unclear;
  const Quality words =
      role == Role::flags ? recall<quality_of_words<true>>(status) : recall<quality_of_words<false>>(status);
  if (refusal_for(words)) return words;
  const bool is_marked = status.find_first_of("?!*#<>~^$+") != status.npos;
  if (!is_marked && (words == Quality::good || (is_free_text(role) && recall<is_harmless>(status))))
    return Quality::good;
  return role == Role::fault ? Quality::bad : Quality::unclear;
}

Quality quality_of_remark(std::string_view text) {
  if (text.size() > max_key_bytes) return Quality::good;
  if (const std::size_t mark = text.find_first_of(":="); mark != text.npos) {
    if (const Meaning label = read_key(text.substr(0, mark));
        is_status(label.role) && label.subject.empty()) {
      text.remove_prefix(std::min(text.find_first_not_of(' ', mark + 1), text.size()));
      const Quality quality = quality_of(text, label.role);
      return refusal_for(quality) ? quality : Quality::good;
    }
  }
  const std::string words = status_words_of(text);
  const bool is_name_in_opc_ua = (text.starts_with("Bad") || text.starts_with("Uncertain")) &&
                                 text.find(' ') == text.find(" (") && has_any(words, plain_words);
  if (is_name_in_opc_ua || words.starts_with(" sensor fail") || words.starts_with(" sensor fault"))
    return Quality::bad;
  if (has_only(words,
               {foreign_sensor_words, foreign_bad_words, common_foreign_bad_words, " ist en de du del "}) &&
      (has_any(words, foreign_bad_words) ||
       (has_any(words, common_foreign_bad_words) && has_any(words, foreign_sensor_words))))
    return Quality::bad;
  if (!has_only(words, {bad_words, common_bad_words, good_words, plain_words,
                        " stale not no comm comms communication configuration read probe measurement "}))
    return Quality::good;
  return has_any(words, bad_words)   ? Quality::bad
         : has_any(words, " stale ") ? Quality::stale
                                     : Quality::good;
}

ValueAndStatus split_off_status(std::string_view text) {
  const std::size_t open = text.find('{');
  const std::size_t close = text.find('}', open);
  if (close == text.npos || text.find_first_not_of(' ', close + 1) != text.find('@', close)) return {text};
  const std::string_view value = text.substr(0, open);
  return {value.substr(0, value.find_last_not_of(' ') + 1), text.substr(open, close + 1 - open)};
}

}  // namespace grove
