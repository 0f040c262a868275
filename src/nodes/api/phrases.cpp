#include "nodes/api/phrases.h"

#include <fmt/format.h>

#include <array>
#include <span>

namespace grove {

std::string counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string some_of(const std::vector<std::string>& names) {
  constexpr std::size_t most = 3;
  const std::size_t shown = std::min(names.size(), most);
  return fmt::format("{}{}", fmt::join(std::span(names).first(shown), ", "),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

std::string length_text(Micros length) {
  constexpr std::pair<Micros, const char*> units[] = {{86400, "days"}, {3600, "h"}, {60, "min"}};
  const Micros seconds = length / second;
  for (const auto& [unit_s, name] : units) {
    if (seconds >= 2 * unit_s) return fmt::format("{} {}", seconds / unit_s, name);
  }
  return fmt::format("{} s", seconds);
}

std::string size_text(double bytes) {
  constexpr std::array units = {"B", "kB", "MB", "GB", "TB", "PB"};
  std::size_t unit = 0;
  for (; bytes >= 999.5 && unit + 1 < units.size(); ++unit) bytes /= 1000;
  return fmt::format("{:.{}f} {}", bytes, unit > 0 && bytes < 9.95 ? 1 : 0, units[unit]);
}

}  // namespace grove
