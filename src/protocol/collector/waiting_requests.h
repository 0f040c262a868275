#pragma once

#include <deque>
#include <optional>

#include "protocol/ledger/ledger.h"
#include "protocol/wire/messages.h"

namespace grove {

// Sources' requests on their way into the log. One that names a gap ahead waits for the readings before it.
class WaitingRequests {
 public:
  // Throws MalformedInput if there are too many.
  void add(Request request) {
    require_format(ready_.size() + before_gaps_.size() < max_sensor_ids,
                   "more requests than there can be sources");
    (request.gap.empty() ? ready_ : before_gaps_).push_back(std::move(request));
  }

  // Call it whenever `ahead` has moved. A request keeps its gap only if its source has reached that.
  void review(const Ledger& ahead) {
    for (std::size_t left = before_gaps_.size(); left > 0; --left) {
      Request request = std::move(before_gaps_.front());
      before_gaps_.pop_front();
      const auto lease = ahead.leases().active().find(request.attach.token);
      const bool is_active = lease != ahead.leases().active().end();
      if (!is_active) request.gap = {};
      const bool waits = is_active && ahead.frontier(lease->second.first_starter) < request.gap.first;
      (waits ? before_gaps_ : ready_).push_back(std::move(request));
    }
  }

  std::optional<Request> take() {
    if (ready_.empty()) return std::nullopt;
    Request request = std::move(ready_.front());
    ready_.pop_front();
    return request;
  }

 private:
  std::deque<Request> ready_;
  std::deque<Request> before_gaps_;
};

}  // namespace grove
