#include "model/campus/site_scope.h"

namespace grove {
namespace {

bool has_replaced(const Campus* campus, SegmentId id, SiteScope::Key key) {
  return campus != nullptr && id < campus->segments.size() &&
         campus->segments[id].key_generation > key.generation;
}

}  // namespace

std::optional<SegmentIds> SiteScope::segments(const Slicer& slicer, const Campus* installed) const {
  const Campus& campus = slicer.campus();
  SegmentIds ids;
  bool has_working_key = false;
  bool has_replaced_key = false;
  for (const auto& [id, key] : keys) {
    const bool is_replaced = has_replaced(&campus, id, key) || has_replaced(installed, id, key);
    has_replaced_key |= is_replaced && !key.is_former;
    if (id >= campus.segments.size()) continue;  // A restore has taken it back.
    if (!key.is_former || !is_replaced) ids.insert(id);
    // The key of a removed segment cannot be replaced, so it must keep nothing else in force.
    has_working_key |= !is_replaced && !key.is_former && !campus.segments[id].relays.empty();
  }
  if (has_working_key) ids.merge(slicer.segments_at(host));
  return has_working_key || !has_replaced_key ? std::optional(std::move(ids)) : std::nullopt;
}

}  // namespace grove
