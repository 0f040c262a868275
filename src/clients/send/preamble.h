#pragma once

#include <span>
#include <string>
#include <string_view>
#include <unordered_map>

namespace grove::send {

// What the lines above a header state. Each is read once, however many columns ask.
class Preamble {
 public:
  // `lines` are all so far.
  void extend(std::span<const std::string> lines);

  bool has_cells() const { return has_cells_; }
  // The rest of the first cell, or the second, of a line that starts with one of these folded() keys.
  std::string_view stated(std::initializer_list<std::string_view> keys) const;
  // In the line that explains this title, or else in one such as "Values in °F".
  std::string_view unit_remarked_on(std::string_view title) const;

 private:
  struct Statement {
    std::string text;
    std::string unit;
  };

  std::size_t line_count_ = 0;
  bool has_cells_ = false;
  std::unordered_map<std::string, Statement> by_key_;
  std::string general_unit_;
};

}  // namespace grove::send
