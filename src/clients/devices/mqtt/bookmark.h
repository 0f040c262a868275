#pragma once

#include "clients/devices/mqtt/packets.h"

namespace grove::mqtt {

// How far a client had read its session at Mosquitto, which numbers each message as it queues it.
struct Bookmark {
  PacketId last_id = 0;
  // Its subscriptions' ids. Any later connection gives others, and so does a long one before packet ids wrap.
  SubscriptionId first_origin = 0;
  SubscriptionId end_origin = 0;

  static PacketId id_after(PacketId id) { return static_cast<PacketId>(id % id_count + 1); }

  // Of a connection's first delivery: whether nobody has taken a later message from that session.
  bool is_followed_by(const Publish& first) const {
    if (first.packet_id == 0 || first.subscription_ids.empty()) return false;
    const SubscriptionId origin = first.subscription_ids.front();
    const int ids_behind = (id_count + id_after(last_id) - first.packet_id) % id_count;
    return origin >= first_origin && origin < end_origin && ids_behind <= (first.dup ? receive_maximum : 0);
  }

 private:
  static constexpr int id_count = 65'535;
};

}  // namespace grove::mqtt
