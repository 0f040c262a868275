#include "model/campus/packed_slice.h"

#include <utility>

#include "model/campus/numbering.h"

namespace grove {
namespace {

using Ids = PackedSlice::Ids;

template <class Entry>
Ids pack(IdTable<Entry>& table) {
  Ids ids{.end = table.size()};
  table.for_each([&](std::uint32_t id, const Entry&) { ids.stored.push_back(id); });
  table = IdTable<Entry>(std::vector(table.stored().begin(), table.stored().end()));
  return ids;
}

template <class Entry>
void unpack(IdTable<Entry>& table, const Ids& ids, Entry blank) {
  table = IdTable<Entry>(std::make_shared<const SparseIds>(ids.stored, ids.end), table, std::move(blank));
}

// Replaces each reference from one entry to another by renumbered(the ids of that kind, the reference).
template <class Renumbered>
void renumber(PackedSlice& slice, Renumbered renumbered) {
  Campus& campus = slice.campus;
  for (Sensor& sensor : campus.sensors) {
    sensor.series = renumbered(slice.series, sensor.series);
    sensor.segment = renumbered(slice.segments, sensor.segment);
  }
  for (Segment& segment : campus.segments) {
    for (NodeId& relay : segment.relays) relay = renumbered(slice.nodes, relay);
  }
  for (Link& link : campus.links)
    link = {renumbered(slice.nodes, link.a), renumbered(slice.nodes, link.b), link.mbps};
  for (auto& [id, name] : std::exchange(campus.lasting_names, {}))
    campus.lasting_names[renumbered(slice.sensors, id)] = std::move(name);
  for (auto& [id, formers] : std::exchange(campus.former_calibrations, {}))
    campus.former_calibrations[renumbered(slice.sensors, id)] = std::move(formers);
}

}  // namespace

PackedSlice packed(const Campus& slice) {
  Campus campus = slice;
  PackedSlice result{pack(campus.series), pack(campus.sensors), pack(campus.segments), pack(campus.nodes)};
  result.campus = std::move(campus);
  renumber(result, [](const Ids& ids, std::uint32_t id) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(ids.stored, id) - ids.stored.begin());
  });
  count_sensors_in_service(result.campus);
  return result;
}

Campus unpacked(PackedSlice slice) {
  renumber(slice, [](const Ids& ids, std::uint32_t place) { return ids.stored[place]; });
  Campus campus = std::move(slice.campus);
  unpack(campus.series, slice.series, {});
  unpack(campus.sensors, slice.sensors, Sensor::blank());
  unpack(campus.segments, slice.segments, {});
  unpack(campus.nodes, slice.nodes, Node::blank());
  count_sensors_in_service(campus);
  return campus;
}

}  // namespace grove
