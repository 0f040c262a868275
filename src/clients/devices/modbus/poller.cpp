#include "clients/devices/modbus/poller.h"

#include <algorithm>

namespace grove::modbus {
namespace {

using Errand = Device::Errand;

// Between two retries that get no answer, polls have the line for this many times as long.
constexpr int polls_to_retries = 4;

}  // namespace

void Poller::set_sensors(const std::vector<PolledSensor>& sensors, Micros now) {
  std::map<std::uint8_t, std::vector<PolledSensor>> by_unit;
  Micros timeout = 0;
  Micros pause = 0;
  for (PolledSensor sensor : sensors) {
    sensor.point.period = std::max(sensor.point.period, round_);
    timeout = std::max(timeout, sensor.point.timeout.value_or(0));
    pause = std::max(pause, sensor.point.pause);
    by_unit[sensor.point.unit_id].push_back(std::move(sensor));
  }
  line_.set_times(timeout == 0 ? Line::default_timeout : timeout, pause);
  std::erase_if(devices_, [&](const auto& device) {
    const auto wanted = by_unit.find(device.first);
    return wanted == by_unit.end() || wanted->second != device.second.given_sensors();
  });
  for (auto& [unit_id, own] : by_unit) devices_.try_emplace(unit_id, std::move(own), round_, listener_, now);
  on_time(now);
}

void Poller::set_paused(bool is_paused, Micros now) {
  is_paused_ = is_paused;
  on_time(now);
}

void Poller::on_connected(Micros now) {
  line_.on_connected(now);
  on_time(now);
}

void Poller::on_bytes(ByteView bytes, Micros now) {
  line_.on_bytes(bytes, now);
  on_time(now);
}

void Poller::on_closed(const std::string& cause, Micros now) {
  line_.on_closed(cause, now);
  on_time(now);
}

void Poller::on_time(Micros now) {
  line_.on_time(now);
  for (const Outcome& outcome : line_.take_outcomes()) deliver(outcome, now);
  // Many devices take one connection, and the gateway that polls in this one's place needs it.
  if (is_paused_) line_.release();
  const Choice choice = is_paused_ ? Choice{} : choose(now);
  const Micros start = std::max(choice.at, line_.free_at());
  if (start <= now && !line_.is_connected()) {
    line_.connect(now);
  } else if (start <= now) {
    const Request request = choice.device->begin(choice.errand, now);
    if (choice.errand == Errand::retry) retry_ = {request.unit_id, now};
    line_.ask(request, now);
  }
  deadline_ = std::min(line_.deadline(), start <= now ? never : start);
}

void Poller::deliver(const Outcome& outcome, Micros now) {
  if (outcome.kind == Outcome::Kind::unreachable) {
    for (auto& [unit_id, device] : devices_) device.on_outcome(outcome, line_.slowest_answer(), now);
    return;
  }
  const auto device = devices_.find(outcome.unit_id);
  if (retry_ && retry_->unit_id == outcome.unit_id) {
    // It kept the other units waiting for one timeout, and its own unit's other polls until now.
    const bool is_alive = device != devices_.end() && !device->second.is_dead();
    const Micros cost = std::min(now - retry_->sent, is_alive ? never : line_.patience());
    if (outcome.kind == Outcome::Kind::unanswered) next_retry_ = now + polls_to_retries * cost;
    retry_.reset();
  }
  if (device != devices_.end()) device->second.on_outcome(outcome, line_.slowest_answer(), now);
}

Poller::Choice Poller::first_for(Errand errand) {
  Choice first{.errand = errand};
  for (auto& [unit_id, device] : devices_) {
    const Micros at = line_.awaits(unit_id) ? never : device.wanted_at(errand);
    if (at < first.at) first = {at, &device, errand};
  }
  return first;
}

// Whoever has waited longest goes first. A probe decides on life and death, so it needs a clear line.
Poller::Choice Poller::choose(Micros now) {
  const Choice poll = first_for(Errand::poll);
  if (!line_.is_clear()) return poll;
  const Choice needed = std::ranges::min(poll, first_for(Errand::check), {}, &Choice::at);
  Choice retry = retry_ ? Choice{} : first_for(Errand::retry);
  const bool delays_nobody = needed.at - 2 * line_.patience() >= std::max(now, retry.at);
  if (!delays_nobody) retry.at = std::max(retry.at, next_retry_);
  return std::ranges::min(needed, retry, {}, &Choice::at);
}

Micros Poller::unsure_from() const {
  Micros first = never;
  for (const auto& [key, device] : devices_) first = std::min(first, device.unsure_from());
  return first;
}

std::size_t Poller::dead_devices() const {
  return std::ranges::count_if(devices_, [](const auto& device) { return device.second.is_dead(); });
}

}  // namespace grove::modbus
