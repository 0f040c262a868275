#include "gateway/payloads/known_lines.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "gateway/payloads/line_protocol.h"
#include "model/campus/campus_file.h"

namespace grove::gateway {
namespace {

constexpr Micros start = 1'700'000'000 * second;

// # stands for a value. Each device has room for only a few forms, so a post uses a few of these.
constexpr auto forms = std::to_array<std::string_view>({
    "d value=#",
    "d b=#,t=#",
    "d t=#,b=#",
    "d b=#,u=#",
    "d b=#,unit_b=#",
    "d b=#,status=#",
    "d b=#,quality=#",
    "d b=#,unknown=#",
    "d b=#,value=#,b=#",
    "d b=\"#\"",
    "d value=#,quality=Good",
    "d value=#,quality=Goodish",
    "d value=#,quality=\"Good\"",
    "d value=#,unit=\"degF\"",
    "d value=#,time=1700000000",
    "d value=#,age=3",
    "air,sensor=d,unit=K value=#",
    "air,sensor=d,unit=degC b=#,t=#",
    "air,sensor=d,room=a\\ b b=#",
    "air,sensor=d,room=a\\\\ b=#",
    "air,sensor=d,last_seen=1700000000 t=#",
    "°F,sensor=d.b value=#",
    "scaled,sensor=d raw=#,rssi=#",
    "  d  u=#",
});
constexpr auto odd_values = std::to_array<std::string_view>({"-5",
                                                             "7i",
                                                             "7u",
                                                             "-0.5",
                                                             "1e1",
                                                             "5.",
                                                             ".5",
                                                             "-",
                                                             "5-",
                                                             "",
                                                             "true",
                                                             "21.5C",
                                                             "999",
                                                             "85",
                                                             "0",
                                                             "1700000000",
                                                             "1.23456789012345678901234",
                                                             "5\t",
                                                             "5i5",
                                                             "5,",
                                                             "degF",
                                                             "\"5\""});
constexpr auto odd_endings = std::to_array<std::string_view>(
    {"", " ", "\r", " 1700000000", " 17000000000000000001", " x", "\t1700000000000000000",
     "  1700000000000000000 \r", " 1700000000000000000x", " -1"});

std::string described(const Batch& batch) {
  std::string text = fmt::format("{} {}\n", batch.loss_count, batch.first_loss);
  for (const auto& [sensor, value, time, digest, formers_end, places_end] : batch.offers)
    text += fmt::format("{}={}@{}\n", sensor, value.steps, time);
  for (const Batch::Refusal& refusal : batch.refusals)
    text += fmt::format("{} {} {}\n", refusal.name, refusal.verdict, refusal.cause);
  for (const Batch::HoldEnd& end : batch.hold_ends)
    text += fmt::format("end {} {} {}\n", end.sensor, end.unix_time, end.earlier_offers);
  return text;
}

TEST(KnownLines, ChangeNoReadingAndNoVerdict) {
  const Campus campus = parse_campus(R"({"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{"name": "temperature", "unit": "degC", "min": -40, "max": 125, "resolution": 0.01,
                 "error_codes": [85]},
                {"name": "count", "min": -10, "max": 2000000000, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 1}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 1, "sensors": [
      {"name": "d", "metric": "temperature"}, {"name": "d.b", "metric": "temperature", "hold_s": 60},
      {"name": "d.t", "metric": "count"}, {"name": "d.u", "metric": "count"},
      {"name": "d.unit_b", "metric": "count"}, {"name": "d.status", "metric": "count"}]}]})");
  Mappings mappings;
  mappings.add(
      R"({"measurements": "scaled", "ignore": "rssi", "fields": {"raw": {"as": "b", "scale": 0.1}}})");
  const SensorTable table(campus, campus.segments[0].sensors, {}, mappings);
  // A metric with no unit remembers the first that it is given.
  const SensorTable twin(campus, campus.segments[0].sensors, {}, mappings);
  std::mt19937 random(::testing::UnitTest::GetInstance()->random_seed());
  const auto one_of = [&](const auto& choices) { return choices.at(random() % choices.size()); };
  int linked_count = 0;
  KnownLines::Bookmark bookmark;
  for (int trial = 0; trial < 900; ++trial) {
    KnownLines known(table);
    const std::array own_forms{one_of(forms), one_of(forms)};
    for (Micros now = start; now < start + 48 * 3600 * second; now += 16 * 3600 * second) {
      std::string text;
      for (int line = 0; line < 30; ++line) {
        for (const char character : own_forms.at(random() % 5 / 4)) {
          text += character != '#'    ? std::string(1, character)
                  : random() % 6 == 0 ? std::string(one_of(odd_values))
                                      : fmt::format("{}.5", random() % 99);
        }
        text += random() % 4 == 0 ? std::string(one_of(odd_endings)) : fmt::format(" {}000", now + line / 3);
        text += '\n';
      }
      text.resize(text.size() - random() % 30);
      Batch in_full(twin, now);
      parse_lines(text, 1, {}, in_full);
      Batch by_memory(table, now);
      parse_lines(text, 1, {}, by_memory, &known, trial % 2 == 0 ? &bookmark : nullptr);
      ASSERT_EQ(described(by_memory), described(in_full)) << text;
    }
    linked_count += known.find(0) != nullptr && known.find(0)->next != nullptr ? 1 : 0;
  }
  EXPECT_GT(linked_count, 50);
}

TEST(KnownLines, ALineThatRepeatsKeepsItsSuccessor) {
  const Campus campus = parse_campus(R"({"name": "c", "collector": "c", "relays": ["r"],
    "metrics": [{"name": "count", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 1}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 1,
                  "sensors": [{"name": "a", "metric": "count"}, {"name": "b", "metric": "count"}]}]})");
  const SensorTable table(campus, campus.segments[0].sensors);
  KnownLines known(table);
  Batch batch(table, start);
  parse_lines("a value=1\na value=2\nb value=3\nb value=4\na value=5\na value=6\n", 1, {}, batch, &known);
  EXPECT_EQ(batch.offers.size(), 6);
  EXPECT_EQ(known.find(0)->next, known.find(1));
  EXPECT_EQ(known.find(1)->next, known.find(0));
}

}  // namespace
}  // namespace grove::gateway
