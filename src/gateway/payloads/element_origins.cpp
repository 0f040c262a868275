#include "gateway/payloads/element_origins.h"

#include <algorithm>

#include "gateway/payloads/text.h"

namespace grove::gateway {

void ElementOrigins::note(const Message& element, const Batch& batch, std::size_t first_offer,
                          std::size_t first_end) {
  const auto field = std::ranges::find_if(element.fields, [](const Message::Field& each) {
    return each.object == 0 && !each.text.empty() &&
           is_among({"address", "addr", "device", "deviceid", "device_id", "devicename", "device_name",
                     "tagname", "tag_name", "channel", "nodeid"},
                    each.key);
  });
  const Origin origin =
      field == element.fields.end() ? Origin() : Origin(field->key, field->text.substr(0, max_key_bytes));
  for (const Batch::Offer& offer : std::span(batch.offers).subspan(first_offer)) {
    if (batch.table().is_held(offer.sensor)) of_values_[offer.sensor].insert(origin);
  }
  for (std::size_t end = first_end; end < batch.hold_ends.size() && !origin.first.empty(); ++end)
    of_ends_.emplace_back(end, origin);
}

void ElementOrigins::spare_others_values(Batch& batch) const {
  std::set<const Batch::HoldEnd*> needless;
  for (const auto& [end, origin] : of_ends_) {
    const auto values = of_values_.find(batch.hold_ends[end].sensor);
    // A sensor that comes under several shows that they do not tell its elements from others.
    if (values == of_values_.end() || values->second.size() > 1) continue;
    const Origin& other = *values->second.begin();
    if (other.first == origin.first && other.second != origin.second) needless.insert(&batch.hold_ends[end]);
  }
  if (!needless.empty())
    std::erase_if(batch.hold_ends, [&](const Batch::HoldEnd& end) { return needless.contains(&end); });
}

}  // namespace grove::gateway
