#include "model/readings/quality.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace grove {
namespace {

// The words of Niagara, BACnet, OPC, Siemens and Home Assistant. A value in alarm or set by hand is still
// true.
constexpr std::string_view good_words =
    " ok okay good normal valid online available reliable healthy connected active success none alarm unacked"
    " overridden override manual 192 ";
constexpr std::string_view bad_words =
    " bad fault faulty faulted fail failed failure error err down disabled offline unavailable invalid null"
    " unknown uncertain unreliable suspect questionable timeout lost loss missing disconnected unreachable"
    " broken defective nok oos ";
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

bool is_among(std::string_view words, std::string_view list) {
  return list.find(words) != std::string_view::npos;
}

bool has_any(std::string_view words, std::string_view list) {
  for (std::size_t end = 0; (end = words.find(' ', 1)) != std::string_view::npos; words.remove_prefix(end)) {
    if (is_among(words.substr(0, end + 1), list)) return true;
  }
  return false;
}

Quality quality_of_words(const std::string& said) {
  const std::string words = absl::StrReplaceAll(said, {{" no fault", " ok "},
                                                       {" no error", " ok "},
                                                       {" no failure", " ok "},
                                                       {" no alarm", " ok "},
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
  if (has_any(words, bad_words)) return Quality::bad;
  if (has_any(words, stale_words)) return Quality::stale;
  if (has_any(words, good_words)) return has_any(words, " not ") ? Quality::bad : Quality::good;
  return words == " " ? Quality::good : Quality::unclear;
}

}  // namespace

Quality quality_of(std::string_view status, std::string_view field) {
  const std::string words = words_of(status);
  if (words == " ") return Quality::good;
  const bool is_fault_code = status[0] != '0' && std::ranges::all_of(status, absl::ascii_isdigit) &&
                             has_any(words_of(field), " error fault ");
  const bool yes = is_fault_code || is_among(words, " true yes 1 ");
  if (!yes && !is_among(words, " false no 0 ")) return quality_of_words(words);
  const Quality if_yes = field.empty() ? Quality::unclear : quality_of_words(words_of(field));
  if (yes || if_yes == Quality::unclear) return if_yes;
  return if_yes == Quality::good ? Quality::bad : Quality::good;
}

bool names_a_status(std::string_view field) {
  constexpr std::string_view general_subjects =
      " is has data sensor point tag value reading measurement record sample device opc bacnet comm ";
  std::string name = words_of(field);
  if (const std::size_t end = name.find(' ', 1); is_among(name.substr(0, end + 1), general_subjects))
    name.erase(0, end);
  std::erase(name, ' ');
  return !name.empty() &&
         is_among(fmt::format(" {} ", name),
                  " status statuscode statusflags sensorstatus pointstatus quality qualitycode qualityflag"
                  " dataquality qc flag flags reliability availability valid invalid fault faulty stale state"
                  " health error errorcode faultcode good isgood isvalid bad ok online offline available"
                  " questionable suspect outofservice ");
}

}  // namespace grove
