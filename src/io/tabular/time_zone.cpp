#include "io/tabular/time_zone.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <utility>

namespace grove {
namespace {

// In hours east of UTC.
constexpr std::pair<std::string_view, int> common_abbreviations[] = {
    {"HST", -10}, {"AKST", -9}, {"AKDT", -8}, {"PST", -8},  {"PDT", -7},  {"MST", -7},  {"MDT", -6},
    {"EST", -5},  {"EDT", -4},  {"WET", 0},   {"WEST", 1},  {"CET", 1},   {"CEST", 2},  {"MEZ", 1},
    {"MESZ", 2},  {"EET", 2},   {"EEST", 3},  {"SAST", 2},  {"MSK", 3},   {"HKT", 8},   {"SGT", 8},
    {"AWST", 8},  {"JST", 9},   {"KST", 9},   {"AEST", 10}, {"AEDT", 11}, {"NZST", 12}, {"NZDT", 13}};

std::optional<int> whole_number(std::string_view digits) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
  return error == std::errc() && end == digits.end() ? std::optional<int>(number) : std::nullopt;
}

// +1, +01, +0100 or +01:00, in seconds. Not -240, which is minutes more often than not.
std::optional<int> parse_offset(std::string_view text) {
  if (text.size() > 6 || text.find_first_of("+-") != 0) return std::nullopt;
  std::string_view hours_text = text.substr(1);
  std::optional<int> minutes = 0;
  if (hours_text.size() == 3) return std::nullopt;
  if (hours_text.size() > 2) {
    minutes = whole_number(hours_text.substr(hours_text.size() - 2));
    hours_text.remove_suffix(2);
    if (hours_text.ends_with(':')) hours_text.remove_suffix(1);
  }
  const auto hours = whole_number(hours_text);
  if (!hours || !minutes || *hours > 23 || *minutes > 59) return std::nullopt;
  return (text[0] == '-' ? -60 : 60) * (*hours * 60 + *minutes);
}

// Abseil keeps each name that it is asked for, for ever, so it must be asked only for a zone's own name.
bool has_zone_file(std::string_view name) {
  constexpr std::size_t max_name_bytes = 64;
  if (name.size() > max_name_bytes || name.find("//") != std::string_view::npos) return false;
  const char* chosen = std::getenv("TZDIR");
  const std::filesystem::path folder = chosen != nullptr && *chosen != '\0' ? chosen : "/usr/share/zoneinfo";
  std::error_code error;
  return std::filesystem::is_regular_file(folder / name, error);
}

}  // namespace

std::optional<absl::TimeZone> find_zone(std::string_view name) {
  // It needs no file: a machine without one keeps UTC.
  if (name == "localtime") return absl::LocalTimeZone();
  std::string text = absl::AsciiStrToUpper(std::string(name));
  std::erase(text, ' ');
  if (text == "Z" || text == "UTC" || text == "UTC0" || text == "GMT") return absl::UTCTimeZone();
  const bool names_utc = text.starts_with("UTC") || text.starts_with("GMT");
  if (const auto offset = parse_offset(text.substr(names_utc ? 3 : 0))) return absl::FixedTimeZone(*offset);
  // The name becomes a path, and may come from a device.
  const auto fits = [](char letter) {
    return absl::ascii_isalnum(letter) || std::string_view("/_+-").find(letter) != std::string_view::npos;
  };
  absl::TimeZone zone;
  if (name.empty() || !absl::ascii_isalpha(name[0]) || !std::ranges::all_of(name, fits) ||
      !has_zone_file(name) || !absl::LoadTimeZone(std::string(name), &zone))
    return std::nullopt;
  return zone;
}

bool is_zone_abbreviation(std::string_view word) {
  return word.size() >= 3 && word.size() <= 4 && std::ranges::all_of(word, absl::ascii_isupper) &&
         word.find_last_of("TZK") == word.size() - 1 && word != "OCT";
}

std::optional<absl::TimeZone> find_abbreviated_zone(std::string_view word, absl::TimeZone home,
                                                    absl::CivilSecond when) {
  for (const int days : {0, -120, 120}) {
    const auto there = home.At(absl::FromCivil(when, home) + absl::Hours(24 * days));
    if (word == there.zone_abbr) return absl::FixedTimeZone(there.offset);
  }
  for (const auto& [abbreviation, hours] : common_abbreviations) {
    if (word == abbreviation) return absl::FixedTimeZone(hours * 3600);
  }
  return std::nullopt;
}

}  // namespace grove
