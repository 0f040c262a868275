#include "clients/send/preamble.h"

#include <algorithm>

#include "io/tabular/cell_text.h"
#include "model/readings/named_unit.h"

namespace grove::send {
namespace {

std::string_view take_until(std::string_view& line, const char* ends) {
  line.remove_prefix(std::min(line.find_first_not_of("#:,;\t\" "), line.size()));
  const std::string_view part = line.substr(0, line.find_first_of(ends));
  line.remove_prefix(part.size());
  return trimmed(part);
}

std::string_view unit_after_in(std::string_view line) {
  const std::size_t in = line.rfind(" in ");
  const std::string_view unit = in == std::string_view::npos ? "" : unit_within(line.substr(in));
  return !unit.empty() && unit.data() == line.data() + in + 4 ? unit : "";
}

}  // namespace

void Preamble::extend(std::span<const std::string> lines) {
  for (; line_count_ < lines.size(); ++line_count_) {
    std::string_view line = lines[line_count_];
    has_cells_ = has_cells_ || line.find_first_of(",;\t|") != std::string_view::npos;
    if (general_unit_.empty()) general_unit_ = unit_after_in(line);
    const std::string key = folded(take_until(line, ":,;\t\""));
    const std::string_view text = take_until(line, ",;\t\"");
    if (!text.empty()) by_key_.try_emplace(key, Statement{std::string(text), std::string(unit_within(line))});
  }
}

std::string_view Preamble::stated(std::initializer_list<std::string_view> keys) const {
  for (const std::string_view key : keys) {
    if (const auto found = by_key_.find(std::string(key)); found != by_key_.end()) return found->second.text;
  }
  return {};
}

std::string_view Preamble::unit_remarked_on(std::string_view title) const {
  const auto found = by_key_.find(folded(title));
  return found != by_key_.end() ? found->second.unit : general_unit_;
}

}  // namespace grove::send
