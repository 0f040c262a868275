#include <gmock/gmock.h>

#include <random>

#include "io/http/prometheus_text.h"
#include "nodes/api/event_reader.h"
#include "nodes/api/query.h"
#include "nodes/api/sums_frame.h"
#include "results/rate_meter.h"

namespace grove {
namespace {

TEST(SumsFrames, SurviveAnyWidthAndAnySplit) {
  std::mt19937_64 random(1);
  std::vector<SumsFrame> tables(129);
  std::vector<std::vector<store::Sums>> cells(tables.size());
  Bytes stream;
  for (unsigned bits = 0; bits < tables.size(); ++bits) {
    const auto number = [&] { return bits == 0 ? 0 : (Uint128{random()} << 64 | random()) >> (128 - bits); };
    cells[bits].resize(2 * std::size_t{bits % 3});
    tables[bits] = {{bits, bits + bits % 3}, 2, cells[bits]};
    for (store::Sums& cell : cells[bits]) cell = {number(), number(), random() % 2, random() >> bits % 64};
    PackedSums packed(tables[bits].rounds.size(), 2, PackedSums::widths_for(cells[bits]));
    packed.add_columns(cells[bits]);
    append_sums_frame(tables[bits].rounds, packed, 0, stream);
  }
  SumsFrameReader reader;
  std::size_t next = 0;
  for (ByteView rest = stream; !rest.empty();) {
    const std::size_t size = std::min<std::size_t>(rest.size(), random() % 200);
    reader.feed(rest.first(size));
    rest = rest.subspan(size);
    for (const SumsFrame* table = nullptr; (table = reader.next()) != nullptr; ++next) {
      EXPECT_EQ(table->rounds, tables[next].rounds);
      EXPECT_TRUE(std::ranges::equal(table->cells, cells[next])) << next;
    }
  }
  EXPECT_EQ(next, tables.size());
}

TEST(Events, AreGivenOnlyWhenWhole) {
  const std::string text =
      "event: final\nid: 8\ndata: a\ndata: b\n\nevent: provisional\ndata: c\n\nevent: final\nid: 9\ndata: "
      "d\n";
  for (std::size_t split = 0; split <= text.size(); ++split) {
    std::vector<std::string> seen;
    const auto keep = [&](const EventReader::Event& event) {
      seen.push_back(event.name + " " + event.id + " " + event.data);
      return true;
    };
    EventReader reader;
    reader.feed(text.substr(0, split), keep);
    reader.feed(text.substr(split), keep);
    EXPECT_THAT(seen, testing::ElementsAre("final 8 a\nb\n", "provisional 8 c\n"));
  }
}

TEST(Times, ADateWithoutDashesIsNotTakenForSeconds) {
  for (const char* text : {"2030", "203001", "20300131", "203001310800", "20300131080000"})
    EXPECT_THROW(parse_time(text, "since"), UserError) << text;
  EXPECT_EQ(parse_time("20300131.0", "since"), 20'300'131 * second);
  EXPECT_EQ(parse_time("2030013108", "since"), 2'030'013'108 * second);
}

TEST(Times, UnixTimesAreReadInTheirOwnUnitOrRefused) {
  for (const char* text :
       {"1896076800.25", "1896076800250", "1896076800250000", "1896076800250000000", "1.89607680025e12"})
    EXPECT_EQ(parse_time(text, "since"), 1'896'076'800'250 * millisecond) << text;
  EXPECT_EQ(parse_time("99999999999", "until"), 99'999'999'999 * second);
  for (const char* text : {"189607680025", "18960768002500", "18960768002500000", "18960768002500000000"})
    EXPECT_THROW(parse_time(text, "since"), UserError) << text;
}

TEST(Times, AreReadWithTheirZone) {
  constexpr Micros eight_utc = 1'896'076'800 * second;
  for (const char* text : {"1896076800", "2030-01-31T08:00:00Z", "2030-01-31T09:30:00+01:30",
                           "2030-01-31T09:00:00 01:00", "2030-01-30T23:00:00.000-09:00"}) {
    EXPECT_EQ(parse_time(text, "since"), eight_utc) << text;
  }
  EXPECT_EQ(parse_time("2030-01-31T08:00:00.025Z", "since"), eight_utc + 25 * millisecond);
  EXPECT_EQ(parse_time("2030-01-31", "since"), eight_utc - 8 * 3600 * second);
  for (const char* text : {"", "2030-02-30", "2030-01-31T08:00:00", "2030-01-31T24:00:00Z", "1e99", "-5"}) {
    EXPECT_THROW(parse_time(text, "since"), UserError) << text;
  }
}

TEST(Times, WithoutAZoneAreInTheGivenOne) {
  constexpr Micros eight_utc = 1'896'076'800 * second;
  for (const char* text : {"2030-01-31T09:00:00", "2030-01-31T09:00", "2030-01-31 09:00:00.000",
                           "2030-01-31 08:00Z", "2030-01-31 03:00:00-05:00", "2030-01-31T10:00:00 02:00"}) {
    EXPECT_EQ(parse_time(text, "since", absl::FixedTimeZone(3600)), eight_utc) << text;
  }
}

TEST(Durations, NeedAUnit) {
  EXPECT_EQ(parse_duration("250ms", "last"), 250 * millisecond);
  EXPECT_EQ(parse_duration("1.5m", "last"), 90 * second);
  for (const char* text : {"", "5", "0s", "-1s", "m", "1e30d"}) {
    EXPECT_THROW(parse_duration(text, "last"), UserError) << text;
  }
}

TEST(Prometheus, TextStaysInsideItsLabel) {
  PrometheusText out;
  out.metric("a_total", "Help.");
  out.sample(1.5, {{label_name("tag_", "room no"), "x\"} 1\n\\"}, {"b", ""}});
  EXPECT_EQ(out.text(),
            "# HELP a_total Help.\n# TYPE a_total counter\na_total{tag_room_20no=\"x\\\"} 1\\n\\\\\",b=\"\"} "
            "1.5\n");
}

TEST(Rate, HoldsBetweenSlowRoundsAndFallsToZeroWhenTheyStop) {
  RateMeter meter;
  Micros now = 0;
  for (; now <= 1000 * second; now += second) {
    meter.add(now, now % (60 * second) == 0 ? 1 : 0, 240 * second);
    if (now >= 60 * second) {
      EXPECT_DOUBLE_EQ(meter.per_s(), 1.0 / 60) << now;
    }
  }
  for (; now <= 1500 * second; now += second) meter.add(now, 0, 240 * second);
  EXPECT_EQ(meter.per_s(), 0);
}

}  // namespace
}  // namespace grove
