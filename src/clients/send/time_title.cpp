#include "clients/send/time_title.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_zone.h"
#include "model/readings/vocabulary.h"

namespace grove::send {
namespace {

constexpr std::size_t max_zone_bytes = 64;

bool is_zone_in_words(std::string_view upper) {
  const auto is_in = [&](std::string_view word) { return upper.find(word) != std::string_view::npos; };
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"LOCAL", "STANDARD TIME", "DAYLIGHT", "SUMMER", "EASTERN",
                                              "CENTRAL", "MOUNTAIN", "PACIFIC"},
      is_in);
}

// Such as America/New York, and unlike dd/mm/yyyy.
bool is_misspelt_zone(std::string_view upper) {
  return std::ranges::any_of(
      std::initializer_list<std::string_view>{"AFRICA/", "AMERICA/", "ASIA/", "ATLANTIC/", "AUSTRALIA/",
                                              "ETC/", "EUROPE/", "INDIAN/", "US/"},
      [&](std::string_view area) { return upper.starts_with(area); });
}

// Windows writes "(UTC+01:00) Amsterdam", and means the offset in winter only.
bool has_place_after_offset(std::string_view upper) {
  const std::size_t end = upper.find(')', std::min(upper.find("UTC"), upper.find("GMT")));
  const std::string_view rest = end == std::string_view::npos ? "" : trimmed(upper.substr(end + 1));
  return !rest.empty() && absl::ascii_isalpha(rest[0]) && !rest.starts_with("COORDINATED UNIVERSAL");
}

std::optional<absl::TimeZone> fixed_zone_in(std::string_view part, std::string_view upper) {
  const std::size_t utc = std::min(upper.find("UTC"), upper.find("GMT"));
  if (utc != std::string_view::npos) return find_zone(part.substr(utc));
  return part.find_first_of("+-") == 0 ? find_zone(part) : std::nullopt;
}

// A format such as dd/mm/yyyy hh:mm, or words on what the times are.
bool says_nothing_of_zones(const std::string& upper) {
  static const std::regex harmless(
      "|[YMDHSF]|YY+|MM+|DD+|HH+|SS+|FF+|NN|TT|JJ+|AA+|(YYYY|YY|MM|DD|HH|SS|T){2,}|[AP]M|[MNU]S|SECS?|MINS?|("
      "MILLI|MICRO|NANO)?SECONDS?|"
      "MINUTES?|HOURS?|HRS?|UNIX|EPOCH|POSIX|SINCE|ISO|RFC|DATE|TIME|DATETIME|TIMESTAMP|FORMAT|START|BEGIN|"
      "BEGINNING|END|"
      "ENDING|OF|INTERVAL|PERIOD|TS|UNITS?");
  const std::vector<std::string> words = absl::StrSplit(upper, absl::ByAnyChar(" /.:-_%0123456789"));
  const std::size_t digit = upper.find_first_of("0123456789");
  const bool is_offset = digit != std::string::npos && std::ranges::none_of(upper, absl::ascii_isalpha);
  return !is_offset &&
         std::ranges::all_of(words, [](const std::string& word) { return std::regex_match(word, harmless); });
}

// Such as ET, or cest in a title that is all in lower case.
bool may_be_zone(std::string_view word) {
  const std::string upper = absl::AsciiStrToUpper(std::string(word));
  return is_zone_abbreviation(word) || word == "ET" || word == "CT" || word == "MT" || word == "PT" ||
         find_abbreviated_zone(upper, absl::UTCTimeZone(), {});
}

bool has_words_for_zones(const std::string& upper) {
  const std::string joined = absl::StrReplaceAll(upper, {{" ", ""}, {"_", ""}, {"-", ""}});
  const auto has = [&](std::string_view letters) { return joined.find(letters) != std::string::npos; };
  return (has("LOCAL") && has("TIME")) || ((has("UTC") || has("GMT")) && has("OFFSET")) ||
         std::ranges::any_of(
             std::initializer_list<std::string_view>{
                 "TIMEZONE",       "TIMEOFFSET",  "LOCALDATE",    "STANDARDTIME", "DAYLIGHTTIME",
                 "DAYLIGHTSAVING", "SUMMERTIME",  "WINTERTIME",   "EASTERNTIME",  "CENTRALTIME",
                 "MOUNTAINTIME",   "PACIFICTIME", "EUROPEANTIME", "FROMUTC",      "FROMGMT",
                 "ZEITZONE",       "ORTSZEIT",    "LOKALZEIT",    "LOKALEZEIT",   "SOMMERZEIT",
                 "WINTERZEIT",     "NORMALZEIT",  "ZOMERTIJD",    "WINTERTIJD",   "TIJDZONE",
                 "LOKALETIJD",     "FUSEAU",      "HEURELOCALE",  "HEURED'",      "HEURED\u2019",
                 "HORALOCAL",      "RIODEVER",    "RIODEINV",     "ZONAHORARIA",  "FUSOHOR",
                 "FUSOORARIO",     "ORALEGALE",   "ORASOLARE",    "ORALOCALE",    "TIDSZON",
                 "TIDSSONE",       "SOMMARTID",   "SOMMERTID",    "VINTERTID",    "LOKALTID",
                 "CZASLETNI",      "CZASZIMOWY",  "CZASLOKALNY",  "STREFACZASOWA"},
             has);
}

// As in "All times are Berlin", and unlike "Timestamps are interval ending".
bool says_what_times_are(const std::string& upper) {
  static const std::regex phrase("(TIMES|TIMESTAMPS) ARE (?!IN )([^,;\t\"]*)");
  std::smatch found;
  return std::regex_search(upper, found, phrase) &&
         !says_nothing_of_zones(absl::StrReplaceAll(found.str(2), {{"UTC", ""}, {"GMT", ""}}));
}

// WEST and WET are more often words, and the rest have several meanings.
bool is_known_abbreviation(std::string_view word) {
  return word != "WEST" && word != "WET" && is_zone_abbreviation(word) &&
         (find_abbreviated_zone(word, absl::UTCTimeZone(), {}) ||
          is_among({"CST", "CDT", "AST", "ADT", "NST", "NDT", "BST", "IST", "ACST", "ACDT", "LST", "LDT"},
                   word));
}

// As in "Berlin time", "Time: Eastern" and "Times: cet".
bool are_time_and_place(const std::string& first, const std::string& second) {
  if (is_among({"time", "times", "time:", "times:", "clock:"}, first)) {
    return is_among({"eastern", "central", "mountain", "pacific"}, second) ||
           (std::ranges::all_of(second, absl::ascii_islower) &&
            is_known_abbreviation(absl::AsciiStrToUpper(second)));
  }
  return is_among({"time", "time."}, second) &&
         std::ranges::any_of(
             std::initializer_list<const char*>{"Africa/", "America/", "Asia/", "Australia/", "Europe/"},
             [&](const char* area) { return find_zone(area + first).has_value(); });
}

bool names_another_zone(const std::string& word, absl::TimeZone in_use) {
  static const std::regex offset(
      "(?:^|T[0-9]{2}:[0-9:.]+|:[0-9]{2}:[0-9.]+|(?=[+]))([+-]([0-9]{2}:[0-9]{2}|0[0-9][03]0))$");
  const std::string upper = absl::AsciiStrToUpper(word);
  if (std::smatch found; word.size() <= max_zone_bytes && std::regex_search(word, found, offset))
    return find_zone(found.str(1)) != in_use;
  if (is_misspelt_zone(upper) || upper.starts_with("PACIFIC/") || upper.starts_with("CANADA/"))
    return find_zone(word) != in_use;
  if ((upper.starts_with("UTC") || upper.starts_with("GMT")) && !absl::ascii_isalpha(upper[3]))
    return find_zone(word) != in_use;
  const std::string_view start = std::string_view(word).substr(0, word.find('/'));
  return is_among({"TZ", "DST"}, word.substr(0, word.find('_'))) || absl::EndsWith(upper, "_TZ") ||
         (is_known_abbreviation(start) && find_abbreviated_zone(word, absl::UTCTimeZone(), {}) != in_use);
}

}  // namespace

TimeTitle::TimeTitle(std::string_view title) {
  const std::string lower = absl::AsciiStrToLower(std::string(title));
  std::size_t end = std::min(title.find_first_of("([,"), title.size());
  for (const char* word : {" utc", "_utc", " gmt", "_gmt", " local", "_local"})
    end = std::min(end, lower.find(word));
  const std::size_t last_word = title.find_last_of(" _");
  if (last_word < end && may_be_zone(title.substr(last_word + 1))) end = last_word;
  before_remark = trimmed(title.substr(0, end));
  name = folded(before_remark);
  remark = title.substr(std::min(end + 1, title.size()));
}

std::optional<absl::TimeZone> zone_stated_in(std::string_view remark, Remark kind, bool user_names_zone,
                                             std::string& unknown) {
  std::optional<absl::TimeZone> fixed;
  std::string hint(has_place_after_offset(absl::AsciiStrToUpper(std::string(remark))) ? remark : "");
  const std::vector<std::string> parts = absl::StrSplit(std::string(remark), absl::ByAnyChar("()[],"));
  for (const std::string& untrimmed : parts) {
    const std::string part(trimmed(untrimmed));
    const std::string upper = absl::AsciiStrToUpper(part);
    if (part.empty() || upper == "COORDINATED UNIVERSAL TIME") continue;
    const bool is_offset =
        !is_misspelt_zone(upper) && (upper.find("UTC") != std::string::npos ||
                                     upper.find("GMT") != std::string::npos || part.find_first_of("+-") == 0);
    const bool abbreviated = !is_offset && is_zone_abbreviation(part.substr(0, part.find('/')));
    // A name also tells of summer time, so it beats any offset beside it.
    if (!is_offset && !abbreviated && (kind == Remark::on_zone || part.find('/') != std::string::npos)) {
      if (const auto zone = find_zone(part)) return zone;
    }
    std::optional<absl::TimeZone> zone = is_offset ? fixed_zone_in(part, upper) : std::nullopt;
    if (abbreviated && !user_names_zone) zone = find_abbreviated_zone(part, absl::UTCTimeZone(), {});
    if (!fixed) fixed = zone;
    const bool hints = is_offset || is_misspelt_zone(upper) || is_zone_in_words(upper) ||
                       (abbreviated ? !fixed : kind == Remark::on_zone);
    if (!zone && hints && hint.empty()) hint = part;
    if (!zone && !abbreviated && !user_names_zone && !says_nothing_of_zones(upper)) unknown = part;
  }
  if (hint.empty()) return fixed;
  if (user_names_zone) return std::nullopt;
  throw UserError(
      fmt::format("the times are in {}, which names no one zone; say which with --time-zone", shown(hint)));
}

bool speaks_of_another_zone(std::string_view text, std::optional<absl::TimeZone> stated) {
  static const std::regex offset_apart("(UTC|GMT)[ :=,;\t\"]+([+-]|\u2212) ?[0-9]");
  const std::string upper = absl::AsciiStrToUpper(std::string(text));
  if (has_words_for_zones(upper) || says_what_times_are(upper) || std::regex_search(upper, offset_apart))
    return true;
  const auto has_clock = [](const std::string& word) {
    return absl::ascii_isdigit(word[0]) && word.find(':') != std::string::npos;
  };
  const std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(" ,;\t|\"'()[]=#"), absl::SkipEmpty());
  if (!stated && std::ranges::adjacent_find(words, are_time_and_place) != words.end()) return true;
  bool follows_clock = false;
  for (const std::string& word : words) {
    const bool is_of_one_time = follows_clock || has_clock(word);
    follows_clock = has_clock(word) || is_among({"AM", "PM"}, word);
    if (stated && is_of_one_time) continue;
    // As in "Zone:CET."
    const std::size_t start = absl::ascii_isalpha(word[0]) && word.find_first_of("+-") == std::string::npos
                                  ? word.substr(0, word.size() - 1).find(':') + 1
                                  : 0;
    if (names_another_zone(word.substr(start, word.find_last_not_of(".:") + 1 - start),
                           stated.value_or(absl::UTCTimeZone())))
      return true;
  }
  return false;
}

}  // namespace grove::send
