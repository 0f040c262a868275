#pragma once

#include <cstdint>
#include <string>

#include "base/codec.h"
#include "base/units.h"

namespace grove {

// Something that only a source can see, and that the collector's status should show.
struct Trouble {
  static constexpr std::size_t max_in_news = 32;
  static constexpr std::size_t max_kind_bytes = 40;
  static constexpr std::size_t max_text_bytes = 400;
  static constexpr Micros repeat_period = 3 * second;
  static constexpr Micros refusal_window = 600 * second;
  // Starts the kinds of a source that is no gateway. Those are refusals, and their text is a sensor's name.
  static constexpr std::string_view sender_prefix = "sender:";

  std::string kind;          // A label in the metrics, such as "refused:stale".
  std::uint64_t amount = 0;  // Its value there.
  std::string text;          // Continues "The gateway of bus1 ", with no full stop.
  bool is_problem = true;    // Otherwise a healthy campus may have it too.

  bool is_of_sender() const { return kind.starts_with(sender_prefix); }

  GROVE_FIELDS(kind, amount, text, is_problem)
};

}  // namespace grove
