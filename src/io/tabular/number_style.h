#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace grove {

// Learns from a file's numbers whether it writes 1,234.5 or 1.234,5.
class NumberStyle {
 public:
  // `decimal_mark` is the user's word, if any.
  NumberStyle(char separator, std::optional<char> decimal_mark);

  struct Plain {
    std::string_view
        text;  // Without thousands marks. Valid until the next call, and no longer than the cell.
    char decimal_mark = '.';
    bool in_doubt = false;  // Like 1,234 with nothing yet to tell what the mark means.
  };
  // Text that is no number comes back as it is.
  Plain read(std::string_view cell) {
    for (const char byte : cell) {
      if ((byte < '0' || byte > '9') && byte != '-' && byte != known_mark_) return read_unusual(cell);
    }
    return {cell, known_mark_ == 0 ? '.' : known_mark_};
  }

  static std::string describe_doubt(std::string_view cell);

 private:
  Plain read_unusual(std::string_view cell);
  Plain read_one_mark(std::string_view cell, char mark);
  std::optional<Plain> without_groups(std::string_view cell, char decimal_mark);
  void learn(char decimal_mark);

  char separator_;
  bool told_;
  char known_mark_;
  bool mixed_ = false;
  std::string ungrouped_;
};

}  // namespace grove
