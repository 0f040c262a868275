#pragma once

#include <stdexcept>
#include <stop_token>

namespace grove {

// Unwinds work whose answer nobody waits for any more.
class Cancelled : public std::runtime_error {
 public:
  Cancelled() : std::runtime_error("the request was cancelled") {}
};

// One atomic load, so inner loops may call it.
inline void throw_if_cancelled(const std::stop_token& cancellation) {
  if (cancellation.stop_requested()) [[unlikely]]
    throw Cancelled();
}

}  // namespace grove
