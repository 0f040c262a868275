#pragma once

#include <gmock/gmock.h>

#include <functional>
#include <map>
#include <set>

#include "clients/devices/modbus/poller.h"

namespace grove::modbus {

// How a simulated unit meets a request. Register A of unit U holds 200 * U + A.
struct Reply {
  enum class Kind : std::uint8_t { answer, silence, hang_up, cut_short, too_few, as_next_unit, not_modbus };

  Kind kind = Kind::answer;
  Micros takes = 10 * millisecond;  // Of the serial bus, whether it answers or not.
  std::uint8_t exception = 0;
  int filled = 125;  // The rest of the answer is padded.
  int filler = 0;
};

// A poller and a simulated serial gateway, in simulated time. Any value that is not its sensor's own, and
// any two in one round, fail the test.
class Site : Wire, Listener {
 public:
  struct History {
    std::vector<Micros> values;  // Their times.
    std::vector<std::string> refusals;
    Micros first_refused = never;
  };

  explicit Site(Micros round = second) : poller(*this, *this, round), round_(round) {}

  // Gives the unit `count` sensors named UNIT.ADDRESS, `stride` registers apart.
  void add(int unit, int count = 1, Tags tags = {}, int stride = 1) {
    tags.insert(
        {{"modbus_host", "bus"}, {"modbus_type", "uint16"}, {"modbus_unit_id", std::to_string(unit)}});
    std::erase_if(sensors_, [&](const PolledSensor& sensor) { return sensor.point.unit_id == unit; });
    for (int address = 0; address < count * stride; address += stride) {
      tags["modbus_register"] = "holding:" + std::to_string(address);
      sensors_.push_back(
          {std::to_string(unit) + "." + std::to_string(address), modbus_point_of(tags).value()});
    }
    poller.set_sensors(sensors_, now);
  }

  void run_until(Micros end) {
    poller.set_paused(is_paused, now);
    while (true) {
      const Micros event = events_.empty() ? never : events_.begin()->first;
      if (std::min(event, poller.deadline()) > end) break;
      ASSERT_GE(poller.deadline(), now);
      now = std::min(event, poller.deadline());
      if (event == now) {
        events_.extract(events_.begin()).mapped()();
      } else {
        poller.on_time(now);
      }
    }
    now = end;
  }

  std::ptrdiff_t values_since(const std::string& sensor, Micros time) {
    return std::ranges::count_if(histories[sensor].values, [&](Micros at) { return at >= time; });
  }
  std::ptrdiff_t requests_since(Micros time) const {
    return std::ranges::count_if(requests, [&](Micros at) { return at >= time; });
  }
  bool is_connected() const { return connection_ != 0; }

  std::function<Reply(const Request&)> reply = [](const Request&) { return Reply{}; };
  bool takes_connections = true;
  bool relabels = false;  // Answers go out under the latest request's transaction id and connection.
  bool closes_after_answer = false;
  Micros deaf_for = 0;  // At the start of a connection.
  bool is_paused = false;
  std::set<int> zeros;  // These registers hold 0.

  Poller poller;
  Micros now = 0;
  std::map<std::string, History> histories;
  std::map<int, std::vector<std::string>> deaths;  // By unit, with their causes.
  Micros died_at = 0;
  std::vector<Micros> requests;
  int overlaps = 0;  // Requests that found the bus busy.
  int connections = 0;

 private:
  void after(Micros delay, std::function<void()> event) { events_.emplace(now + delay, std::move(event)); }

  void connect() override {
    ASSERT_FALSE(is_connected());
    connection_ = ++connections;
    opened_ = now;
    after(millisecond, [this, own = connection_] {
      if (own == connection_) takes_connections ? poller.on_connected(now) : hang_up();
    });
  }

  void close() override { connection_ = 0; }

  void hang_up() {
    close();
    poller.on_closed("it hung up", now);
  }

  void send(ByteView bytes) override {
    const auto word = [&](std::size_t at) {
      return static_cast<std::uint16_t>(bytes[at] << 8 | bytes[at + 1]);
    };
    const Request request{bytes[6], {.address = word(8)}, word(10)};
    requests.push_back(now);
    if (now - opened_ < deaf_for) return;
    const Reply how = reply(request);
    latest_transaction_ = word(0);
    overlaps += bus_free_ > now ? 1 : 0;
    bus_free_ = std::max(bus_free_, now) + how.takes;
    after(bus_free_ - now, [=, this, transaction = word(0), own = connection_] {
      if (how.kind == Reply::Kind::silence || !is_connected() || (own != connection_ && !relabels)) return;
      if (how.kind == Reply::Kind::hang_up) return hang_up();
      // A byte at a time, as TCP may deliver it.
      const int present = connection_;
      for (const std::uint8_t byte : answer(request, how, relabels ? latest_transaction_ : transaction)) {
        if (connection_ == present) poller.on_bytes({&byte, 1}, now);
      }
      if (closes_after_answer && connection_ == present) hang_up();
    });
  }

  int held_by(int unit, int address) const { return zeros.contains(address) ? 0 : 200 * unit + address; }

  Bytes answer(const Request& request, const Reply& how, int transaction) const {
    using enum Reply::Kind;
    const int count = how.kind == too_few ? request.count - 1 : request.count;
    std::vector<int> body{request.unit_id + (how.kind == as_next_unit ? 1 : 0), 3, 2 * count};
    for (int place = 0; place < count; ++place) {
      const int value =
          place < how.filled ? held_by(request.unit_id, request.start.address + place) : how.filler;
      body.insert(body.end(), {value >> 8, value});
    }
    if (how.exception != 0) body = {request.unit_id, 0x83, how.exception};
    body.insert(body.begin(), {transaction >> 8, transaction, how.kind == not_modbus ? 'T' : 0, 0, 0,
                               static_cast<int>(body.size())});
    return {body.begin(), body.end() - (how.kind == cut_short ? 2 : 0)};
  }

  void on_value(const PolledSensor& sensor, const Value& value, Micros time) override {
    History& history = histories[sensor.name];
    if (value.refusal) history.first_refused = std::min(history.first_refused, time);
    if (value.refusal) return history.refusals.push_back(value.text);
    EXPECT_EQ(value.text, std::to_string(held_by(sensor.point.unit_id, sensor.point.start.address)));
    EXPECT_GE(time - round_, history.values.empty() ? -round_ : history.values.back()) << sensor.name;
    EXPECT_THAT(now - time, testing::AllOf(testing::Ge(0), testing::Le(round_ + second))) << sensor.name;
    history.values.push_back(time);
  }

  void on_death(std::span<const PolledSensor> sensors, const std::string& cause, Micros since) override {
    died_at = since;
    deaths[sensors.front().point.unit_id].push_back(cause);
  }

  void on_return(const ModbusPoint&) override {}

  Micros round_;
  std::vector<PolledSensor> sensors_;
  std::multimap<Micros, std::function<void()>> events_;
  int connection_ = 0;
  Micros opened_ = 0;
  Micros bus_free_ = 0;
  int latest_transaction_ = 0;
};

}  // namespace grove::modbus
