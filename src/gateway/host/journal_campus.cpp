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

}  // namespace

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
      if (!next->sensors.stores(sensor) || !keeps_id(own, *next, sensor))
        refuse(*next, own.sensors[sensor].name);
    }
  });
  return encode_numbered(*next) == encode_numbered(own) ? spool.campus() : next;
}

}  // namespace grove::gateway
