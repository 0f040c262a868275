#pragma once

#include <functional>
#include <stop_token>

#include "base/units.h"

namespace grove::gateway {

// No writer gives up a request and tries again sooner, and the kernel's times are far finer.
inline constexpr Micros least_retry_gap = 100 * millisecond;

// An HTTP client whose socket is at another host.
struct RemoteClient {
  // The client or that host has stopped waiting, so the client may have tried again already.
  std::stop_token is_gone;
  // Whether AnswerWatch::has_arrived() has held there since that time. It never waits, so ask until it has.
  std::function<bool(Micros since)> has_answer_arrived;
};

}  // namespace grove::gateway
