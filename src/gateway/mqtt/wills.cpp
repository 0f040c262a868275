#include "gateway/mqtt/wills.h"

#include "clients/devices/mqtt/topics.h"
#include "gateway/admission/input_notes.h"

namespace grove::gateway {

void Wills::restore(std::span<const Bytes> notes, const Campus& campus) {
  for (const auto& [sensor, topic] : read_sources(notes, campus)) set_source(sensor, topic);
}

std::string_view Wills::source_of(const std::string& sensor) const {
  const auto known = topics_.find(sensor);
  return known == topics_.end() ? std::string_view() : known->second;
}

void Wills::end_all_holds(Batch& batch) const {
  const std::size_t earlier_ends = batch.hold_ends.size();
  for (const auto& [topic, name] : by_topic_) {
    if (const std::optional<Slot> sensor = batch.table().held_sensor(name))
      batch.end_hold(*sensor, batch.arrival());
  }
  for (Batch::HoldEnd& end : std::span(batch.hold_ends).subspan(earlier_ends)) end.is_for_lost_session = true;
}

Wills::Kind Wills::take(std::string_view topic, std::string_view payload, Batch& batch) const {
  Kind kind = Kind::none;
  for (const Mapping::Will& will : batch.mappings().wills()) {
    if (!mqtt::matches(mqtt::without_share(will.topic), topic)) continue;
    if (will.is_death(payload)) {
      end_holds_under(will.silenced_by(topic), batch);
      kind = Kind::death;
    } else if (kind == Kind::none) {
      kind = Kind::other_word;
    }
  }
  return kind;
}

void Wills::end_holds_under(const std::string& filter, Batch& batch) const {
  std::string stem = filter.substr(0, filter.find_first_of("+#"));
  if (stem.ends_with('/')) stem.pop_back();  // a/# also matches a.
  for (auto next = by_topic_.lower_bound({stem, {}});
       next != by_topic_.end() && next->first.starts_with(stem); ++next) {
    const std::optional<Slot> sensor = batch.table().held_sensor(next->second);
    if (sensor && mqtt::matches(filter, next->first)) batch.end_hold(*sensor, batch.arrival());
  }
}

void Wills::note_source(std::string_view topic, const Batch& batch, std::size_t first_offer) {
  for (const Batch::Offer& offer : std::span(batch.offers).subspan(first_offer)) {
    if (!batch.table().is_held(offer.sensor)) continue;
    const GatewaySensor& sensor = batch.table().sensors()[offer.sensor];
    if (set_source(sensor.name, topic)) write_source(changes_, sensor.name, topic);
  }
}

// False if nothing changes.
bool Wills::set_source(const std::string& sensor, std::string_view topic) {
  std::string& known = topics_[sensor];
  if (known == topic) return false;
  by_topic_.erase({known, sensor});
  known = topic;
  by_topic_.emplace(known, sensor);
  ++noted_count_;
  return true;
}

Wills::Note Wills::take_note() {
  const bool replaces = noted_count_ > 2 * topics_.size();
  if (replaces) {
    changes_.clear();
    for (const auto& [topic, sensor] : by_topic_) write_source(changes_, sensor, topic);
    noted_count_ = topics_.size();
  }
  return {replaces, std::exchange(changes_, {})};
}

}  // namespace grove::gateway
