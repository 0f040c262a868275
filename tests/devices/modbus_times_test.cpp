// A value, a death and a missed poll each belong to their own time.
#include "devices/modbus_site.h"

namespace grove::modbus {
namespace {

TEST(ModbusTimes, AnAnswerFromBeforeAPauseIsNotDatedAfterIt) {
  struct : Listener {
    void on_value(const PolledSensor&, const Value& value, Micros time) override {
      values[time] = value.text;
    }
    void on_death(std::span<const PolledSensor>, const std::string&, Micros) override {}
    void on_return(const ModbusPoint&) override {}
    std::map<Micros, std::string> values;
  } heard;
  const ModbusPoint point = modbus_point_of({{"modbus_host", "bus"},
                                             {"modbus_type", "uint16"},
                                             {"modbus_register", "holding:0"},
                                             {"modbus_scale_register", "input:0"}})
                                .value();
  using enum Outcome::Kind;
  for (const Outcome::Kind last : {words, interrupted, stalled}) {
    Device device({{"t", point}}, second, heard, 0);
    const auto exchange = [&](Micros now, Outcome::Kind kind = Outcome::Kind::words) {
      const bool is_value = device.begin(Device::Errand::poll, now).start == point.start;
      const std::uint16_t word = !is_value ? 0 : now == 0 ? 7 : 8;
      device.on_outcome({.kind = kind, .words = {word}}, 0, now);
    };
    exchange(0);
    exchange(0);
    exchange(20 * second, last);
    while (heard.values.empty()) exchange(20 * second);
    EXPECT_THAT(
        std::exchange(heard.values, {}),
        testing::ElementsAre(last == stalled ? std::pair(20 * second, "8e0") : std::pair(Micros{0}, "7e0")));
  }
}

TEST(ModbusTimes, UnitsOnACutBusDieAtTheirFirstMissedPoll) {
  Site site;
  for (int unit = 1; unit <= 15; ++unit) site.add(unit);
  site.reply = [&](const Request&) {
    return site.now >= 10 * second ? Reply{Reply::Kind::silence} : Reply{};
  };
  site.run_until(300 * second);
  ASSERT_EQ(site.poller.dead_devices(), 15);
  EXPECT_LE(site.died_at, 11 * second);
}

TEST(ModbusTimes, UnitsThatAConverterGivesUpAreRefusedAtTheirFirstMissedPoll) {
  Site site;
  for (int unit = 1; unit <= 15; ++unit) site.add(unit);
  site.reply = [&](const Request&) {
    return site.now >= 10 * second ? Reply{.takes = 800 * millisecond, .exception = 4} : Reply{};
  };
  site.run_until(60 * second);
  for (const auto& [name, history] : site.histories) {
    EXPECT_GT(history.first_refused, history.values.back()) << name;
    EXPECT_LE(history.first_refused, 11 * second) << name;
  }
}

TEST(ModbusTimes, ADeathWithinAPollComesJustAfterItsValues) {
  Site site;
  site.add(1, 2, {}, 10);
  site.reply = [&](const Request&) {
    return site.requests.size() > 5 ? Reply{Reply::Kind::silence} : Reply{};
  };
  site.run_until(4 * second);
  EXPECT_EQ(site.poller.unsure_from(), site.histories["1.0"].values.back());
  site.run_until(60 * second);
  EXPECT_EQ(site.died_at, site.histories["1.0"].values.back() + 1);
  EXPECT_EQ(site.poller.unsure_from(), never);
}

TEST(ModbusTimes, JoiningRequestsCostsNoPoll) {
  for (const int period : {1, 10, 900}) {
    Site site;
    site.add(1, 40, {{"modbus_poll_s", std::to_string(period)}});
    site.reply = [](const Request& request) {
      return Reply{.exception = static_cast<std::uint8_t>(request.count > 10 ? 3 : 0)};
    };
    site.run_until(20 * second * period - 1);
    for (const auto& [name, history] : site.histories)
      ASSERT_EQ(history.values.size(), 20) << name << ' ' << period;
  }
}

TEST(ModbusTimes, EveryPointIsPolledAtItsDevicesReturn) {
  Site site;
  const auto sensor = [](const char* name, const char* address, const char* period) {
    return PolledSensor{name, modbus_point_of({{"modbus_host", "bus"},
                                               {"modbus_type", "uint16"},
                                               {"modbus_register", address},
                                               {"modbus_poll_s", period}})
                                  .value()};
  };
  site.poller.set_sensors({sensor("often", "holding:0", "1"), sensor("seldom", "holding:1", "900")}, 0);
  site.reply = [&](const Request&) {
    return site.now / (30 * second) == 1 ? Reply{Reply::Kind::silence} : Reply{};
  };
  site.run_until(90 * second);
  EXPECT_EQ(site.deaths.size(), 1);
  EXPECT_EQ(site.values_since("seldom", 60 * second), 1);
}

TEST(ModbusPadding, AScaleFactorInThePaddingIsChecked) {
  std::vector<PolledSensor> sensors{{"t", modbus_point_of({{"modbus_host", "bus"},
                                                           {"modbus_type", "uint16"},
                                                           {"modbus_register", "holding:0"},
                                                           {"modbus_scale_register", "holding:20"}})
                                              .value()}};
  Words words(21);
  words[0] = 2150;
  PaddingCheck check;
  const std::optional<Request> request = check.request_after({sensors}, words);
  ASSERT_TRUE(request);
  EXPECT_EQ(request->start.address, 20);
  EXPECT_EQ(check.judge(*request, {0xfffe}), PaddingCheck::Finding::padding);
}

}  // namespace
}  // namespace grove::modbus
