#include "clients/send/preamble.h"

#include <algorithm>

#include "io/tabular/cell_text.h"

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

}  // namespace grove::send
