#include "gateway/mqtt/strays.h"

namespace grove::gateway {

void Strays::restore(std::span<const Bytes> notes) {
  if (notes.empty()) return;
  for (ByteReader in(notes.back()); !in.done();) {
    const std::string sensor = in.text();
    const std::string segment = in.text();
    first_arrivals_[sensor][segment] = in.number<Micros>();
  }
}

void Strays::note(const std::string& sensor, std::string_view segment, Micros arrival) {
  std::map<std::string, Micros>& segments = first_arrivals_[sensor];
  if (segments.size() < max_segments_each && segment.size() <= Batch::max_name_bytes)
    has_changed_ |= segments.emplace(segment, arrival).second;
}

void Strays::note_own(const std::string& sensor, const Batch::Offer& offer) {
  has_changed_ |= first_arrivals_.erase(sensor) > 0;
  last_own_[sensor] = offer;
}

bool Strays::take_repeat(const std::string& sensor, std::string_view segment, const Batch::Offer& offer,
                         Micros arrival) {
  const auto last = last_own_.find(sensor);
  if (last == last_own_.end() || last->second.value.steps != offer.value.steps) return false;
  const auto noted = first_arrivals_.find(sensor);
  if (noted != first_arrivals_.end() && offer.unix_time == last->second.unix_time &&
      offer.unix_time != arrival)
    has_changed_ |= noted->second.erase(std::string(segment)) > 0;
  return true;
}

void Strays::end_holds(Batch& batch) {
  const auto is_over = [&](const auto& entry) {
    const std::optional<Slot> sensor = batch.table().held_sensor(entry.first);
    if (!sensor) return true;
    const auto own = entry.second.find(batch.table().sensors()[*sensor].segment);
    if (own != entry.second.end()) batch.end_hold(*sensor, own->second);
    return own != entry.second.end();
  };
  has_changed_ |= std::erase_if(first_arrivals_, is_over) > 0;
}

Bytes Strays::take_note() {
  has_changed_ = false;
  Bytes note;
  ByteWriter out(note);
  for (const auto& [sensor, segments] : first_arrivals_) {
    for (const auto& [segment, arrival] : segments) {
      out.text(sensor);
      out.text(segment);
      out.number(arrival);
    }
  }
  return note;
}

}  // namespace grove::gateway
