#include "clients/gateway/modbus/modbus_host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <system_error>

#include "clients/gateway/inputs/input_context.h"

namespace grove::gateway {
namespace {

constexpr Micros probe_pause = second;
constexpr Micros room_poll = 100 * millisecond;

// libmodbus waits with select(), which overruns its stack at descriptor 1024, and a campus's gateway has
// more. In a table of their own, this thread and those that it starts stay far below that.
void leave_descriptor_table() {
  // The handler of a signal writes to a descriptor of the other table.
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  if (::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0)
    throw UserError("Modbus needs close_range() of Linux 5.9: " + std::generic_category().message(errno));
}

void sleep(Micros duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, std::chrono::microseconds(duration),
                                         [] { return false; });
}

}  // namespace

// One unit id.
class ModbusHost::Device {
 public:
  Device(ModbusHost& host, ModbusLink& link, const std::vector<modbus::Block>& blocks)
      : host_(host), link_(link) {
    const ModbusPoint& point = blocks.front().first();
    name_ = fmt::format("the Modbus device {}:{} unit {}", point.host, point.port, point.unit_id);
    for (const modbus::Block& block : blocks) polls_.push_back({block});
  }

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Micros now = unix_now();
      // The clock may have been put back.
      for (Poll& poll : polls_) poll.due = std::min(poll.due, now + poll.block.first().period);
      const auto next = std::ranges::min_element(polls_, {}, &Poll::due);
      if (next->due > now) {
        sleep(next->due - now, stop);
      } else if (!host_.listener_.wants_polls()) {
        sleep(room_poll, stop);
      } else {
        poll(next, now, stop);
      }
    }
  }

 private:
  struct Poll {
    modbus::Block block;
    Micros due = 0;
    bool went_unanswered = false;
  };

  // Values get the time at which they were due, so that jitter never puts two in one round.
  void poll(std::vector<Poll>::iterator poll, Micros now, const std::stop_token& stop) {
    const modbus::Block block = poll->block;
    const Micros time = now - poll->due < block.first().period ? poll->due : now;
    poll->due = time + block.first().period;
    try {
      const std::vector<std::uint16_t> words =
          is_dead_ || poll->went_unanswered ? link_.probe(block, stop) : link_.read(block, stop);
      if (words.empty()) return;
      poll->went_unanswered = false;
      note_alive();
      std::vector<PollResult> results;
      for (const modbus::PolledSensor& sensor : block.sensors)
        results.push_back({PollResult::Kind::value, sensor, block.value_of(sensor, words), time});
      host_.listener_.on_results(std::move(results));
    } catch (const ModbusError& error) {
      // Some devices pass over a request that they cannot serve, and answer the others.
      const bool is_unanswered = error.kind != ModbusError::Kind::refused;
      const bool was_unanswered = std::exchange(poll->went_unanswered, is_unanswered);
      if (is_unanswered && (is_dead_ || !was_unanswered)) {
        note_dead(error.what(), time);
        poll->due = now + 1;
        return sleep(probe_pause, stop);
      }
      note_alive();
      if (block.sensors.size() == 1) {
        return host_.listener_.on_results({{PollResult::Kind::refused, block.sensors.front(),
                                            fmt::format("{}: {}", name_, error.what()), time}});
      }
      // Halving finds the sensor that the device lacks, or the size that it can answer.
      const std::size_t half = block.sensors.size() / 2;
      *poll = {{block.sensors.first(half)}, time, is_unanswered};
      polls_.push_back({{block.sensors.subspan(half)}, time, is_unanswered});
    }
  }

  void note_alive() {
    if (!std::exchange(is_dead_, false)) return;
    --host_.dead_devices_;
    spdlog::info("{} answers again", name_);
  }

  void note_dead(std::string_view cause, Micros time) {
    if (std::exchange(is_dead_, true)) return;
    ++host_.dead_devices_;
    spdlog::warn("{} is dead, still trying: {}", name_, cause);
    std::vector<PollResult> results;
    for (const Poll& poll : polls_) {
      for (const modbus::PolledSensor& sensor : poll.block.sensors)
        results.push_back({PollResult::Kind::dead, sensor, "", time});
    }
    host_.listener_.on_results(std::move(results));
  }

  ModbusHost& host_;
  ModbusLink& link_;
  std::string name_;
  std::vector<Poll> polls_;
  bool is_dead_ = false;
};

ModbusHost::ModbusHost(std::vector<modbus::PolledSensor> sensors, Listener listener)
    : sensors_(std::move(sensors)), listener_(std::move(listener)) {
  thread_ = std::jthread([this](const std::stop_token& stop) {
    guard([&] { poll_devices(stop); });
    has_stopped_ = true;
  });
}

void ModbusHost::guard(const std::function<void()>& work) const try { work(); } catch (...) {
  listener_.on_failure(std::current_exception());
}

void ModbusHost::poll_devices(const std::stop_token& stop) {
  leave_descriptor_table();
  std::vector<modbus::PolledSensor> sensors = sensors_;
  std::map<std::uint8_t, std::vector<modbus::Block>> by_unit;
  for (const modbus::Block& block : modbus::plan_blocks(sensors))
    by_unit[block.first().unit_id].push_back(block);
  ModbusLink link;
  const auto poll_unit = [&](const std::vector<modbus::Block>& blocks) {
    guard([&] { Device(*this, link, blocks).run(stop); });
  };
  std::vector<std::jthread> others;
  guard([&] {
    for (auto unit = std::next(by_unit.begin()); unit != by_unit.end(); ++unit)
      others.emplace_back(poll_unit, unit->second);
  });
  poll_unit(by_unit.begin()->second);
}

}  // namespace grove::gateway
