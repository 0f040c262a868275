#include "clients/client/new_ids.h"

#include "clients/client/client_state.h"

namespace grove {

NewIds::NewIds(Client& client, const Campus& first)
    : client_(client), first_(first), watch_(client.state_->watch) {}

void NewIds::refresh() {
  Client::State& state = *client_.state_;
  std::optional<Campus> edited = watch_.edited();
  if (!edited || !keeps_ids_of(*edited, state.campus)) return;
  ids_ = successors_in(*edited, first_);
  std::map<SegmentId, bool> is_in_reach;
  for (SensorId sensor = 0; sensor < ids_.size(); ++sensor) {
    const SegmentId segment = edited->sensors[ids_[sensor]].segment;
    if (segment == first_.sensors[sensor].segment) continue;
    const auto [known, is_new] = is_in_reach.try_emplace(segment);
    if (is_new) {
      known->second =
          segment < first_.segments.size() &&
          exists(state.deployment.settings_file({Peer::Role::source, edited->segments[segment].name}));
    }
    if (!known->second) ids_[sensor] = sensor;
  }
  state.take_campus(std::move(*edited));
}

bool NewIds::is_retired(SensorId id) const { return client_.state_->campus.sensors[id].retired(); }

SegmentId NewIds::segment_of(SensorId sensor) const {
  return client_.state_->campus.sensors[present_id(sensor)].segment;
}

std::unique_ptr<Feed> NewIds::open(std::span<const SensorId> ids, FeedOptions options) {
  return std::unique_ptr<Feed>(new Feed(client_, ids, std::move(options)));
}

}  // namespace grove
