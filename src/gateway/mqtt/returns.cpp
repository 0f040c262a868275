#include "gateway/mqtt/returns.h"

#include <utility>

namespace grove::gateway {
namespace {

constexpr std::size_t max_wills_each = 8;

}  // namespace

Returns::Kind Returns::take(const std::string& sensor, Reading reading) {
  const auto [entry, is_new] = sensors_.try_emplace(sensor);
  Sensor& known = entry->second;
  if (is_new || (reading != known.last && reading.unix_time >= known.last.unix_time)) {
    clear_wills(sensor, known);
    known = {.last = reading, .can_return = !is_new || reading.unix_time >= begun_at_};
  }
  // With a clock that went back, it may have taken that one's place.
  if (reading != known.last) known.can_return = false;
  if (reading != known.last || !known.has_died) return Kind::other;
  if (!known.can_return || !known.wills.empty()) return Kind::doubtful;
  known.has_died = false;
  return Kind::returned;
}

void Returns::note_death(const std::string& sensor, std::string_view topic) {
  const auto known = sensors_.find(sensor);
  if (known == sensors_.end()) return;
  known->second.has_died = true;
  known->second.wills.emplace(topic);
  by_will_.emplace(topic, sensor);
  if (known->second.wills.size() > max_wills_each) forget(sensor);
}

void Returns::note_online(std::string_view topic) {
  auto next = by_will_.lower_bound({std::string(topic), {}});
  for (; next != by_will_.end() && next->first == topic; next = by_will_.erase(next))
    sensors_.at(next->second).wills.erase(next->first);
}

void Returns::forget(const std::string& sensor) {
  const auto known = sensors_.find(sensor);
  if (known == sensors_.end()) return;
  clear_wills(sensor, known->second);
  known->second.can_return = false;
}

void Returns::clear_wills(const std::string& name, Sensor& sensor) {
  for (const std::string& topic : std::exchange(sensor.wills, {})) by_will_.erase({topic, name});
}

}  // namespace grove::gateway
