#include "admin/provision/past_edits.h"

#include <set>

#include "base/bytes.h"
#include "io/deploy/files.h"
#include "model/campus/restored_ids.h"

namespace grove::admin {
namespace {

constexpr std::uint32_t kept_edits = 100;

std::filesystem::path file_of(const Deployment& deployment, std::uint32_t version) {
  return deployment.dir() / "edits" / std::to_string(version);
}

std::optional<PastEdit> read_edit(const std::filesystem::path& file) try {
  if (!std::filesystem::exists(file)) return std::nullopt;
  const std::string text = read_text_file(file);
  ByteReader in(as_bytes(text));
  const Round round = in.number(no_round);
  return PastEdit{decode_numbered(as_text(in.rest())), round};
} catch (const MalformedInput&) {
  return std::nullopt;
}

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

}  // namespace

void note_edit(const Deployment& deployment, const Campus& campus, Round first_round) {
  Bytes head;
  ByteWriter(head).number(first_round);
  replace_file(file_of(deployment, campus.version), std::string(as_text(head)) + encode_numbered(campus),
               Sync::yes);
  if (campus.version > kept_edits) std::filesystem::remove(file_of(deployment, campus.version - kept_edits));
}

bool has_noted_edit(const Deployment& deployment, std::uint32_t version) {
  return std::filesystem::exists(file_of(deployment, version));
}

std::vector<PastEdit> edits_since(const Deployment& deployment, const Campus& current, const Campus& known) {
  std::vector<PastEdit> edits;
  for (std::uint32_t version = current.version + 1; version <= known.version; ++version) {
    std::optional<PastEdit> edit = read_edit(file_of(deployment, version));
    const Campus& before = edits.empty() ? current : edits.back().campus;
    if (!edit || edit->campus.version != version || !keeps_ids(before, edit->campus) ||
        !keeps_ids(edit->campus, known))
      continue;
    if (version == known.version) edit->campus = known;
    join_versions(edit->campus, before);
    edits.push_back(std::move(*edit));
  }
  return edits;
}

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

}  // namespace grove::admin
