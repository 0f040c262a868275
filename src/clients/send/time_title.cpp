#include "clients/send/time_title.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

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

}  // namespace

TimeTitle::TimeTitle(std::string_view title) {
  const std::string lower = absl::AsciiStrToLower(std::string(title));
  std::size_t end = std::min(title.find_first_of("([,"), title.size());
  for (const char* word : {" utc", "_utc", " gmt", "_gmt", " local", "_local"})
    end = std::min(end, lower.find(word));
  const std::size_t last_word = title.find_last_of(" _");
  if (last_word < end && is_zone_abbreviation(title.substr(last_word + 1))) end = last_word;
  name = folded(trimmed(title.substr(0, end)));
  remark = title.substr(std::min(end + 1, title.size()));
}

std::optional<absl::TimeZone> zone_stated_in(std::string_view remark, bool user_names_zone) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(remark), absl::ByAnyChar("()[],"));
  for (const std::string& untrimmed : parts) {
    const std::string part(trimmed(untrimmed));
    const std::string upper = absl::AsciiStrToUpper(part);
    const std::size_t utc = std::min(upper.find("UTC"), upper.find("GMT"));
    const bool is_offset = utc != std::string::npos || part.find_first_of("+-") == 0;
    const bool abbreviated = !is_offset && is_zone_abbreviation(part.substr(0, part.find('/')));
    if (!abbreviated && (is_offset || part.find('/') != std::string::npos)) {
      if (const auto zone = find_zone(utc == std::string::npos ? part : part.substr(utc))) return zone;
    }
    if (user_names_zone || !(is_offset || abbreviated || is_zone_in_words(upper))) continue;
    if (const auto zone = find_abbreviated_zone(part, absl::UTCTimeZone(), {})) return zone;
    throw UserError(
        fmt::format("the times are in {}, which names no one zone; say which with --time-zone", shown(part)));
  }
  return std::nullopt;
}

}  // namespace grove::send
