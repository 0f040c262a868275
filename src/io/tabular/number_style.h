#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace grove {

// Learns from a file's numbers whether it writes 1,234.5 or 1.234,5.
class NumberStyle {
 public:
  // What shows that the mark in 5.000 sets off thousands.
  enum class Proof : std::uint8_t {
    both_marks,     // Only a number like 1.234,5: for readings, which nobody checks before they are saved.
    decimal_comma,  // Or one like 0,01 in a file with semicolons.
  };

  // `decimal_mark` is the user's word, if any.
  NumberStyle(char separator, std::optional<char> decimal_mark, Proof proof = Proof::both_marks);

  struct Plain {
    std::string_view text;  // Without thousands marks, but with its unit. Valid until the next call.
    char decimal_mark = '.';
    bool in_doubt = false;    // Like 1,234 where the other numbers do not tell, or disagree.
    bool is_assumed = false;  // Like 1.234, and taken for decimals with no proof.
  };
  // Text that is no number comes back as it is.
  Plain read(std::string_view cell) {
    for (const char byte : cell) {
      if ((byte < '0' || byte > '9') && byte != '-' && byte != certain_mark_) return read_unusual(cell);
    }
    return {cell, certain_mark_ == 0 ? '.' : certain_mark_};
  }

  // Whether a number that was read without doubt may have been contradicted since.
  bool has_second_thoughts() const {
    return use_of(other_mark(usual_mark_)).decimals && (assumed_ || use_of(usual_mark_).decimals);
  }

  static std::string describe_doubt(std::string_view cell);

 private:
  // What the numbers so far have certainly used a mark for.
  struct Use {
    bool decimals = false;
    bool thousands = false;
  };

  static char other_mark(char mark) { return mark == '.' ? ',' : '.'; }
  const Use& use_of(char mark) const { return mark == '.' ? point_ : comma_; }
  Plain read_unusual(std::string_view cell);
  Plain read_number(std::string_view cell);
  Plain read_one_mark(std::string_view cell, char mark);
  std::optional<Plain> without_groups(std::string_view cell, char decimal_mark);
  void learn(char decimal_mark, bool other_mark_groups);

  char usual_mark_;
  Proof proof_;
  bool told_;
  char certain_mark_;  // 0 while there is no evidence, or evidence for both.
  Use point_;
  Use comma_;
  bool assumed_ = false;
  std::string ungrouped_;
  std::string with_unit_;
};

}  // namespace grove
