#pragma once

#include <condition_variable>
#include <thread>

#include "gateway/inputs/input_context.h"
#include "io/net/event_loop.h"

namespace grove::gateway {

// The threads of an input that polls. One runs its loop and another stores the results, so that they share
// syncs and no poll waits for one.
class PollThreads {
 public:
  struct Value {
    std::string text;  // The number, or why it is refused.
    std::optional<Verdict> refusal;
    std::string unit;
    Decimal factor{1, 0};
    bool is_state = false;  // It has no unit, whatever the sensor's name suggests.
  };

  // Keeps the loop. Polling starts paused, and `set_paused` is called on the loop with each change. A standby
  // stays paused, and so leaves the devices to the gateway that serves. `unsure_from` gives the time of the
  // oldest poll that has no outcome yet, past which no held value is sealed.
  PollThreads(InputContext context, EventLoop& loop, std::function<void(bool)> set_paused,
              std::function<Micros()> unsure_from);
  ~PollThreads() { loop_.stop(); }

  // Call it with each campus, once the context has its table. `set_sensors` runs on the loop, and what was
  // polled before is read by the campus that it was polled under.
  void follow(bool polls_held_sensors, std::function<void()> set_sensors);

  // On the loop, and with its clock.
  bool is_paused() const { return is_paused_; }
  void put(const std::string& sensor, Value value, Micros time) {
    put({sensor, unix_time_of(time), std::move(value)});
  }
  void end_hold(const std::string& sensor, Micros time) { put({sensor, unix_time_of(time)}); }

 private:
  struct Result {
    std::string sensor;
    Micros unix_time = 0;
    std::optional<Value> value;  // Nothing if its device has died.
    std::shared_ptr<const SensorTable> table;
  };

  // On the polling thread.
  void follow_room();
  void note_unsure();
  void put(Result result);
  Micros unix_time_of(Micros time);

  // On the storing thread.
  void store_results(const std::stop_token& stop);
  void store(std::span<const Result> results, const std::stop_token& stop);

  InputContext context_;
  std::atomic<bool> has_room_ = false;  // The intake's last word.

  EventLoop& loop_;
  const std::function<void(bool)> set_paused_;
  const std::function<Micros()> unsure_from_;
  std::shared_ptr<const SensorTable> table_;
  bool polls_held_sensors_ = false;
  bool is_paused_ = true;
  Micros unix_offset_ = 0;

  std::mutex mutex_;
  std::condition_variable_any results_came_;
  std::vector<Result> results_;
  Micros unsure_unix_ = never;  // Once those are stored.

  std::jthread polling_thread_;
  std::jthread storing_thread_;
};

}  // namespace grove::gateway
