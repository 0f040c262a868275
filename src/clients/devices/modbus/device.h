#pragma once

#include <optional>
#include <string>
#include <vector>

#include "clients/devices/modbus/line.h"
#include "clients/devices/modbus/padding.h"
#include "clients/devices/modbus/values.h"

namespace grove::modbus {

class Listener {
 public:
  virtual ~Listener() = default;
  // A sensor's times are at least one round apart.
  virtual void on_value(const PolledSensor& sensor, const Value& value, Micros time) = 0;
  // `since` is when the first poll without an answer was due.
  virtual void on_death(std::span<const PolledSensor> sensors, const std::string& cause, Micros since) = 0;
  virtual void on_return(const ModbusPoint& device) = 0;
};

// For messages.
std::string name_of_device(const ModbusPoint& point);

// One unit id: what to ask it next, and what its answers mean.
//
// Silence may be the fault of the request or of the device. So it is followed by a *probe*, which asks for
// a single sensor. If that is answered the request is halved, and if not the device is dead.
//
//   health   | an answer | no answer
//   alive    | alive     | doubted
//   doubted  | alive     | dead
//   dead     | alive     | dead
class Device {
 public:
  enum class Errand : std::uint8_t {
    poll,
    check,  // The probe of a doubted device.
    retry,  // Unlikely to be answered: the probe of a dead device, or the poll of a mute register.
  };

  // Keeps the reference. There is at least one sensor, and none has a period below `round`.
  Device(std::vector<PolledSensor> sensors, Micros round, Listener& listener, Micros now);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;

  const std::vector<PolledSensor>& given_sensors() const { return given_sensors_; }
  bool is_dead() const { return health_ == Health::dead; }

  // From when it wants the line for this errand, or `never`.
  Micros wanted_at(Errand errand) const;
  // When the oldest poll that has no outcome yet is due. A death would date from then.
  Micros unsure_from() const;
  // The request's outcome must come before the next call.
  Request begin(Errand errand, Micros now);
  // `slowest_answer` is the line's.
  void on_outcome(const Outcome& outcome, Micros slowest_answer, Micros now);

 private:
  enum class Health : std::uint8_t { alive, doubted, dead };

  // How a request fared last.
  enum class Record : std::uint8_t {
    untried,
    rejoined,  // Untried, and made of pieces that were answered.
    answered,
    missed,  // It got no answer once, though the device is alive.
    refused,
    mute,  // It is one sensor's, and got no answer twice.
  };

  struct Poll {
    Block block;
    Micros due = 0;
    Record record = Record::untried;
    std::optional<Micros> busy_since;
    PaddingCheck padding;
    std::optional<Micros> only_busy_since;  // It outlasts refusals, and passes to the pieces.
  };

  std::optional<std::size_t> earliest_poll(Errand errand) const;
  void on_poll_outcome(std::size_t place, const Outcome& outcome, Micros now);
  void on_check_outcome(std::size_t place, Request check, const Outcome& outcome, Micros now);
  void finish_poll(std::size_t place, Micros now);
  void on_probe_outcome(const Outcome& outcome, Micros slowest_answer, Micros now);
  void on_busy(Poll& poll, const std::string& cause, Micros now);
  void doubt(std::size_t place, const std::string& cause);
  void blame_request(std::size_t place, Micros now);
  void die(const std::string& cause, Micros now);
  void report(Poll& poll, const std::vector<Value>& values, Micros read_at, bool has_failed = false);
  void refuse(Poll& poll, const std::string& cause, Micros now);
  bool split(std::size_t place, Micros least_rejoin_wait, Micros now);
  void rejoin(Micros now);

  const std::vector<PolledSensor> given_sensors_;
  std::vector<PolledSensor> sensors_;
  const Micros round_;
  Listener& listener_;
  std::size_t max_words_ = ModbusPoint::most_words;
  std::vector<Poll> polls_;  // Their blocks cover sensors_, in order.

  Health health_ = Health::alive;
  Micros rests_until_ = 0;
  Micros last_time_ = -never;   // Of any value.
  Micros missed_from_ = never;  // When the present poll was due before it had to wait for its turn.
  bool is_asking_ = false;
  // The poll that is under way, or else the one that made the device doubted.
  std::optional<std::size_t> present_;
  std::vector<Words> answers_;            // To the present poll's first requests.
  Micros answered_at_ = 0;                // Its request for the values.
  std::optional<Request> padding_check_;  // The present poll's last request, if its answers need one.
  std::string cause_of_doubt_;
  std::size_t witness_ = 0;  // The sensor that the next probe asks for.

  Micros rejoin_wait_;
  Micros rejoin_at_ = never;
};

}  // namespace grove::modbus
