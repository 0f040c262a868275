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
  // Throws UserError at a line such as "Status: fault".
  void require_no_bad_status() const;

  struct Line {
    std::string text;
    std::string key;          // Its first cell up to any colon, folded().
    std::string zone;         // What follows a key for zones, or the words "time zone" or "times in".
    std::string beside_zone;  // The line without it and those words.
    bool has_zone_key = false;
  };
  const std::vector<Line>& lines() const { return lines_; }

  // A line that starts with a word for units, or with a blank cell and has only units.
  struct UnitLine {
    std::vector<std::string> cells;  // The first is blank, unless it is like "Unit: °F".
    bool is_titled = false;
    bool has_colon = false;
    std::size_t line = 0;
  };
  const std::vector<UnitLine>& unit_lines() const { return unit_lines_; }

 private:
  struct Statement {
    std::string text;
    std::string unit;
  };

  std::vector<Line> lines_;
  bool has_cells_ = false;
  std::unordered_map<std::string, Statement> by_key_;
  std::vector<std::string> general_units_;
  std::vector<UnitLine> unit_lines_;
};

// Whether it has a letter that English lacks. It may then say anything.
bool is_in_another_language(const Preamble::Line& line);

// Those of units_mentioned_in(), and in a line such as "Unit: gal" also the words that Grove does not know.
std::vector<std::string> units_mentioned_in(const Preamble::Line& line);

}  // namespace grove::send
