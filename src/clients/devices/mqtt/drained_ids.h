#pragma once

#include <string>
#include <utility>

#include "base/codec.h"
#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// The subscription ids of which a gateway's last host had emptied its queue. A message that still bears one
// has waited at another broker, and that host may have counted a copy of it.
class DrainedIds {
 public:
  void set_host(std::string host) {
    if (host != host_) others_end_ = end_;
    host_ = std::move(host);
  }
  // The queue has nothing with a lower id.
  void drain_below(SubscriptionId id) { end_ = id; }
  // No id from `next_id` on has been given, unless the ids have wrapped around.
  bool is_of_other_queue(const Publish& publish, SubscriptionId next_id) const {
    const auto is_later = [&](SubscriptionId id) { return id >= others_end_ && id < next_id; };
    return others_end_ != 0 && others_end_ <= next_id && !publish.subscription_ids.empty() &&
           std::ranges::none_of(publish.subscription_ids, is_later);
  }

 private:
  std::string host_;
  SubscriptionId end_ = 0;
  SubscriptionId others_end_ = 0;  // What `end_` was when this host took over.

 public:
  GROVE_FIELDS(host_, end_, others_end_)
};

}  // namespace grove::mqtt
