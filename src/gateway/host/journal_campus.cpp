#include "gateway/host/journal_campus.h"

#include <fmt/format.h>

#include "model/campus/restored_ids.h"
#include "model/campus/slice.h"

namespace grove::gateway {
namespace {

std::shared_ptr<const Campus> completed(const Campus& campus, SegmentIds segments, const Campus& other) {
  segments.merge(own_segments(campus));
  return std::make_shared<const Campus>(Slicer(campus).slice(segments, Slicer(other)));
}

[[noreturn]] void refuse(const Campus& next, std::string_view sensor) {
  throw UserError(fmt::format(
      "version {} numbers the sensor '{}' differently, since an old directory was applied after a restore. "
      "Restore again and apply from the newest one. Or give up this spool: `grove retire` its segments, "
      "and start with an empty one and the newest bundle",
      next.version, sensor));
}

// An id is never dropped or brought back, so such a campus cannot be the backup's.
bool adds_or_retires_ids(const Campus& next, const Campus& own) {
  bool retires = false;
  own.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    retires |= !sensor.retired() && next.sensors.stores(id) && next.sensors[id].retired();
  });
  // A segment that a gateway has taken on may have come from an old directory.
  return retires || !keeps_ids(next, own) || next.sensors.stored().size() > own.sensors.stored().size();
}

}  // namespace

bool follows_restore(const Campus& next, const Campus& own) {
  return keeps_ids(own, next) && encode_numbered(next) != encode_numbered(own);
}

// The backup's own campus would bring back scales that have been corrected since. One's own of the same
// version may be pieced together from the slices of several hosts.
bool supersedes(const Campus& next, const Campus& own) {
  return next.version > own.version ||
         (follows_restore(next, own) && (next.version == own.version || adds_or_retires_ids(next, own)));
}

std::shared_ptr<const Campus> with_segments_of(const Campus& campus, const Campus& other) {
  return completed(campus, keeps_ids(other, campus) ? own_segments(other) : SegmentIds(), other);
}

std::shared_ptr<const Campus> campus_for(const Spool& spool, std::shared_ptr<const Campus> next) {
  const Campus& own = *spool.campus();
  SegmentIds missing;
  for (const auto& [segment, account] : spool.accounts()) {
    if (segment >= next->segments.size() || next->segments[segment].is_foreign()) missing.insert(segment);
  }
  if (!missing.empty() && keeps_ids(own, *next)) next = completed(*next, missing, own);
  spool.for_each_lease([&](const SpooledLease& lease) {
    for (const SensorId sensor : lease.sensors()) {
      if (sensor >= next->sensors.size() && keeps_ids(*next, own)) {
        throw CampusLacksSensor(
            fmt::format("version {} lacks an edit of the sensor '{}', which a restore has undone. Unless "
                        "`grove apply` is "
                        "running, run it from the newest directory",
                        next->version, own.sensors[sensor].name));
      }
      if (!next->sensors.stores(sensor) || !keeps_id(own, *next, sensor))
        refuse(*next, own.sensors[sensor].name);
    }
  });
  return encode_numbered(*next) == encode_numbered(own) ? spool.campus() : next;
}

void refuse_foreign_spool(const Spool& spool, const Campus& campus) {
  const std::shared_ptr<const Campus>& own = spool.campus();
  if (!own || keeps_ids(*own, campus) || keeps_ids(campus, *own)) return;
  std::set<std::string_view> names;
  own->sensors.for_each([&](SensorId, const Sensor& sensor) { names.insert(sensor.name); });
  bool shares_name = false;
  campus.sensors.for_each(
      [&](SensorId, const Sensor& sensor) { shares_name |= names.contains(sensor.name); });
  if (!shares_name)
    throw UserError(
        "the spool was filled for another deployment: move it away, or choose another with --spool");
}

}  // namespace grove::gateway
