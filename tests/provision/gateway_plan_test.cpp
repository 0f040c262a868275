#include "admin/provision/gateway_plan.h"

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "model/campus/campus_file.h"
#include "model/campus/slice.h"

namespace grove::admin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::MatchesRegex;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

// The relays f1, f2 and hub are on machines of those names.
class GatewayPlanTest : public testing::Test {
 protected:
  GatewayPlanTest() {
    file.collector = "collector";
    file.metrics.push_back({.name = "t", .min = {0, 0}, .max = {100, 0}, .resolution = {1, 0}});
    file.relays = {"f1", "f2", "hub"};
    file.addresses["collector-1"] = "db";
    for (const std::string& relay : file.relays) {
      file.addresses[relay] = relay;
      file.links.push_back({relay, "collector", 10});
    }
  }

  GatewayEntry& add(const std::string& name, const std::string& host, const std::vector<std::string>& relays,
                    const std::string& options = "--influx 0.0.0.0:8086") {
    file.segments.push_back({.name = name + "-bus", .relays = relays, .mbps = 10});
    file.segments.back().sensors.push_back({.name = name + "-t", .metric = "t"});
    file.gateways.push_back({name, host, {name + "-*"}, absl::StrSplit(options, ' ')});
    return file.gateways.back();
  }

  // As the replicas and the directory have it.
  Campus campus() const { return decode_numbered(encode_numbered(parse_campus(to_json(file)))); }
  std::vector<std::string> hosts() const { return GatewayPlan(campus()).hosts(); }
  std::vector<std::string> notes() const { return GatewayPlan(campus()).notes(); }
  std::vector<Unit> units_at(const std::string& host, const std::vector<Unit>& earlier = {}) const {
    return GatewayPlan(campus()).units_at(host, earlier);
  }
  // Of its last gateway, up to --copy-address.
  std::string command_at(const std::string& host) const {
    const std::vector<std::string> words = units_at(host).back().arguments;
    return fmt::to_string(fmt::join(words.begin(), std::ranges::find(words, "--copy-address"), " "));
  }

  CampusFile file;
};

TEST_F(GatewayPlanTest, ARelaysMachineIsTheReserve) {
  add("g", "f1", {"f1", "f2"}, "--mqtt mqtt://broker --mapping=tasmota --bacnet f1 --influx 0.0.0.0:8086");
  EXPECT_THAT(hosts(), UnorderedElementsAre("f1", "f2"));
  EXPECT_EQ(command_at("f1"),
            "g-* --mqtt mqtt://broker --mapping=tasmota --bacnet f1 --influx 0.0.0.0:8086 --name g");
  EXPECT_EQ(command_at("f2"),
            "g-* --mqtt mqtt://broker --mapping=tasmota --bacnet f2:47808 --influx 0.0.0.0:8086 --name g "
            "--reserve");
  EXPECT_THAT(notes(), IsEmpty());
  EXPECT_THAT(Slicer(campus()).segments_at("f2"), ElementsAre(0));
}

TEST_F(GatewayPlanTest, NoReserveIsWhereTheUplinkMayLieBetween) {
  add("a", "f1", {"f1", "hub"});
  add("b", "f2", {"f2", "hub"});
  EXPECT_THAT(hosts(), UnorderedElementsAre("f1", "f2"));
  EXPECT_THAT(notes(), ElementsAre(MatchesRegex("gateway a has one copy of its readings, on f1.*1 more.*")));

  file.gateways.pop_back();
  EXPECT_THAT(hosts(), UnorderedElementsAre("f1", "hub"));
  for (const char* address : {"db:7500", "localhost", "f1:7500"}) {
    file.addresses["hub"] = address;
    EXPECT_THAT(hosts(), ElementsAre("f1")) << address;
  }
  file.addresses["hub"] = "hub";
  file.segments.front().mbps = 0.064;
  EXPECT_THAT(hosts(), ElementsAre("f1"));
}

TEST_F(GatewayPlanTest, AReserveGetsNoInputsThatAreTiedToTheFirstMachine) {
  for (const std::string tie : {"--mapping own.json", "--aliases /etc/aliases.csv",
                                "--mqtt-password-file /etc/secret", "--bacnet 192.168.7.1"}) {
    file.gateways.clear();
    file.segments.clear();
    add("g", "box", {"f1"}, "--sensors g-t x " + tie + " --lateness=5 --influx 8086");
    EXPECT_EQ(command_at("f1"), "g-* --sensors g-t x --lateness=5 --name g --reserve");
    EXPECT_THAT(notes(), ElementsAre(HasSubstr("has two hosts, but takes no readings without box: " + tie)));
  }
}

TEST_F(GatewayPlanTest, AReserveNeverPollsItsOwnLoopback) {
  add("g", "box", {"f1"}, "--modbus");
  file.segments[0].sensors[0].tags = {
      {"modbus_host", "meter"}, {"modbus_register", "40001"}, {"modbus_type", "int16"}};
  EXPECT_EQ(command_at("f1"), "g-* --modbus --name g --reserve");
  file.segments[0].sensors[0].tags["modbus_host"] = "127.0.0.1";
  EXPECT_EQ(command_at("f1"), "g-* --name g --reserve");
}

TEST_F(GatewayPlanTest, NoReserveIsOnANeighboursMachine) {
  add("a", "f1", {"f1", "f2"});
  add("b", "f2", {"f2", "f1"});
  EXPECT_EQ(units_at("f1").size() + units_at("f2").size(), 2);
  EXPECT_THAT(Slicer(campus()).segments_at("f2"), ElementsAre(1));
  file.gateways.pop_back();
  EXPECT_THAT(hosts(), ElementsAre("f1")) << "the neighbour has only senders";
}

TEST_F(GatewayPlanTest, AMachineIsNotItsOwnReserve) {
  add("g", "F1.example.org", {"f1", "f2"});
  EXPECT_THAT(hosts(), UnorderedElementsAre("F1.example.org", "f2"));
}

TEST_F(GatewayPlanTest, NeighboursKeepEachOthersCopiesWithoutSharingAPort) {
  add("a", "", {"f1", "f2"}).hosts = {"f1", "f2"};
  add("b", "", {"f2", "f1"}).hosts = {"f2", "f1"};
  EXPECT_THAT(command_at("f1"), MatchesRegex(R"(b-\* --influx 0.0.0.0:7[45].. --name b --reserve)"));
  const std::string port = units_at("f2").back().arguments[2].substr(8);
  EXPECT_THAT(notes(),
              ElementsAre(HasSubstr("8086 is taken on f2, so its writers must also try port " + port)));

  for (GatewayEntry& gateway : file.gateways) gateway.options = {"--mqtt", "broker", "--metrics", "9100"};
  EXPECT_EQ(command_at("f2"), "a-* --mqtt broker --name a");
  EXPECT_THAT(notes(), IsEmpty());
}

TEST_F(GatewayPlanTest, AReserveKeepsRoundsOpenForSendersThatCannotReachIt) {
  for (const std::string tie : {"--influx 8086", "--influx 127.0.0.1:8086", "--mqtt mqtt://box:1884"}) {
    file.gateways.clear();
    file.segments.clear();
    add("g", "box", {"f1"}, tie);
    EXPECT_EQ(command_at("f1"), "g-* --name g --reserve");
    EXPECT_THAT(notes(), ElementsAre(HasSubstr("takes no readings without box: " + tie)));
    file.gateways[0].options.emplace_back("--modbus");
    EXPECT_EQ(command_at("f1"), "g-* " + tie + " --modbus --name g --reserve --lacks-inputs");
    EXPECT_THAT(notes(), ElementsAre(HasSubstr("misses some readings without box: " + tie)));
  }
}

TEST_F(GatewayPlanTest, ALocalBrokerCostsAReserveNoOtherInput) {
  for (const auto& [local, remote] :
       std::map<std::string, std::string>{{"mqtt://localhost", "mqtt://box"},
                                          {"127.0.0.1:1884", "box:1884"},
                                          {"mqtts://[::1]:8883/", "mqtts://box:8883/"}}) {
    file.gateways.clear();
    file.segments.clear();
    add("g", "box", {"f1"}, "--mqtt " + local);
    EXPECT_EQ(command_at("f1"), "g-* --name g --reserve");
    EXPECT_THAT(notes(), ElementsAre(HasSubstr("takes no readings without box: --mqtt " + local)));
    file.gateways[0].options.emplace_back("--modbus");
    EXPECT_EQ(command_at("f1"), "g-* --mqtt " + remote + " --modbus --name g --reserve --lacks-inputs");
    EXPECT_THAT(notes(), ElementsAre(HasSubstr("misses some readings without box: --mqtt " + local)));
  }
}

TEST_F(GatewayPlanTest, NamedHostsAreEqualsThatListenOnTheirOwnAddresses) {
  add("g", "", {"f1"}, "--influx=10.0.1.1:8086 --token-file /etc/token").hosts = {"10.0.1.1", "fd00::2"};
  EXPECT_THAT(hosts(), UnorderedElementsAre("10.0.1.1", "fd00::2"));
  EXPECT_EQ(command_at("10.0.1.1"), "g-* --influx=10.0.1.1:8086 --token-file /etc/token --name g");
  EXPECT_EQ(command_at("fd00::2"), "g-* --influx=[fd00::2]:8086 --token-file /etc/token --name g");
  EXPECT_THAT(units_at("fd00::2")[0].arguments.back(), MatchesRegex(R"(\[fd00::2\]:74..)"));
  EXPECT_THAT(notes(), IsEmpty());

  file.gateways[0].options = {"--mqtt", "localhost"};
  EXPECT_EQ(command_at("fd00::2"), "g-* --mqtt localhost --name g --reserve");
  file.gateways[0].hosts.pop_back();
  EXPECT_THAT(hosts(), ElementsAre("10.0.1.1"));
  EXPECT_THAT(notes(), ElementsAre(HasSubstr("has one copy")));
}

TEST_F(GatewayPlanTest, APortAmongHostsStaysAndIsNotGivenOnWhileItsGatewayHandsOver) {
  for (int index = 0; index < 60; ++index) add(fmt::format("g{}", index), "f1", {"f1"}, "--modbus");
  const std::vector<Unit> before = units_at("f1");
  file.gateways.erase(file.gateways.begin(), file.gateways.begin() + 30);
  for (int index = 0; index < 30; ++index) add(fmt::format("new{}", index), "f1", {"f1"}, "--modbus");
  std::map<std::string, std::string> users;
  for (const std::vector<Unit>& units : {before, units_at("f1", before)}) {
    for (const Unit& unit : units)
      EXPECT_EQ(users.emplace(unit.arguments.back(), unit.instance).first->second, unit.instance);
  }
  EXPECT_EQ(users.size(), 90);
}

TEST_F(GatewayPlanTest, RefusesHostsThatAreUnclear) {
  const auto read = [&] { campus(); };
  add("g", "", {"f1"}).hosts = {"a", "b", "a"};
  EXPECT_THAT(read, ThrowsMessage<UserError>(HasSubstr("twice")));
  file.gateways[0].hosts = {"1", "2", "3", "4", "5", "6", "7", "8", "9"};
  EXPECT_THAT(read, ThrowsMessage<UserError>(HasSubstr("at most 8")));

  file.gateways[0].hosts = {"a"};
  const std::string text = to_json(file);
  for (const char* hosts : {R"("hosts": [])", R"("host": "b", "hosts": ["a"])"}) {
    const std::string_view stated = R"("hosts": ["a"])";
    const std::string wrong = std::string(text).replace(text.find(stated), stated.size(), hosts);
    EXPECT_THAT([&] { parse_campus(wrong); }, ThrowsMessage<UserError>(HasSubstr(R"("hosts")")));
  }
}

}  // namespace
}  // namespace grove::admin
