#include "clients/gateway/modbus/modbus_input.h"

#include <spdlog/spdlog.h>

#include <map>

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds room_poll{100};
// Polling pauses at this many, while the disk is stalled.
constexpr std::size_t max_waiting_results = 100'000;

using Address = std::pair<std::string, std::uint16_t>;

Address address_of(const ModbusPoint& point) { return {point.host, point.port}; }

std::map<Address, std::vector<modbus::PolledSensor>> by_host(const Campus& campus,
                                                             std::span<const SensorId> sensors) {
  std::map<Address, std::vector<modbus::PolledSensor>> hosts;
  for (const SensorId id : sensors) {
    const Sensor& sensor = campus.sensors[id];
    try {
      auto point = modbus_point_of(campus.tag_sets[sensor.own_tags], campus.segments[sensor.segment].tags);
      if (!point) continue;
      point->period = std::max(point->period, campus.round_period);
      hosts[address_of(*point)].push_back({sensor.name, *point});
    } catch (const UserError& error) {
      // 0.2.0 took these tags for any others, and stored them unchecked.
      spdlog::warn("{} is not polled: {}", sensor.name, error.what());
    }
  }
  return hosts;
}

}  // namespace

ModbusInput::ModbusInput(InputContext context) : context_(std::move(context)) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      store_results(stop);
    } catch (...) {
      context_.fail(std::current_exception());
    }
  });
}

// All at once, so that their timeouts do not add up.
ModbusInput::~ModbusInput() {
  for (ModbusHost& host : hosts_) host.request_stop();
}

void ModbusInput::follow(const Campus& campus, std::span<const SensorId> sensors) {
  auto wanted = by_host(campus, sensors);
  spdlog::log(wanted.empty() ? spdlog::level::warn : spdlog::level::info,
              "polling {} Modbus hosts, for the sensors that have a modbus_register", wanted.size());
  stopping_.remove_if(std::mem_fn(&ModbusHost::has_stopped));
  const std::scoped_lock lock(mutex_);
  for (auto host = hosts_.begin(); host != hosts_.end();) {
    const auto same = wanted.find(address_of(host->sensors().front().point));
    if (same != wanted.end() && same->second == host->sensors()) {
      wanted.erase(same);
      ++host;
    } else {
      host->request_stop();
      stopping_.splice(stopping_.end(), hosts_, host++);
    }
  }
  for (auto& [address, polled] : wanted) start_host(std::move(polled));
}

void ModbusInput::start_host(std::vector<modbus::PolledSensor> sensors) {
  const auto on_results = [this](std::vector<PollResult> results) {
    const std::scoped_lock lock(mutex_);
    std::ranges::move(results, std::back_inserter(results_));
    if (results_.size() >= max_waiting_results) has_room_ = false;
    results_came_.notify_one();
  };
  const auto on_failure = [this](const std::exception_ptr& error) {
    const std::scoped_lock lock(mutex_);
    failure_ = error;
  };
  hosts_.emplace_back(std::move(sensors),
                      ModbusHost::Listener{[this] { return has_room_.load(); }, on_results, on_failure});
}

std::size_t ModbusInput::dead_devices() const {
  const std::scoped_lock lock(mutex_);
  std::size_t count = 0;
  for (const ModbusHost& host : hosts_) count += host.dead_devices();
  return count;
}

// A standby has no room, and so leaves the devices to the gateway that holds the lease.
void ModbusInput::store_results(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const bool has_room = context_.intake.has_room();
    has_room_ = has_room;
    std::unique_lock lock(mutex_);
    if (failure_) std::rethrow_exception(failure_);
    if (!results_came_.wait_for(lock, stop, room_poll, [&] { return has_room && !results_.empty(); }))
      continue;
    const std::vector<PollResult> results = std::exchange(results_, {});
    lock.unlock();
    store(results);
  }
}

void ModbusInput::store(const std::vector<PollResult>& results) {
  const std::shared_ptr<const SensorTable> table = context_.table();
  Batch batch(*table, unix_now());
  for (const auto& [kind, polled, text, time] : results) {
    const SensorTable::Name* const sensor = table->find_name(polled.name);
    if (sensor == nullptr) continue;  // An edit has just removed it.
    if (kind == PollResult::Kind::value) {
      batch.add_measured(*sensor, {text, polled.point.scaled_unit, '.', polled.point.scale}, time);
    } else if (kind == PollResult::Kind::refused) {
      batch.add_refused(sensor->sensor, {Verdict::bad_quality, text}, time);
    } else {
      batch.end_hold(sensor->sensor, time);
    }
  }
  context_.intake.take(batch, batch.arrival());
}

}  // namespace grove::gateway
