#pragma once

#include <optional>
#include <utility>

#include "clients/devices/modbus/blocks.h"

namespace grove::modbus {

// Some devices fill only the first registers of an answer, and pad the rest with 0 or 0xFFFF. So until a
// block's last register has held something else, such words at its end are checked by requests that start
// among them.
class PaddingCheck {
 public:
  enum class Finding : std::uint8_t { true_words, more_to_check, padding };

  // What to ask before these words of the block can be believed, if anything.
  std::optional<Request> request_after(const Block& block, const Words& words);
  Finding judge(const Request& request, const Words& answer);
  // The device serves no such request.
  void give_up() { is_needless_ = true; }
  // One frame may just get lost.
  void note_silence() { is_needless_ = std::exchange(was_silent_, true); }

 private:
  bool is_needless_ = false;
  bool was_silent_ = false;  // To the last check.
  std::uint16_t filler_ = 0;
  std::size_t filled_ = 0;        // An answer is known to hold this many true words.
  std::size_t doubted_from_ = 0;  // An address, like the next two.
  std::size_t checked_below_ = 0;
  std::size_t checked_after_ = 0;  // Once the present request is answered.
  bool has_checked_all_ = false;
  std::size_t polls_ = 0;
};

}  // namespace grove::modbus
