#include "clients/gateway/mqtt/wills.h"

#include <limits>

#include "clients/devices/mqtt/topics.h"

namespace grove::gateway {
namespace {

// Stands before a sensor's name, where 0.3.0 and 0.4.0 wrote its id. No id is as large.
constexpr std::uint64_t name_follows = std::uint64_t{std::numeric_limits<SensorId>::max()} + 1;

void write_source(Bytes& note, std::string_view sensor, std::string_view topic) {
  ByteWriter out(note);
  out.number(name_follows);
  out.text(sensor);
  out.text(topic);
}

}  // namespace

void Wills::restore(std::span<const Bytes> notes, const Campus& campus) {
  for (const Bytes& note : notes) {
    for (ByteReader in(note); !in.done();) {
      const std::uint64_t id = in.number(name_follows);
      std::string sensor = id == name_follows ? in.text() : "";
      const std::string topic = in.text();
      if (id < campus.sensors.size()) sensor = campus.sensors[id].name;
      if (!sensor.empty()) set_source(sensor, topic);
    }
  }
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
  if (batch.mappings().wills().empty()) return;
  for (const Batch::Offer& offer : std::span(batch.offers).subspan(first_offer)) {
    const GatewaySensor& sensor = batch.table().sensors()[offer.sensor];
    if (sensor.hold > 0 && set_source(sensor.name, topic)) write_source(changes_, sensor.name, topic);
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
