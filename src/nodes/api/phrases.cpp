#include "nodes/api/phrases.h"

#include <fmt/format.h>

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

}  // namespace grove
