#include "results/sums_listing.h"

#include "results/two_floors.h"

namespace grove {
namespace {

using Rows = std::map<Round, std::vector<store::Sums>>;

std::vector<store::Sums> unpack(ByteView row, const PackedSums::Widths& widths) {
  const auto take = [&](std::size_t field) {
    Uint128 number = 0;
    for (std::size_t byte = widths[field]; byte > 0; --byte) number = number << 8 | row[byte - 1];
    row = row.subspan(widths[field]);
    return number;
  };
  std::vector<store::Sums> cells;
  while (!row.empty()) {
    const auto count = static_cast<std::uint64_t>(take(0));
    cells.push_back({take(1), take(2), static_cast<std::uint64_t>(take(3)), count});
  }
  return cells;
}

void expect_rows_of_a_listing(const View& view, RoundRange rounds, std::size_t spare_bytes) {
  Rows expected;
  Listing listing(0);
  listing.choose(store::Columns::first(view.campus().series.size()));
  const Round end = listing.list_final(view, rounds, [&](const Item& item) {
    const std::span<const store::Sums> sums = item.table->sums(item.row);
    expected[item.rounds.first].assign(sums.begin(), sums.end());
    return true;
  });

  Rows found;
  const auto take_rows = [&](RoundRange run, const PackedSums& table, std::size_t row) {
    EXPECT_TRUE(found.empty() || found.rbegin()->first < run.first);
    for (Round round = run.first; round < run.end; ++round)
      found[round] = unpack(table.row(row++), table.widths());
  };
  Quota spare(spare_bytes);
  EXPECT_EQ(SumsListing(spare).list_final(view, rounds, take_rows), end);
  EXPECT_EQ(found, expected);
  EXPECT_TRUE(Quota::Share(spare).try_take(spare_bytes));
}

TEST(SumsListing, GivesTheRowsOfAListingThroughGapsAndGrowingNumbers) {
  LoggedCampus logged(two_floors(R"("min": 0, "max": 1e12, "resolution": 1)"), scratch_folder());
  logged.attach_all();
  // The second floor's values gain a bit every 500 rounds, so a table is often begun too narrow.
  const auto value_of = [](SensorId sensor, Round round) -> std::optional<std::uint64_t> {
    if (round % 3000 >= 2700 || (round + sensor) % 7 == 0) return std::nullopt;
    return sensor < 3 ? round % 5 : (std::uint64_t{1} << round / 500) + round;
  };
  for (Round first = 0; first < 19'000; first += 500) report_all(logged, {first, first + 500}, value_of);
  logged.report(0, {19'000, 19'010}, value_of);

  for (const bool is_flushed : {false, true}) {
    if (is_flushed) logged.store().keep_up();
    for (const RoundRange rounds : {RoundRange{0, no_round}, {2750, 3001}, {2900, 2950}, {19'005, 19'020}})
      expect_rows_of_a_listing(logged.view(), rounds, 1 << 20);
  }
}

TEST(SumsListing, GivesThemForThousandsOfSeriesWithOrWithoutSpareMemory) {
  std::string sensors;
  for (int room = 0; room < 3000; ++room) {
    sensors += fmt::format(R"({}{{"name": "s{}", "metric": "t", "tags": {{"room": "{}"}}}})",
                           room == 0 ? "" : ",", room, room);
  }
  LoggedCampus logged(
      parse_campus(fmt::format(R"({{"name": "c", "group_by": ["room"], "collector": "collector",
    "metrics": [{{"name": "t", "unit": "degC", {}}}], "relays": ["r"],
    "links": [{{"a": "r", "b": "collector", "mbps": 10}}],
    "segments": [{{"name": "s", "relays": ["r"], "mbps": 10, "sensors": [{}]}}]}})",
                               metric_with_extremes, sensors)),
      scratch_folder());
  logged.attach_all();
  for (Round first = 0; first < 100; first += 10) logged.report(0, {first, first + 10}, mixed_value);
  ASSERT_EQ(logged.view().final_below, 100);
  for (const std::size_t spare_bytes : {0, 1 << 20, 1 << 30})
    expect_rows_of_a_listing(logged.view(), {3, no_round}, spare_bytes);
}

}  // namespace
}  // namespace grove
