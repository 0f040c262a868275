#include "clients/send/preamble.h"

#include <algorithm>

#include "io/tabular/cell_text.h"
#include "io/tabular/title.h"

namespace grove::send {

std::string_view stated_above(std::span<const std::string> lines,
                              std::initializer_list<std::string_view> keys) {
  for (std::string_view line : lines) {
    const auto take_until = [&line](const char* ends) {
      line.remove_prefix(std::min(line.find_first_not_of("#:,;\t\" "), line.size()));
      const std::string_view part = line.substr(0, line.find_first_of(ends));
      line.remove_prefix(part.size());
      return trimmed(part);
    };
    if (std::ranges::find(keys, folded(take_until(":,;\t\""))) != keys.end()) return take_until(",;\t\"");
  }
  return {};
}

std::string_view unit_remarked_above(std::span<const std::string> lines, std::string_view title) {
  for (const std::string& line : lines) {
    const std::string_view name = stated_above({&line, 1}, {folded(title)});
    if (!name.empty()) return unit_within({name.data() + name.size(), line.data() + line.size()});
  }
  for (const std::string_view line : lines) {
    const std::size_t in = line.rfind(" in ");
    const std::string_view unit = in == std::string_view::npos ? "" : unit_within(line.substr(in));
    if (!unit.empty() && unit.data() == line.data() + in + 4) return unit;
  }
  return {};
}

}  // namespace grove::send
