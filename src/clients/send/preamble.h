#pragma once

#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace grove::send {

// What the lines above a header state. Each is read once, however many columns ask.
class Preamble {
 public:
  // `lines` are all so far.
  void extend(std::span<const std::string> lines);

  bool has_cells() const { return has_cells_; }
  // The rest of the first cell, or the second, of a line that starts with one of these folded() keys.
  std::string_view stated(std::initializer_list<std::string_view> keys) const;
  // In the line that explains this title, or else in those such as "Values in °F".
  std::vector<std::string_view> units_remarked_on(std::string_view title) const;
  // What follows the words "time zone" or "times in", wherever they stand.
  std::string_view zone() const { return zone_; }

  // A line that starts with a word for units, or with a blank cell and has only units.
  struct UnitLine {
    std::vector<std::string> cells;  // The first is blank, unless it is like "Unit: °F".
    bool is_titled = false;
    bool has_colon = false;
  };
  const std::vector<UnitLine>& unit_lines() const { return unit_lines_; }

 private:
  struct Statement {
    std::string text;
    std::string unit;
  };

  std::size_t line_count_ = 0;
  bool has_cells_ = false;
  std::unordered_map<std::string, Statement> by_key_;
  std::vector<std::string> general_units_;
  std::vector<UnitLine> unit_lines_;
  std::string zone_;
};

}  // namespace grove::send
