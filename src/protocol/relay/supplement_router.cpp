#include "protocol/relay/supplement_router.h"

namespace grove {

void SupplementRouter::pass_up(SupplementRequest request, Micros now) {
  request.ride ? riders_.add(std::move(request), now) : mesh_.send_up(request, now);
}

void SupplementRouter::pass_up_from(const MeshLink& child, SupplementRequest request, Micros now) {
  request.note_link(child.id);
  pass_up(std::move(request), now);
}

void SupplementRouter::pass_down_from(const MeshLink& parent, SupplementReply reply) {
  Channel* const down = next_channel_of(reply, mesh_);
  if (down != nullptr && down != &*parent.channel) down->send(reply);
}

Micros SupplementRouter::poll(const Forwarder& forwarder, Micros now) {
  const auto last_round = [](const SupplementRequest& rider) { return rider.ride->rows_end - 1; };
  const auto go_on = [&](const SupplementRequest& rider) {
    const std::optional<LinkId> link = forwarder.link_up_for(last_round(rider));
    link ? mesh_.channel(*link)->send(rider) : mesh_.send_up(rider, now);
  };
  return riders_.release([&](const SupplementRequest& rider) { return !forwarder.holds(last_round(rider)); },
                         go_on, now);
}

}  // namespace grove
