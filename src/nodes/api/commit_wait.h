#pragma once

#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "nodes/api/routes.h"

// For the routes that put a change into the log. Both throw a 503.
namespace grove::routes {

inline constexpr std::chrono::seconds commit_timeout{10};
inline constexpr std::chrono::milliseconds commit_poll{10};

inline void require_leading(bool proposed) {
  if (!proposed) throw HttpError(503, "this replica is not the leader");
}

template <class Condition>
void wait_for_commit(const Request& request, Condition committed,
                     std::string_view advice = "it is safe to send it again") {
  const auto deadline = std::chrono::steady_clock::now() + commit_timeout;
  while (!committed()) {
    if (std::chrono::steady_clock::now() > deadline || request.cancellation.stop_requested()) {
      throw HttpError(503, fmt::format("the change has not been committed yet; {}", advice));
    }
    std::this_thread::sleep_for(commit_poll);
  }
}

}  // namespace grove::routes
