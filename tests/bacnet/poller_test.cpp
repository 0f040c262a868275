#include <gmock/gmock.h>

#include "bacnet/polled_site.h"

namespace grove::bacnet::simulated {
namespace {

using Manner = SimulatedDevice::Manner;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr ObjectId first_input{0, 0};

bool has_set_value(const PolledSite& site, const std::string& sensor) {
  const Point& point = std::ranges::find(site.sensors, sensor, &PolledSensor::name)->point;
  return point.device.address && site.devices.at(*point.device.address).objects.at(point.object).value;
}

// Each good value is its own object's, was read in the round that it is given, and has that round to itself.
void expect_true_stamps(const PolledSite& site) {
  for (const auto& [sensor, readings] : site.readings) {
    Micros earliest = 0;
    for (const auto& [value, time] : readings) {
      ASSERT_GE(time, std::exchange(earliest, time + site.round)) << sensor;
      if (!value.is_good || has_set_value(site, sensor)) continue;
      const Stamp stamp = Stamp::of(std::stoul(value.text));
      ASSERT_EQ(fmt::format("{}.{}", stamp.device, stamp.object), sensor);
      ASSERT_GT(stamp.time, time - 10 * millisecond) << sensor;
      ASSERT_LT(stamp.time, time + site.round) << sensor;
    }
  }
}

std::size_t good_count(PolledSite& site, const std::string& sensor) {
  return std::ranges::count_if(site.readings[sensor],
                               [](const auto& reading) { return reading.value.is_good; });
}

// What is read in ten seconds, once the poller has had time to learn.
void settle(PolledSite& site, Micros time) {
  site.serve();
  site.run_for(time);
  expect_true_stamps(site);
  site.readings.clear();
  for (auto& [address, device] : site.devices) device.requests = 0;
  site.run_for(10 * second);
  expect_true_stamps(site);
}

TEST(BacnetPoller, FillsEachDevicesLargestMessageAndNoMore) {
  for (const auto& [limit, most_requests] :
       {std::pair{1476, 4}, {480, 12}, {206, 26}, {128, 51}, {50, 140}}) {
    PolledSite site;
    SimulatedDevice& device = site.add(1, 100);
    device.stated_limit = device.true_limit = limit;
    site.list(device);
    settle(site, 2900 * millisecond);
    EXPECT_EQ(device.long_answers, 0) << limit;
    EXPECT_LE(device.requests, 10 * most_requests) << limit;
    for (const PolledSensor& sensor : site.sensors) ASSERT_EQ(good_count(site, sensor.name), 10) << limit;
  }
}

TEST(BacnetPoller, ReadsOneByOneHoweverADeviceRefusesMore) {
  for (const Manner manner : {Manner::rejects, Manner::errs, Manner::ignores}) {
    PolledSite site;
    SimulatedDevice& device = site.add(1, 20);
    device.with_multiple = manner;
    site.list(device);
    settle(site, 30'900 * millisecond);
    EXPECT_EQ(good_count(site, "1.19"), 10);
    EXPECT_EQ(device.requests, 10 * 20 * 5);
    EXPECT_TRUE(site.deaths.empty());
  }
}

TEST(BacnetPoller, LearnsALimitThatADeviceOverstates) {
  for (const Manner manner : {Manner::rejects, Manner::ignores}) {
    PolledSite site;
    SimulatedDevice& device = site.add(1, 100);
    device.true_limit = 300;
    device.with_long_answers = manner;
    site.list(device);
    settle(site, 15'900 * millisecond);
    EXPECT_EQ(good_count(site, "1.99"), 10);
    EXPECT_LE(device.long_answers, 3);
    EXPECT_TRUE(site.deaths.empty());
  }
}

TEST(BacnetPoller, AMissingObjectCostsNoOtherItsValue) {
  for (const bool fails_whole_requests : {false, true}) {
    for (const std::uint32_t missing : {0, 17}) {
      PolledSite site;
      SimulatedDevice& device = site.add(1, 100);
      device.fails_whole_requests = fails_whole_requests;
      site.list(device);
      device.objects.erase({0, missing});
      settle(site, 900 * millisecond);
      for (const PolledSensor& sensor : site.sensors)
        ASSERT_EQ(good_count(site, sensor.name), sensor.point.object.instance == missing ? 0 : 10);
      EXPECT_THAT(site.last(fmt::format("1.{}", missing)).text, HasSubstr("unknown object"));
      EXPECT_LT(device.requests, 10 * 30);
    }
  }
}

TEST(BacnetPoller, AnObjectThatGetsNoAnswerStarvesNoOther) {
  for (const std::uint32_t mute : {0, 17}) {
    PolledSite site;
    SimulatedDevice& device = site.add(1, 40);
    device.objects[{0, mute}].is_mute = true;
    site.list(device);
    settle(site, 90'900 * millisecond);
    EXPECT_EQ(good_count(site, "1.18"), 10);
    EXPECT_TRUE(site.deaths.empty());
  }
}

TEST(BacnetPoller, ADeviceIsReadInFullRequestsWheneverItReturns) {
  for (Micros absence = second; absence < 20 * second; absence += second) {
    PolledSite site;
    SimulatedDevice& device = site.add(1, 30);
    device.is_up = false;
    site.list(device);
    settle(site, absence);
    device.is_up = true;
    site.run_for(20 * second);
    EXPECT_GE(good_count(site, "1.29"), 15);
    EXPECT_LT(device.requests, 30) << absence;
  }
}

TEST(BacnetPoller, RefusesFaultsAndNoAlarms) {
  PolledSite site;
  SimulatedDevice& device = site.add(1, 18);
  for (std::uint8_t flags = 0; flags < 16; ++flags) device.objects[{0, flags}].flags = flags;
  device.objects[{0, 16}].reliability = 4;
  device.objects[{0, 17}] = {.value = 22.1F, .reliability = 0, .units = 64};
  site.list(device);
  settle(site, 0);
  // In alarm, a fault, overridden, out of service.
  const std::set good{0b0000, 0b1000, 0b0010, 0b1010};
  for (int flags = 0; flags < 16; ++flags)
    EXPECT_EQ(site.last(fmt::format("1.{}", flags)).is_good, good.contains(flags));
  EXPECT_FALSE(site.last("1.16").is_good);
  EXPECT_THAT(site.last("1.16").text, HasSubstr("open loop"));
  EXPECT_EQ(site.last("1.17").text, "22.1");
  EXPECT_EQ(site.last("1.17").unit, "degF");
}

TEST(BacnetPoller, DeadAndSlowDevicesDelayNoOther) {
  for (const std::uint16_t network : {0, 7}) {
    PolledSite site;
    for (std::uint32_t instance = 1; instance <= 20; ++instance) {
      SimulatedDevice& device = site.add(instance, 3, network);
      device.is_up = instance % 4 != 1;
      if (instance % 4 > 1) device.delay = instance % 4 == 2 ? 2500 * millisecond : 900 * millisecond;
      site.list(device);
    }
    settle(site, 30 * second);
    for (int instance = 4; instance <= 20; instance += 4)
      EXPECT_NEAR(good_count(site, fmt::format("{}.0", instance)), 10, 1);
    site.run_for(20 * second);
    EXPECT_GT(good_count(site, "2.0"), 0);
    EXPECT_EQ(site.poller->dead_devices(), 5);
  }
}

TEST(BacnetPoller, OneLostAnswerKillsNoDeviceAmongManyDeadOnes) {
  for (const Micros delay : {2 * millisecond, 1500 * millisecond}) {
    PolledSite site;
    for (std::uint32_t instance = 1; instance <= 41; ++instance) {
      SimulatedDevice& device = site.add(instance, 1, 7);
      device.is_up = instance == 1;
      device.delay = delay;
      site.list(device);
    }
    settle(site, 200 * second);
    site.deaths.clear();
    int lost = 0;
    site.meddle = [&](Bytes& datagram) {
      if (lost++ == 0) datagram.clear();
    };
    site.run_for(200 * second);
    EXPECT_GT(lost, 1);
    EXPECT_TRUE(site.deaths.empty()) << delay;
    EXPECT_EQ(site.poller->dead_devices(), 40);
  }
}

TEST(BacnetPoller, OneLostAnswerKillsNoDeviceWhileManyOthersDie) {
  for (std::uint32_t live = 1; live <= 8; ++live) {
    PolledSite site;
    for (std::uint32_t instance = 1; instance <= 31; ++instance)
      site.list(site.add(instance, 1, 7), {.period = 60 * second});
    settle(site, 20 * second);
    for (auto& [address, device] : site.devices) device.is_up = device.instance == live;
    int lost = 0;
    site.meddle = [&](Bytes& datagram) {
      if (lost++ == 0) datagram.clear();
    };
    site.run_for(150 * second);
    EXPECT_GT(lost, 1);
    EXPECT_EQ(site.deaths.size(), 30) << live;
  }
}

TEST(BacnetPoller, DatesNoValueIntoTheTimeOfMissedPolls) {
  PolledSite site;
  site.round = 100 * millisecond;
  SimulatedDevice& device = site.add(1, 1);
  device.delay = 2530 * millisecond;
  site.list(device);
  settle(site, 30 * second);
  ASSERT_GE(site.readings["1.0"].size(), 2);
  for (const auto& reading : site.readings["1.0"]) EXPECT_GE(reading.time, reading.value.asked_at);
}

TEST(BacnetPoller, SharesAnOverloadedTrunkAndKeepsItsRoutersQueueShort) {
  PolledSite site;
  for (std::uint32_t instance = 1; instance <= 30; ++instance) site.list(site.add(instance, 18, 7));
  site.list(site.add(31, 18, 8));
  site.serve();
  site.run_for(120 * second);
  expect_true_stamps(site);
  EXPECT_LE(site.longest_router_queue, 3);
  EXPECT_TRUE(site.deaths.empty());
  for (int instance = 1; instance <= 30; ++instance)
    EXPECT_NEAR(good_count(site, fmt::format("{}.17", instance)), 12, 2);
  EXPECT_GE(good_count(site, "31.17"), 118);
}

TEST(BacnetPoller, AsksNothingOfANetworkWhileItsRouterIsBusy) {
  PolledSite site;
  const SimulatedDevice& jammed = site.add(1, 1, 7);
  const SimulatedDevice& other = site.add(2, 1, 8);
  site.list(jammed), site.list(other);
  site.serve();
  site.run_for(5 * second);
  // Whether each device is asked anything in the time after the router's message.
  const auto are_asked = [&](std::string_view message, Micros time) {
    const std::pair before(jammed.requests, other.requests);
    site.client.on_datagram(site.address_of(jammed).ip, hex(message));
    site.run_for(time);
    return std::pair(jammed.requests > before.first, other.requests > before.second);
  };
  EXPECT_EQ(are_asked("810b0009 0180 04 0007", 2 * second), std::pair(false, true));
  EXPECT_TRUE(are_asked("810b0009 0180 05 0007", 200 * millisecond).first);
  EXPECT_TRUE(site.deaths.empty());
  EXPECT_EQ(are_asked("810b0007 0180 04", 29 * second), std::pair(false, false));
  EXPECT_EQ(site.deaths.size(), 2) << "no value is held unchecked";
  EXPECT_EQ(are_asked("", 8 * second), std::pair(true, true));
  EXPECT_EQ(site.returns, 2);
  expect_true_stamps(site);
}

TEST(BacnetPoller, LostLateAndRepeatedAnswersNeverCountElsewhere) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    PolledSite site(seed);
    site.round = seed % 2 == 0 ? second : 100 * millisecond;
    site.loss = 0.02 * static_cast<double>(seed % 3);
    site.echoes = 1;
    for (std::uint32_t instance = 1; instance <= 6; ++instance)
      site.list(site.add(instance, 10, instance % 2), {.subscribes = instance > 4});
    site.serve();
    std::mt19937 random(seed);
    for (int step = 0; step < 30; ++step) {
      SimulatedDevice& device = std::next(site.devices.begin(), random() % 6)->second;
      device.delay = random() % 3 == 0 ? random() % (8 * second) : millisecond;
      site.notify(device, first_input);
      if (step % 7 == 0) site.poller->set_sensors(site.sensors, site.round);
      site.run_for(random() % (6 * second));
    }
    expect_true_stamps(site);
    EXPECT_GT(site.readings.size(), 40);
  }
}

TEST(BacnetPoller, APollOfExactlyAsManyRequestsAsThereAreInvokeIdsTakesNoEcho) {
  PolledSite site;
  SimulatedDevice& device = site.add(1, 0);
  for (std::uint32_t instance = 0; instance < 64; ++instance) device.objects[{3, instance}];
  device.with_multiple = Manner::rejects;
  site.echoes = 1;
  site.list(device);
  settle(site, 20'900 * millisecond);
  EXPECT_EQ(device.requests, 10 * 256);
}

TEST(BacnetPoller, ADeathDatesFromThePollThatFailed) {
  PolledSite site;
  SimulatedDevice& device = site.add(1, 2);
  site.list(device);
  settle(site, 500 * millisecond);
  device.is_up = false;
  site.run_for(60 * second);
  ASSERT_EQ(site.deaths.size(), 1);
  EXPECT_EQ(site.deaths[0].since, site.readings["1.0"].back().time + second);
  device.is_up = true;
  site.readings.clear();
  site.run_for(5 * second);
  EXPECT_EQ(site.returns, 1);
  EXPECT_GT(good_count(site, "1.0"), 0);
}

TEST(BacnetPoller, DevicesThatSwapAddressesAreNeverMistakenAndAreFoundIfSought) {
  PolledSite site;
  SimulatedDevice& one = site.add(1, 2);
  SimulatedDevice& other = site.add(2, 2);
  site.list(one, {.device = {site.address_of(one), 1}});
  site.list(other, {.device = {.instance = 2}});
  settle(site, 5500 * millisecond);
  EXPECT_EQ(good_count(site, "1.0") + good_count(site, "2.0"), 20);
  std::swap(one, other);
  site.readings.clear();
  site.run_for(30 * second);
  expect_true_stamps(site);
  EXPECT_EQ(good_count(site, "1.0"), 0);
  EXPECT_GT(good_count(site, "2.0"), 15);
  EXPECT_THAT(site.deaths.at(0).cause, HasSubstr("another number"));
}

TEST(BacnetPoller, ReadsNeitherOfTwoDevicesWithTheNumberThatItSeeks) {
  PolledSite site;
  site.list(site.add(1, 1), {.device = {.instance = 1}});
  site.add(2, 1, 7).instance = 1;
  settle(site, 30 * second);
  EXPECT_TRUE(site.readings.empty());
  EXPECT_EQ(site.deaths.at(0).cause, "both 10.0.0.1 and 10.1.0.1 network 7 MAC 2 have its number");
}

TEST(BacnetPoller, AnEditInMidRequestDisturbsNoOtherDevice) {
  PolledSite site;
  site.list(site.add(1, 1, 7));
  SimulatedDevice& edited = site.add(2, 3, 7);
  edited.delay = 950 * millisecond;
  site.list(edited);
  settle(site, 500 * millisecond);
  site.sensors.erase(site.sensors.begin() + 1);
  site.poller->set_sensors(site.sensors, site.round);
  site.readings.erase("2.0");
  site.run_for(10 * second);
  expect_true_stamps(site);
  EXPECT_EQ(good_count(site, "1.0"), 20);
  EXPECT_EQ(good_count(site, "2.0"), 0);
  EXPECT_GE(site.readings["2.1"].back().time, site.now() - 3 * second);
}

TEST(BacnetPoller, StaysRegisteredWithABbmdAndSaysOnceThatItFails) {
  PolledSite site;
  site.serve({{Reach::bbmd, {0x0a020001}}});
  site.run_for(59 * second);
  EXPECT_GT(site.unconfirmed.size(), 1);
  EXPECT_THAT(site.unconfirmed, testing::Each(std::pair(IpAddress{0x0a020001}, hex("81 05 0006 003c"))));
  EXPECT_THAT(site.warnings, ElementsAre("the BBMD 10.2.0.1 does not answer"));
}

struct BacnetCov : testing::Test {
  BacnetCov() {
    object.value = 1;
    site.list(device, {.subscribes = true, .period = 60 * second});
  }

  void change_to(float value) {
    object.value = value;
    site.notify(device, first_input);
  }

  void expect_prompt_change() {
    change_to(*object.value + 1);
    site.run_for(site.round + 10 * millisecond);
    EXPECT_EQ(site.last("1.0").text, fmt::to_string(*object.value)) << site.now();
  }

  PolledSite site;
  SimulatedDevice& device = site.add(1, 1);
  SimulatedDevice::Object& object = device.objects[first_input];
};

TEST_F(BacnetCov, ChangesComePromptlyForHoursAtLittleCost) {
  site.serve();
  for (int change = 0; change < 20; ++change) {
    site.run_for(359 * second);
    expect_prompt_change();
  }
  EXPECT_LT(device.requests, 3 * 120 + 30);
}

TEST_F(BacnetCov, ALostNotificationIsMadeGoodByTheCheck) {
  settle(site, 0);
  object.value = 2;
  device.with_subscriptions = Manner::rejects;
  site.run_for(60 * second);
  EXPECT_EQ(site.last("1.0").text, "2");
}

TEST_F(BacnetCov, AnOldNotificationBringsNoOldValueBack) {
  site.echoes = 1;
  settle(site, 0);
  for (int change = 0; change < 30; ++change) expect_prompt_change();
  site.run_for(30 * second);
  EXPECT_TRUE(std::ranges::is_sorted(site.readings["1.0"], {},
                                     [](const auto& one) { return std::stoi(one.value.text); }));
}

TEST_F(BacnetCov, AStormCostsOneReadInARoundAndItsLastChangeCounts) {
  device.delay = 300 * millisecond;
  settle(site, 0);
  device.requests = 0;
  for (int value = 1; value <= 500; ++value) {
    change_to(static_cast<float>(value));
    site.run_for(11 * millisecond);
  }
  site.run_for(2 * second);
  EXPECT_LE(device.requests, 7);
  EXPECT_EQ(site.last("1.0").text, "500");
}

TEST_F(BacnetCov, SubscribesAgainAfterARestart) {
  settle(site, 0);
  object.subscribed_until = 0;
  site.announce(device);
  site.run_for(100 * millisecond);
  expect_prompt_change();

  object.subscribed_until = 0;  // It says nothing this time.
  site.run_for(60 * second);
  expect_prompt_change();
}

TEST_F(BacnetCov, AStandbyIsSilentAndSubscribesEachTimeThatItServes) {
  for (int term = 0; term < 3; ++term) {
    site.serve();
    site.run_for(second);
    expect_prompt_change();
    site.poller.reset();
    device.requests = 0;
    change_to(0);
    site.run_for(600 * second);
    EXPECT_EQ(device.requests + site.unconfirmed.size(), 0);
  }
}

TEST_F(BacnetCov, APointWithoutASubscriptionIsPolledMoreOften) {
  for (const Manner manner : {Manner::rejects, Manner::ignores}) {
    device.with_subscriptions = manner;
    site.warnings.clear();
    settle(site, 10 * second);
    site.run_for(100 * second);
    EXPECT_GE(good_count(site, "1.0"), 10);
    EXPECT_THAT(site.warnings, ElementsAre(HasSubstr("took no subscription for 1.0")));
  }
}

}  // namespace
}  // namespace grove::bacnet::simulated
