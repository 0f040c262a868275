#include <random>

#include "devices/modbus_site.h"

namespace grove::modbus {
namespace {

using enum Reply::Kind;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;

constexpr Micros minute = 60 * second;

TEST(ModbusPoller, AsksEachUnitInTurnOnceAPeriod) {
  Site site;
  for (int unit = 1; unit <= 16; ++unit) site.add(unit, 3, {{"modbus_poll_s", "10"}});
  site.reply = [](const Request&) { return Reply{.takes = 500 * millisecond}; };
  site.run_until(10 * minute - second);
  for (const auto& [name, history] : site.histories) EXPECT_EQ(history.values.size(), 60) << name;
  EXPECT_EQ(site.histories.size(), 48);
  EXPECT_EQ(site.overlaps, 0);
  EXPECT_EQ(site.connections, 1);
}

TEST(ModbusLine, AnAnswerThatHasWaitedForAStalledGatewayIsNotTaken) {
  struct : Wire {
    void connect() override {}
    void send(ByteView) override {}
    void close() override {}
  } wire;
  for (const Micros delay : {second, 15 * second}) {
    Line line(wire);
    line.connect(0);
    line.on_connected(0);
    line.ask({.unit_id = 1, .count = 1}, 0);
    line.on_bytes(Bytes{0, 1, 0, 0, 0, 5, 1, 3, 2, 0, 7}, delay);
    const Outcome::Kind kind = delay == second ? Outcome::Kind::words : Outcome::Kind::stalled;
    EXPECT_THAT(line.take_outcomes(), ElementsAre(testing::Field(&Outcome::kind, kind)));
    EXPECT_EQ(line.patience(), Line::default_timeout);
  }
}

TEST(ModbusPoller, SharesABusThatIsTooSlow) {
  Site site;
  for (int unit = 1; unit <= 20; ++unit) site.add(unit);
  site.reply = [](const Request&) { return Reply{.takes = 1500 * millisecond}; };
  site.run_until(10 * minute + second);
  for (const auto& [name, history] : site.histories) EXPECT_EQ(history.values.size(), 20) << name;
  EXPECT_THAT(site.deaths, IsEmpty());
}

TEST(ModbusPoller, DeclaresOnlyTheFaultyUnitsDead) {
  struct Case {
    Reply reply;
    const char* cause;
  };
  const std::vector<Case> cases = {
      {{silence}, "timed out"},
      {{silence, 3 * second}, "timed out"},
      {{silence, 5 * second}, "timed out"},
      {{answer, second, 11}, "failed to respond"},
      {{answer, 5 * second, 11}, ""},
      {{answer, millisecond, 10}, "path unavailable"},
      {{hang_up}, "hung up"},
      {{cut_short}, "timed out"},
      {{too_few}, "does not fit"},
      {{as_next_unit}, "answered in its place"},
      {{not_modbus}, "not Modbus TCP"},
  };
  for (const Case& one : cases) {
    for (const Micros fault_begins : {Micros{0}, minute}) {
      SCOPED_TRACE(testing::Message() << "case " << &one - cases.data() << " from " << fault_begins);
      Site site;
      for (const int unit : {1, 2, 4, 6, 8, 9}) site.add(unit, 2);
      bool is_mended = false;
      site.reply = [&](const Request& request) {
        const bool is_faulty = request.unit_id >= 2 && request.unit_id <= 6;
        return is_faulty && site.now >= fault_begins && !is_mended ? one.reply : Reply{};
      };
      site.run_until(5 * minute);
      ASSERT_THAT(site.deaths, ElementsAre(Key(2), Key(4), Key(6)));
      EXPECT_THAT(site.deaths[4], ElementsAre(HasSubstr(one.cause)));
      for (const char* sensor : {"1.0", "8.1", "9.0"}) EXPECT_GE(site.values_since(sensor, 3 * minute), 84);
      is_mended = true;
      site.run_until(7 * minute);
      EXPECT_EQ(site.poller.dead_devices(), 0);
      EXPECT_GE(site.values_since("4.1", 6 * minute), 59);
    }
  }
}

TEST(ModbusPoller, NeverSwapsValuesBehindAConverterThatRelabels) {
  for (unsigned seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Site site(100 * millisecond);
    site.relabels = true;
    for (int unit = 1; unit <= 3; ++unit) site.add(unit, 3, {}, 2);
    std::mt19937 random(seed);
    site.reply = [&](const Request&) {
      const auto roll = random() % 100;
      if (roll < 2) return Reply{silence};
      return Reply{.takes = static_cast<Micros>(roll < 6 ? random() % 5000 : random() % 100) * millisecond};
    };
    site.run_until(10 * minute);
    for (const auto& [name, history] : site.histories) EXPECT_GE(history.values.size(), 100) << name;
  }
}

TEST(ModbusPoller, ReadsOddDevicesWithNoSetting) {
  struct Case {
    const char* name;
    std::function<void(Site&)> set_up;
  };
  const auto taking = [](Micros time) {
    return [=](Site& site) { site.reply = [=](const Request&) { return Reply{.takes = time}; }; };
  };
  const std::vector<Case> cases = {
      {"slow", taking(2500 * millisecond)},
      {"slower", taking(7 * second)},
      {"deaf", [](Site& site) { site.deaf_for = second; }},
      {"long deaf", [](Site& site) { site.deaf_for = 10 * second; }},
      {"closing", [](Site& site) { site.closes_after_answer = true; }},
  };
  for (const Case& one : cases) {
    Site site;
    site.add(1, 2, {{"modbus_poll_s", "20"}}, 2);
    one.set_up(site);
    site.run_until(4 * minute);
    EXPECT_GE(site.values_since("1.0", minute), 8) << one.name;
    EXPECT_GE(site.values_since("1.2", minute), 8) << one.name;
  }
}

TEST(ModbusPoller, KeepsToThePointsSettings) {
  Site site;
  site.add(1, 6, {{"modbus_timeout_s", "12"}, {"modbus_pause_s", "5"}, {"modbus_max_registers", "3"}});
  site.deaf_for = 5 * second;
  site.reply = [](const Request& request) {
    EXPECT_EQ(request.count, 3);
    return Reply{.takes = 11 * second};
  };
  site.run_until(28 * second);
  EXPECT_EQ(site.values_since("1.0", 0) + site.values_since("1.5", 0), 2);
  EXPECT_THAT(site.deaths, IsEmpty());
}

TEST(ModbusPoller, FindsTheLongestRequestThatADeviceServes) {
  for (const Reply failure :
       {Reply{silence}, Reply{.exception = 3}, Reply{.exception = 11}, Reply{hang_up}}) {
    for (const int limit : {80, 20}) {
      SCOPED_TRACE(testing::Message() << int{failure.exception} << " " << limit);
      Site site;
      site.add(1, 120);
      site.reply = [&](const Request& request) { return request.count > limit ? failure : Reply{}; };
      site.run_until(15 * second);
      EXPECT_EQ(site.histories.size(), 120);
      site.run_until(60 * minute);
      for (const auto& [name, history] : site.histories) EXPECT_GE(history.values.size(), 3500) << name;
      EXPECT_LE(site.requests_since(0), 3700 * (limit == 80 ? 2 : 8));
      EXPECT_THAT(site.deaths, IsEmpty());
    }
  }
}

TEST(ModbusPoller, BelievesNoPadding) {
  for (const int filled : {1, 3, 16}) {
    for (const std::set<int>& zeros :
         std::vector<std::set<int>>{{}, {1}, {1, 2}, {38, 39}, {3, 4, 5, 16, 17}, {39}}) {
      Site site;
      site.add(1, 40);
      site.zeros = zeros;
      site.reply = [&](const Request&) {
        return Reply{.filled = filled, .filler = zeros.size() == 1 ? 0xffff : 0};
      };
      site.run_until(5 * minute);
      EXPECT_EQ(site.histories.size(), 40);
      for (const auto& [name, history] : site.histories) EXPECT_GE(history.values.size(), 290) << name;
    }
  }
}

TEST(ModbusPoller, ReadsTrueZerosWithFewChecks) {
  for (const Reply to_check : {Reply{}, Reply{.exception = 2}, Reply{silence}}) {
    Site site;
    site.add(1, 6);
    site.zeros = {2, 3, 4, 5};
    site.reply = [&](const Request& request) { return request.start.address == 0 ? Reply{} : to_check; };
    site.run_until(5 * minute);
    EXPECT_GE(site.values_since("1.5", minute), 239);
    EXPECT_LE(site.requests_since(minute), 270);
    EXPECT_THAT(site.deaths, IsEmpty());
  }
}

TEST(ModbusPoller, RefusesOnlyTheRegisterThatADeviceLacks) {
  for (const Reply failure : {Reply{silence}, Reply{.exception = 2}}) {
    Site site;
    site.add(1, 8);
    site.reply = [&](const Request& request) {
      return request.start.address <= 2 && request.start.address + request.count > 2 ? failure : Reply{};
    };
    site.run_until(5 * minute);
    EXPECT_THAT(site.histories["1.2"].refusals,
                Contains(HasSubstr(failure.exception == 2 ? "address" : "timed out")));
    for (const char* sensor : {"1.0", "1.3", "1.7"}) {
      EXPECT_GE(site.values_since(sensor, minute), 160) << sensor;
      EXPECT_THAT(site.histories[sensor].refusals, IsEmpty());
    }
    EXPECT_THAT(site.deaths, IsEmpty());
  }
}

TEST(ModbusPoller, RejoinsARequestOnceTheTroubleHasPassed) {
  struct Case {
    Reply trouble;
    Micros lasts;
    Micros rejoined_within;
  };
  const std::vector<Case> cases = {{{.exception = 6}, 1500 * millisecond, second},
                                   {{.exception = 5}, minute, second},
                                   {{.exception = 4}, 1500 * millisecond, 4 * second},
                                   {{.exception = 2}, minute, 4 * second},
                                   {{silence}, second, 5 * second},
                                   {{silence}, minute, 10 * second}};
  for (const Case& one : cases) {
    SCOPED_TRACE(&one - cases.data());
    Site site;
    site.add(1, 40);
    site.reply = [&](const Request&) {
      return site.now >= minute && site.now < minute + one.lasts ? one.trouble : Reply{};
    };
    const Micros calm = minute + one.lasts + one.rejoined_within;
    site.run_until(calm + 10 * second);
    EXPECT_LE(site.requests_since(calm), 11);
    EXPECT_GE(site.values_since("1.39", calm), 9);
    EXPECT_EQ(site.histories["1.0"].refusals.empty(), one.trouble.kind == silence);
  }
}

TEST(ModbusPoller, AsksABusyDeviceAgainWithinThePeriod) {
  Site site;
  site.add(1, 4, {{"modbus_poll_s", "60"}});
  site.reply = [&](const Request&) { return site.now < 3 * second ? Reply{.exception = 6} : Reply{}; };
  site.run_until(4 * second);
  EXPECT_EQ(site.values_since("1.3", 0), 1);
  EXPECT_THAT(site.histories["1.3"].refusals, IsEmpty());
}

TEST(ModbusPoller, ARegisterThatIsAlwaysBusySparesItsNeighbours) {
  Site site;
  site.add(1, 4, {{"modbus_poll_s", "1"}});
  site.reply = [&](const Request& request) {
    const bool has_it = request.start.address <= 2 && 2 < request.start.address + request.count;
    return has_it ? Reply{.exception = 6} : Reply{};
  };
  site.run_until(40 * second);
  for (const char* sensor : {"1.0", "1.1", "1.3"}) EXPECT_GT(site.values_since(sensor, 0), 10) << sensor;
  EXPECT_EQ(site.values_since("1.2", 0), 0);
}

TEST(ModbusPoller, ReadsAScaleFactorApartIfTheRegistersBetweenAreMissing) {
  Site site;
  site.add(0, 1, {{"modbus_scale_register", "holding:50"}});
  std::vector<int> asked;
  site.reply = [&](const Request& request) {
    asked.push_back(request.start.address + request.count - 1);
    return request.count > 1 ? Reply{.exception = 2} : Reply{};
  };
  site.run_until(500 * millisecond);
  EXPECT_THAT(asked, ElementsAre(50, 50, 0, 50));
  EXPECT_THAT(site.histories["0.0"].refusals, ElementsAre(HasSubstr("holds 50")));
}

TEST(ModbusPoller, TakesAllUnitsOfAHostThatIsAwayForDead) {
  Site site;
  for (int unit = 1; unit <= 30; ++unit) site.add(unit);
  site.takes_connections = false;
  site.run_until(second);
  EXPECT_EQ(site.poller.dead_devices(), 30);
  site.run_until(minute);
  EXPECT_LE(site.connections, 62);
  site.takes_connections = true;
  site.run_until(minute + 3 * second);
  EXPECT_EQ(site.poller.dead_devices(), 0);
  EXPECT_GE(site.values_since("30.0", minute), 1);
}

TEST(ModbusPoller, LeavesTheHostAloneWhilePaused) {
  Site site;
  site.add(1);
  site.run_until(5 * second);
  site.is_paused = true;
  site.run_until(minute);
  EXPECT_FALSE(site.is_connected());
  EXPECT_EQ(site.requests_since(5 * second + 1), 0);
  site.is_paused = false;
  site.run_until(minute + 500 * millisecond);
  EXPECT_EQ(site.values_since("1.0", 6 * second), 1);
}

TEST(ModbusPoller, GivesNoAnswerFromBeforeAnEditToTheSensorsAfterIt) {
  Site site;
  site.relabels = true;
  site.reply = [](const Request&) { return Reply{.takes = second}; };
  site.add(1, 1, {{"modbus_poll_s", "60"}});
  site.run_until(500 * millisecond);
  site.add(1, 2, {}, 2);
  site.run_until(4500 * millisecond);
  EXPECT_EQ(site.overlaps, 0);
  EXPECT_GE(site.values_since("1.2", 0), 1);
}

}  // namespace
}  // namespace grove::modbus
