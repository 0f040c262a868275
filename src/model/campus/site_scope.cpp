#include "model/campus/site_scope.h"

namespace grove {

std::optional<SegmentIds> SiteScope::segments(const Slicer& slicer) const {
  const Campus& campus = slicer.campus();
  SegmentIds ids;
  bool has_working_key = false;
  bool has_replaced_key = false;
  for (const auto& [id, key] : keys) {
    if (id >= campus.segments.size()) continue;  // A restore has taken it back.
    // The key of a removed segment cannot be replaced, so it must keep nothing else in force.
    const bool is_in_service = !campus.segments[id].relays.empty();
    const bool is_replaced = is_in_service && campus.segments[id].key_generation > key.generation;
    if (!key.is_former || !is_replaced) ids.insert(id);
    if (!key.is_former && is_in_service) (is_replaced ? has_replaced_key : has_working_key) = true;
  }
  if (has_working_key) ids.merge(slicer.segments_at(host));
  return has_working_key || !has_replaced_key ? std::optional(std::move(ids)) : std::nullopt;
}

}  // namespace grove
