#include "model/campus/edit_sequence.h"

#include <set>
#include <utility>

#include "model/campus/restored_ids.h"

namespace grove {
namespace {

// Edits without a record may have added a segment and removed it, which `next` has again.
void keep_ways_of_new_ids(Campus& version, const Campus& before, const Campus& next) {
  for (SensorId id = before.sensors.size(); id < version.sensors.size(); ++id) {
    const SegmentId segment = version.sensors[id].segment;
    if (!version.segments[segment].relays.empty()) continue;
    for (const NodeId relay : next.segments[segment].relays) {
      if (relay >= version.nodes.size()) continue;
      version.segments[segment].relays.push_back(relay);
      version.nodes[relay].retired = false;
    }
  }
}

// Gives it the keys and the retentions of `next`, and keeps the segments, relays and links of the version
// before. So on the way to `next` it revives, deletes and cuts off nothing.
void make_harmless(Campus& version, const Campus& before, const Campus& next) {
  before.nodes.for_each([&](NodeId id, const Node& node) { version.nodes[id].retired &= node.retired; });
  before.segments.for_each([&](SegmentId id, const Segment& segment) {
    if (version.segments[id].relays.empty()) version.segments[id].relays = segment.relays;
  });
  keep_ways_of_new_ids(version, before, next);
  std::set<std::pair<NodeId, NodeId>> linked;
  for (const Link& link : version.links) linked.insert(std::minmax(link.a, link.b));
  for (const Link& link : before.links) {
    if (!linked.contains(std::minmax(link.a, link.b))) version.links.push_back(link);
  }
  version.addresses.insert(before.addresses.begin(), before.addresses.end());
  for (NodeId id = 0; id < version.nodes.size(); ++id)
    version.nodes[id].key_generation = next.nodes[id].key_generation;
  for (SegmentId id = 0; id < version.segments.size(); ++id)
    version.segments[id].key_generation = next.segments[id].key_generation;
  version.replica_key_generations = next.replica_key_generations;
  version.retention = next.retention;
  version.minute_retention = next.minute_retention;
  version.hour_retention = next.hour_retention;
}

}  // namespace

EditSequence::EditSequence(const Campus& current, const Campus& known, const ReadRecord& read_record)
    : current_(current),
      known_(known),
      is_in_step_(encode_numbered(known) == encode_numbered(current)),
      lost_ids_(was_taken_back() ? known.sensors.size() : 0) {
  for (std::uint32_t version = current.version + 1; version <= known.version; ++version) {
    std::optional<PastEdit> edit = read_record(version);
    const Campus& before = last_brought_back();
    if (!edit || edit->campus.version != version || !keeps_ids(before, edit->campus) ||
        !keeps_ids(edit->campus, known))
      continue;
    if (version == known.version) edit->campus = known;
    join_versions(edit->campus, before);
    undone_.push_back(std::move(*edit));
  }
}

Campus EditSequence::edit_to(const Campus& as_written) const {
  Campus next = apply_edit_knowing(last_brought_back(), known_, as_written);
  keep_keys_shut_out(next, known_);
  return next;
}

void EditSequence::set_version(Campus& next) const {
  if (was_taken_back()) next.version = known_.version + 1;
}

void EditSequence::bring_back(const Campus& next, const Commit& commit) {
  const Campus* last = &current_;
  for (auto& [version, first_round] : undone_) {
    // The collector takes one version at a time. Those without a record change nothing.
    for (std::uint32_t number = last->version + 1; number < version.version; ++number) {
      Campus step = *last;
      step.version = number;
      make_harmless(step, *last, next);
      commit({.campus = step, .lost_ids = lost_ids_, .lost_round = 0, .needs_record = false});
    }
    make_harmless(version, *std::exchange(last, &version), next);
    commit({version, lost_ids_, first_round});
  }
  if (undone_.empty() || last->version + 1 < next.version) return;
  // What the file changes beyond those is an edit of now. But only a restore's edit may remove the segment of
  // a gateway that has yet to deliver.
  for (SegmentId id = 0; id < last->segments.size(); ++id) {
    if (!last->segments[id].relays.empty() && next.segments[id].relays.empty()) return;
  }
  lost_ids_ = 0;
}

void EditSequence::go_on_to(const Campus& next, const Commit& commit) const {
  const std::uint32_t last = last_brought_back().version;
  for (std::uint32_t version = last + 1; version < next.version; ++version) {
    Campus step = next;
    step.version = version;
    commit(step_to(step));
  }
  if (next.version > last) commit(step_to(next));
}

}  // namespace grove
