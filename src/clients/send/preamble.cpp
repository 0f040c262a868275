#include "clients/send/preamble.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>

#include "io/tabular/cell_text.h"
#include "model/readings/named_unit.h"

namespace grove::send {
namespace {

constexpr std::size_t npos = std::string_view::npos;
constexpr std::size_t max_general_units = 16;

std::string_view take_until(std::string_view& line, const char* ends) {
  line.remove_prefix(std::min(line.find_first_not_of("#:=,;\t\" "), line.size()));
  const std::string_view part = line.substr(0, line.find_first_of(ends));
  line.remove_prefix(part.size());
  return trimmed(part);
}

void add_units_after_in(std::string_view line, std::vector<std::string>& units) {
  constexpr std::string_view in = " in ";
  for (std::size_t at = line.find(in); at != npos; at = line.find(in, at + 1)) {
    const std::string_view rest = line.substr(at, line.find(in, at + 1) - at);
    const std::string_view unit = unit_within(rest);
    if (!unit.empty() && unit.data() == rest.data() + in.size() && std::ranges::count(units, unit) == 0)
      units.emplace_back(unit);
  }
}

std::string_view bare(std::string_view cell) {
  cell = trimmed(cell);
  for (const std::string_view marks : {"\"\"", "()", "[]"}) {
    if (cell.size() >= 2 && cell.front() == marks[0] && cell.back() == marks[1])
      cell = trimmed(cell.substr(1, cell.size() - 2));
  }
  return cell;
}

std::optional<Preamble::UnitLine> as_unit_line(std::string_view line) {
  Preamble::UnitLine units{absl::StrSplit(std::string(line), absl::ByAnyChar(",;\t|"))};
  for (std::string& cell : units.cells) cell = std::string(bare(cell));
  std::string_view first = units.cells[0];
  const std::string key = folded(take_until(first, ":="));
  const auto is_unit = [](const std::string& cell) { return find_unit(cell) != nullptr; };
  const auto is_other = [&](const std::string& cell) { return !cell.empty() && !is_unit(cell); };
  units.is_titled = key == "unit" || key == "units" || key == "engineering_units" || key == "uom";
  units.has_colon = !first.empty();
  if (!units.is_titled && !key.empty()) return std::nullopt;
  units.cells[0] = std::string(bare(take_until(first, "")));
  if (std::ranges::none_of(units.cells, is_unit) ||
      (!units.is_titled && std::ranges::any_of(units.cells, is_other)))
    return std::nullopt;
  return units;
}

std::string_view zone_in(std::string_view line) {
  const std::string lower = absl::AsciiStrToLower(std::string(line));
  for (const std::string_view words : {"time zone", "time_zone", "time-zone", "timezone", "times in ",
                                       "times are in ", "timestamps in ", "timestamps are in "}) {
    const std::size_t at = lower.find(words);
    if (at == npos) continue;
    std::string_view rest = line.substr(at + words.size());
    return take_until(rest, ",;\t\"");
  }
  return {};
}

}  // namespace

void Preamble::extend(std::span<const std::string> lines) {
  for (; line_count_ < lines.size(); ++line_count_) {
    std::string_view line = lines[line_count_];
    has_cells_ = has_cells_ || line.find_first_of(",;\t|") != npos;
    if (general_units_.size() < max_general_units) add_units_after_in(line, general_units_);
    if (auto units = as_unit_line(line)) unit_lines_.push_back(std::move(*units));
    if (zone_.empty()) zone_ = zone_in(line);
    const std::string key = folded(take_until(line, ":=,;\t\""));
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

std::vector<std::string_view> Preamble::units_remarked_on(std::string_view title) const {
  if (const auto found = by_key_.find(folded(title)); found != by_key_.end()) return {found->second.unit};
  return {general_units_.begin(), general_units_.end()};
}

}  // namespace grove::send
