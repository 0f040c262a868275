#pragma once

#include "base/backoff.h"

namespace grove::gateway {

// A pause after a request to the collector's API has timed out. The replica still does the work of one that
// was given up, so hosts that asked again at once would keep it too slow to answer any of them.
class ApiRest {
 public:
  // A quick failure, such as a refusal during an election, shows no overload.
  void on_failure(Micros began, Micros now) {
    if (now - began >= slow) backoff_.on_failure(now);
  }
  bool lasts(Micros now) const { return now < backoff_.until(); }

 private:
  static constexpr Micros slow = 2 * second;
  static constexpr Micros longest = 30 * second;

  Backoff backoff_{second, longest, longest};
};

}  // namespace grove::gateway
