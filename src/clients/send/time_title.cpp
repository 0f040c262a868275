#include "clients/send/time_title.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_zone.h"

namespace grove::send {
namespace {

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
      "ENDING|OF|INTERVAL|PERIOD");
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

}  // namespace

TimeTitle::TimeTitle(std::string_view title) {
  const std::string lower = absl::AsciiStrToLower(std::string(title));
  std::size_t end = std::min(title.find_first_of("([,"), title.size());
  for (const char* word : {" utc", "_utc", " gmt", "_gmt", " local", "_local"})
    end = std::min(end, lower.find(word));
  const std::size_t last_word = title.find_last_of(" _");
  if (last_word < end && may_be_zone(title.substr(last_word + 1))) end = last_word;
  name = folded(trimmed(title.substr(0, end)));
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

}  // namespace grove::send
