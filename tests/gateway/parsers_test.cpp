#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

#include "base/errors.h"
#include "clients/gateway/line_protocol.h"
#include "clients/gateway/mqtt_message.h"

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

struct Transcript final : SampleSink {
  void add(const Sample& sample) override {
    entries.push_back(fmt::format("{}|{}|{}", sample.device, sample.field, sample.value));
    if (sample.unix_time) entries.back() += fmt::format("@{}", *sample.unix_time);
  }
  void add_malformed(std::string_view where, std::string_view cause) override {
    entries.push_back(fmt::format("! {}: {}", where, cause));
  }

  std::vector<std::string> entries;
};

std::vector<std::string> lines(std::string_view text, std::string_view precision = "",
                               const DevicePattern& pattern = DevicePattern()) {
  Transcript transcript;
  parse_lines(text, *precision_ns(precision), pattern, transcript);
  return transcript.entries;
}

std::vector<std::string> payload(std::string_view text) {
  Transcript transcript;
  parse_payload("d", text, transcript);
  return transcript.entries;
}

TEST(LineProtocol, ReadsEveryKindOfField) {
  EXPECT_THAT(lines("air,host=h,sensor=s a=1.5,b=-2i,c=3u,d=\"4\",e=true 1700000000123456789\nplain value=7"),
              ElementsAre("s|a|1.5@1700000000123456", "s|b|-2@1700000000123456", "s|c|3@1700000000123456",
                          "s|d|4@1700000000123456", "s|e|true@1700000000123456", "plain|value|7"));
}

TEST(LineProtocol, UndoesEscapes) {
  EXPECT_THAT(lines(R"(a\ b\,c f\=g\ h=1)"), ElementsAre("a b,c|f=g h|1"));
  EXPECT_THAT(lines(R"(m,ta\ g=x,sensor=hall\ 1\,n\=C:\d value=1)"), ElementsAre(R"(hall 1,n=C:\d|value|1)"));
  EXPECT_THAT(lines("m note=\"a, \\\"b\\\"\n c\\\\\",value=2").back(), "m|value|2");
}

TEST(LineProtocol, TakesFilesAsEditorsSaveThem) {
  EXPECT_THAT(lines("\xEF\xBB\xBF# note\r\n\r\n  m value=1\r\nm value=2 5 \r\n", "s"),
              ElementsAre("m|value|1", "m|value|2@5000000"));
}

TEST(LineProtocol, ScalesTimeByPrecisionWithoutOverflow) {
  EXPECT_THAT(lines("m v=1 2", "ms"), ElementsAre("m|v|1@2000"));
  EXPECT_THAT(lines("m v=1 2", "h"), ElementsAre("m|v|1@7200000000"));
  EXPECT_THAT(lines("m v=1 1700000000000000000", "s"), ElementsAre(fmt::format("m|v|1@{}", never)));
  EXPECT_FALSE(precision_ns("seconds"));
}

TEST(LineProtocol, ABadLineHarmsNoOther) {
  EXPECT_THAT(lines("m\nm,tag v=1\nm a=1,b\nm v=1 soon\nm v=\"open\nm v=1 2 3\nm v=9"),
              ElementsAre(StartsWith("! line 1"), StartsWith("! line 2"), StartsWith("! line 3"),
                          StartsWith("! line 4"), StartsWith("! line 5"), StartsWith("! line 6"), "m|v|9"));
}

TEST(LineProtocol, NamesDevicesByAPattern) {
  const DevicePattern pattern("{site}-{measurement}!");
  EXPECT_THAT(lines("m,site=a v=1\ncpu v=2", "", pattern), ElementsAre("a-m!|v|1", "cpu|v|2"));
  EXPECT_THROW(DevicePattern("{site"), UserError);
}

TEST(LineProtocol, AlwaysReachesTheLineAfterRandomText) {
  std::mt19937 random(1);
  const std::string_view alphabet = "ab1=, \\\r\n#i-";
  for (int trial = 0; trial < 20'000; ++trial) {
    std::string text(random() % 24, ' ');
    for (char& character : text) character = alphabet[random() % alphabet.size()];
    ASSERT_EQ(lines(text + "\nm v=9").back(), "m|v|9") << text;
  }
}

TEST(MqttMessage, TheWildcardsNameTheDevice) {
  EXPECT_EQ(device_of_topic("grove/bus/#", "grove/bus/f1-t.0"), "f1-t.0");
  EXPECT_EQ(device_of_topic("+/tele/+/#", "b1/tele/hall/t/1"), "b1.hall.t.1");
  EXPECT_EQ(device_of_topic("zigbee/+/state", "zigbee/hall/state"), "hall");
  EXPECT_EQ(device_of_topic("home/hall", "home/hall"), "home/hall");
}

TEST(MqttMessage, ReadsPlainNumbers) {
  EXPECT_THAT(payload(" 21.5\r\n"), ElementsAre("d|value|21.5"));
  EXPECT_THAT(payload("\"21.5\""), ElementsAre("d|value|21.5"));
  EXPECT_THAT(payload("21.5 1700000000.25"), ElementsAre("d|value|21.5@1700000000250000"));
  EXPECT_THAT(payload(""), ElementsAre("d|value|"));
}

TEST(MqttMessage, ReadsJsonAndKeepsEveryDigit) {
  EXPECT_THAT(payload(R"({"value": 0.12345678901234567890123, "ts": 1700000000123})"),
              ElementsAre("d|value|0.12345678901234567890123@1700000000123000"));
  EXPECT_THAT(payload(R"({"time": "2023-11-14T23:13:20+01:00", "probe": {"t": "4"}})"),
              ElementsAre("d|probe.t|4@1700000000000000"));
  EXPECT_THAT(payload(R"({"value": 1, "timestamp": null})"), ElementsAre("d|value|1"));
}

TEST(MqttMessage, RefusesWhatItCannotPlace) {
  for (const std::string& bad : {std::string(R"({"value": 1)"), std::string(R"({"value": 1, "ts": 12})"),
                                 std::string("1 01/02/2024"), std::string("{}"), std::string(70'000, '1')}) {
    EXPECT_THAT(payload(bad), ElementsAre(StartsWith("! d: "))) << bad.substr(0, 40);
  }
}

}  // namespace
}  // namespace grove::gateway
