#include "clients/gateway/modbus/modbus_input.h"

#include <spdlog/spdlog.h>

namespace grove::gateway {
namespace {

constexpr std::chrono::milliseconds room_poll{100};
// Polling pauses at this many, while the disk is stalled.
constexpr std::size_t max_waiting_results = 100'000;
// A smaller difference between the two clocks is taken for noise, which must not move a value's round.
constexpr Micros least_clock_step = 100 * millisecond;

}  // namespace

ModbusInput::ModbusInput(InputContext context) : context_(std::move(context)) {
  const auto start = [this](auto work) {
    return std::jthread([this, work](const std::stop_token& stop) {
      try {
        work(stop);
      } catch (...) {
        context_.fail(std::current_exception());
      }
    });
  };
  polling_thread_ = start([this](const std::stop_token&) { loop_.run(); });
  storing_thread_ = start([this](const std::stop_token& stop) { store_results(stop); });
}

ModbusInput::~ModbusInput() { loop_.stop(); }

void ModbusInput::follow(const Campus& campus, std::span<const SensorId> sensors) {
  SensorsByHost wanted;
  for (const SensorId id : sensors) {
    const Sensor& sensor = campus.sensors[id];
    try {
      auto point = modbus_point_of(campus.tag_sets[sensor.own_tags], campus.segments[sensor.segment].tags);
      if (!point) continue;
      modbus::adopt_error_codes(campus.metric_of(id).error_codes, *point);
      wanted[{point->host, point->port}].push_back({sensor.name, *point});
    } catch (const UserError& error) {
      // 0.2.0 took these tags for any others, and stored them unchecked.
      spdlog::warn("{} is not polled: {}", sensor.name, error.what());
    }
  }
  spdlog::log(wanted.empty() ? spdlog::level::warn : spdlog::level::info,
              "polling {} Modbus hosts, for the sensors that have a modbus_register", wanted.size());
  loop_.post([this, wanted = std::move(wanted), round = campus.round_period] { set_hosts(wanted, round); });
}

void ModbusInput::set_hosts(const SensorsByHost& wanted, Micros round) {
  suspect_sensors_.clear();
  std::erase_if(hosts_, [&](const auto& host) { return !wanted.contains(host.first); });
  modbus::Listener& listener = *this;
  for (const auto& [address, sensors] : wanted) {
    const Endpoint endpoint{address.first, address.second};
    ModbusHost& host =
        hosts_.try_emplace(address, loop_, endpoint, round, listener, dead_devices_).first->second;
    host.set_sensors(sensors);
    host.set_paused(is_paused_);
  }
}

void ModbusInput::follow_room() {
  std::unique_lock lock(mutex_);
  const bool is_paused = !has_room_ || results_.size() >= max_waiting_results;
  lock.unlock();
  if (is_paused == is_paused_) return;
  is_paused_ = is_paused;
  for (auto& [address, host] : hosts_) host.set_paused(is_paused);
}

void ModbusInput::on_value(const modbus::PolledSensor& sensor, const modbus::Value& value, Micros time) {
  if (value.refusal == Verdict::not_a_number && suspect_sensors_.insert(sensor.name).second)
    spdlog::warn("{} is refused: {}", sensor.name, value.text);
  put({sensor.name, unix_time_of(time), value, sensor.point.scale, sensor.point.scaled_unit});
}

void ModbusInput::on_death(std::span<const modbus::PolledSensor> sensors, const std::string& cause,
                           Micros since) {
  spdlog::warn("{} is dead, still trying: {}", modbus::name_of_device(sensors.front().point), cause);
  for (const modbus::PolledSensor& sensor : sensors) put({sensor.name, unix_time_of(since)});
}

void ModbusInput::on_return(const ModbusPoint& device) {
  spdlog::info("{} answers again", modbus::name_of_device(device));
}

Micros ModbusInput::unix_time_of(Micros time) {
  const Micros offset = unix_now() - EventLoop::now();
  if (std::abs(offset - unix_offset_) >= least_clock_step) unix_offset_ = offset;
  return time + unix_offset_;
}

void ModbusInput::put(Result result) {
  const std::scoped_lock lock(mutex_);
  results_.push_back(std::move(result));
  // Both wait for the end of the loop's turn: a poller is at work, and more results may come with this one.
  if (results_.size() == 1) loop_.post([this] { results_came_.notify_one(); });
  if (results_.size() == max_waiting_results) loop_.post([this] { follow_room(); });
}

// A standby has no room, and so leaves the devices to the gateway that holds the lease.
void ModbusInput::store_results(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const bool has_room = context_.intake.has_room();
    if (has_room_.exchange(has_room) != has_room) loop_.post([this] { follow_room(); });
    std::unique_lock lock(mutex_);
    if (!results_came_.wait_for(lock, stop, room_poll, [&] { return has_room && !results_.empty(); }))
      continue;
    const std::vector<Result> results = std::exchange(results_, {});
    lock.unlock();
    if (results.size() >= max_waiting_results) loop_.post([this] { follow_room(); });
    store(results, stop);
  }
}

void ModbusInput::store(const std::vector<Result>& results, const std::stop_token& stop) {
  const std::shared_ptr<const SensorTable> table = context_.table();
  Batch batch(*table, unix_now());
  for (const auto& [name, time, value, scale, scaled_unit] : results) {
    const SensorTable::Name* const sensor = table->find_name(name);
    if (sensor == nullptr) continue;  // An edit has just removed it.
    if (!value) {
      batch.end_hold(sensor->sensor, time);
    } else if (value->refusal) {
      batch.add_refused(sensor->sensor, {*value->refusal, value->text}, time);
    } else {
      batch.add_measured(*sensor, {value->text, scaled_unit, '.', scale}, time);
    }
  }
  context_.intake.take(batch, batch.arrival(), {}, {}, stop);
}

}  // namespace grove::gateway
