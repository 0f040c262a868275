#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

namespace grove {

// Remembers the text of one time, and recognizes those that differ from it only in the digits of the time of
// day. Neighbouring rows mostly do, and reading a date costs many times as much.
class SameDay {
 public:
  // `clock` is the start of `text`, without the zone. If it ends in HH:MM, with any seconds and their
  // fraction, the text is kept and that time of day is returned.
  std::optional<Micros> remember(std::string_view text, std::string_view clock);
  void forget() { text_.clear(); }

  // Nothing unless the text is such a neighbour, and its time of day exists.
  std::optional<Micros> time_of_day_in(std::string_view text) const;

 private:
  std::string text_;
  std::size_t first_ = 0;  // Of the time of day, like the next.
  std::size_t end_ = 0;
};

}  // namespace grove
