#pragma once

#include <deque>

#include "protocol/mesh/mesh.h"

namespace grove {

// Supplements that have left their sources with a frame of rows, and wait at this node until those rows go
// on. So they share the rows' packets and their entry of the log, and their answers share the ack's packets.
class Riders {
 public:
  // The request must have a ride.
  void add(SupplementRequest request, Micros now) {
    weight_ += weight_of(request);
    waiting_.push_back({std::move(request), now + rider_patience});
  }
  void clear() { *this = {}; }

  // Passes to `go_on` those for which `have_rows_gone(request)` holds, and those that have waited too long or
  // are too many. Returns when the next will have waited too long.
  template <class HaveRowsGone, class GoOn>
  Micros release(HaveRowsGone have_rows_gone, GoOn go_on, Micros now) {
    std::erase_if(waiting_, [&](Rider& rider) {
      if (now < rider.due && weight_ <= max_weight && !have_rows_gone(rider.request)) return false;
      weight_ -= weight_of(rider.request);
      go_on(rider.request);
      return true;
    });
    return waiting_.empty() ? never : waiting_.front().due;
  }

 private:
  struct Rider {
    SupplementRequest request;
    Micros due = 0;
  };

  // One unit of weight takes about 200 bytes.
  static constexpr std::size_t max_weight = 1 << 16;
  static std::size_t weight_of(const SupplementRequest& request) {
    return 1 + request.supplement.reading_count() + request.supplement.repeats.size();
  }

  std::deque<Rider> waiting_;
  std::size_t weight_ = 0;
};

// Where a reply goes from this node, which it takes off the reply's way. Null if that link is not live.
inline Channel* next_channel_of(SupplementReply& reply, Mesh& mesh) {
  if (reply.way.empty()) return mesh.channel_down_to(reply.ticket.relay);
  const LinkId link = reply.way.back();
  reply.way.pop_back();
  return link < mesh.link_count() ? mesh.channel(link) : nullptr;
}

}  // namespace grove
