#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <random>

#include "results/logged_campus.h"
#include "results/missing.h"
#include "results/row_writer.h"

// A small campus whose right results are known, and ways to fill and read it.
namespace grove {

inline constexpr SegmentId segment_count = 2;

// Sensors 0 to 2 on floor 1, and 3 and 4 on floor 2.
inline Campus two_floors(std::string_view metric = R"("min": -40, "max": 125, "resolution": 0.01)",
                         int on_floor_2 = 2, std::string_view more = "") {
  return parse_campus(fmt::format(R"({{"name": "c", {2} "metrics": [{{"name": "t", "unit": "degC", {0}}}],
    "group_by": ["floor"], "collector": "collector", "relays": ["r"],
    "links": [{{"a": "r", "b": "collector", "mbps": 10}}],
    "segments": [
      {{"name": "s1", "relays": ["r"], "mbps": 10, "tags": {{"floor": "1", "building": "=A1"}},
        "sensors": [{{"name": "a", "metric": "t", "count": 3}}]}},
      {{"name": "s2", "relays": ["r"], "mbps": 10, "tags": {{"floor": "2", "building": "=A1"}},
        "sensors": [{{"name": "b", "metric": "t", "count": {1}}}]}}]}})",
                                  metric, on_floor_2, more));
}

inline std::filesystem::path scratch_folder() {
  return testing::TempDir() + "grove-results-" + std::to_string(getpid());
}

inline std::optional<std::uint64_t> mixed_value(SensorId sensor, Round round) {
  const std::uint64_t mixed = (round * 7919 + sensor * 104729) % 16501;
  return mixed % 11 == 0 && sensor != 0 ? std::nullopt : std::optional(mixed);
}

inline std::optional<std::uint64_t> nothing(SensorId, Round) { return std::nullopt; }

inline constexpr std::string_view plain_metric = R"("min": -40, "max": 125, "resolution": 0.01)";
inline constexpr std::string_view metric_with_extremes =
    R"("min": -40, "max": 125, "resolution": 0.01, "extremes": true)";

struct CellTotals : store::Sums {
  Extremes extremes;

  void operator+=(const CellTotals& other) {
    Sums::operator+=(other);
    extremes.merge(other.extremes);
  }
  bool operator==(const CellTotals&) const = default;
};

inline std::vector<CellTotals> totals_in(const Item& item) {
  std::vector<CellTotals> totals(item.table->column_count);
  for (std::size_t i = 0; i < totals.size(); ++i) totals[i] = {item.at(i).sums, item.at(i).extremes};
  return totals;
}

// By series.
inline std::vector<CellTotals> total_of(const View& view, RoundRange rounds) {
  store::Table table;
  read_windows(view, store::Columns::first(view.campus().series.size()), {&rounds, 1}, table);
  return totals_in({&table});
}

inline CellTotals totals_of(std::uint64_t steps, SensorId sensor, bool has_extremes) {
  return {{.sum = steps, .sum_squares = Uint128{steps} * steps, .count = 1},
          has_extremes ? Extremes::of(steps, sensor) : Extremes{}};
}

inline std::vector<CellTotals> true_totals(RoundRange rounds, bool has_extremes = false) {
  std::vector<CellTotals> totals(2);
  for (Round round = rounds.first; round < rounds.end; ++round) {
    for (SensorId sensor = 0; sensor < 5; ++sensor) {
      if (const auto value = mixed_value(sensor, round)) {
        totals[sensor / 3] += totals_of(*value, sensor, has_extremes);
      }
    }
  }
  return totals;
}

inline void report_all(LoggedCampus& logged, RoundRange rounds,
                       const LoggedCampus::ValueOf& value_of = mixed_value) {
  for (SegmentId segment = 0; segment < segment_count; ++segment) logged.report(segment, rounds, value_of);
}

// Segments report at their own pace, with resends that are rejected, over many chapters.
inline void report_untidily(LoggedCampus& logged, RoundRange rounds, unsigned seed) {
  std::mt19937 random(seed);
  std::array<Round, segment_count> next = {rounds.first, rounds.first};
  while (std::ranges::min(next) < rounds.end) {
    const SegmentId segment = random() % 3 == 0 ? 1 : 0;
    const RoundRange run = intersection({next[segment], next[segment] + 1 + random() % 40}, rounds);
    if (run.empty()) continue;
    if (random() % 5 == 0) logged.start_chapter();
    const Partial partial = logged.partial({&segment, 1}, run, mixed_value);
    logged.commit(random() % 4 == 0 ? std::vector<Command>{partial, partial} : std::vector<Command>{partial});
    next[segment] = run.end;
  }
}

struct Listed {
  RoundRange rounds;
  bool final = false;
  std::vector<CellTotals> totals;
  Round closes_at = 0;
};

inline void list_all(const View& view, ChosenColumns columns, RoundRange rounds, Micros window,
                     const Listing::Visit& visit) {
  Listing listing(window);
  listing.choose(std::move(columns), 1);
  rounds.first = listing.list_final(view, rounds, visit);
  listing.list_provisional(view, rounds, visit);
}

inline std::vector<Listed> list(LoggedCampus& logged, RoundRange rounds = {0, no_round}, Micros window = 0) {
  std::vector<Listed> listed;
  const View view = logged.view();
  list_all(view, store::Columns::first(view.campus().series.size()), rounds, window, [&](const Item& item) {
    listed.push_back({item.rounds, item.final, totals_in(item), item.closes_at});
    return true;
  });
  return listed;
}

inline std::string text_of(LoggedCampus& logged, RoundRange rounds, Format format, const Filter& filter = {},
                           Micros window = 0) {
  const View view = logged.view();
  RowWriter writer(Selection(view.timeline, filter), format, window != 0);
  std::string text;
  list_all(view, writer.selection().columns(), rounds, window, [&](const Item& item) {
    writer.write(view, item, "", "\n", text);
    return true;
  });
  return text;
}

inline void expect_exact(LoggedCampus& logged, RoundRange rounds) {
  const std::vector<Listed> listed = list(logged, rounds);
  ASSERT_EQ(listed.size(), rounds.size());
  for (Round round = rounds.first; round < rounds.end; ++round) {
    const Listed& item = listed[round - rounds.first];
    ASSERT_TRUE(item.final && item.rounds.first == round && item.totals == true_totals(item.rounds)) << round;
  }
  std::mt19937 random(1);
  for (int i = 0; i < 50; ++i) {
    const auto [first, end] = std::minmax({random() % rounds.size(), random() % rounds.size()});
    const RoundRange part{rounds.first + first, rounds.first + end + 1};
    ASSERT_TRUE(total_of(logged.view(), part) == true_totals(part)) << part.first;
  }
}

}  // namespace grove
