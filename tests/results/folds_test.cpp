#include "results/two_floors.h"

namespace grove {
namespace {

constexpr Round stride = 50;
constexpr Round shift = 1500;

// A third of each floor's readings is on time, and the rest comes in two waves. The parameter is whether the
// metric has extremes.
struct Folding : testing::TestWithParam<bool> {
  Folding() {
    for (const SegmentId segment : {0, 1}) logged.attach(segment, 0, /*binding=*/true);
    seal(0);
  }

  Partial share(SegmentId segment, RoundRange rounds, Round part) const {
    return logged.partial({&segment, 1}, rounds, [&](SensorId sensor, Round round) {
      return sensor < 5 && (sensor + round) % 3 == part ? value_of(sensor, round) : std::nullopt;
    });
  }
  void seal(Round below) {
    logged.commit({logged.supplement(0, below, {}), logged.supplement(1, below, {})});
  }
  void report_until(Round end) {
    for (; sent_below < end; sent_below += stride) {
      logged.start_chapter();
      for (const SegmentId segment : {0, 1}) {
        Partial rows = share(segment, {sent_below, sent_below + stride}, 0);
        for (Round part = 1; part <= 2 && part * shift <= sent_below; ++part) {
          Partial& wave =
              rows.waves.emplace_back(share(segment, wave_rounds(rows.rounds, part * shift), part));
          wave.shift = part * shift;
          wave.skips.clear();
        }
        logged.commit({rows});
      }
      if (sent_below >= 2 * shift) seal(sent_below + stride - 2 * shift);
      if (sent_below % 1000 == 0) logged.store().keep_up();
    }
    logged.store().keep_up();
  }

  // What had come of a round once the rows before `rows_end` were in the log.
  std::vector<Totals> totals_by(Round rows_end, Round round) const {
    std::vector<Totals> totals(logged.ledger().campus()->series.size());
    for (SensorId sensor = 0; sensor < 5; ++sensor) {
      const auto value = value_of(sensor, round);
      if (value && round + (sensor + round) % 3 * shift < rows_end)
        totals[sensor / 3] += totals_of(*value, sensor, GetParam());
    }
    return totals;
  }
  // Returns how many entries that took from the log.
  std::size_t read_exactly(const View& view, Round rows_end, RoundRange rounds) {
    const std::size_t before = logged.entries_read;
    for (RoundTable table; !rounds.empty(); rounds.first = table.rounds.end) {
      logged.store().reader().read_some(view, overlap(rounds, {0, rounds.first + 300}), table);
      for (Round round = table.rounds.first; round < table.rounds.end; ++round) {
        std::vector<Totals> found(table.series_count);
        for (std::size_t id = 0; id < found.size(); ++id)
          found[id] = {table.row(round)[id], GetParam() ? table.extremes_row(round)[id] : Extremes{}};
        EXPECT_TRUE(found == totals_by(rows_end, round)) << round;
        if (HasFailure()) return 0;
      }
    }
    return logged.entries_read - before;
  }
  std::size_t read_exactly(RoundRange rounds) { return read_exactly(logged.view(), sent_below, rounds); }

  LoggedCampus logged{two_floors(GetParam() ? metric_with_extremes : plain_metric), scratch_folder()};
  LoggedCampus::ValueOf value_of = mixed_value;
  Round sent_below = 0;
};

INSTANTIATE_TEST_SUITE_P(, Folding, testing::Bool());

TEST_P(Folding, LeavesOnlyTheOpenChapterToBeReadFromTheLog) {
  report_until(20'000);
  EXPECT_EQ(logged.view().final_below, 17'000);
  EXPECT_LE(read_exactly({0, 20'000}), 3);
  EXPECT_TRUE(logged.store().summaries().total(logged.view(), {77, 9'999}) ==
              true_totals({77, 9'999}, GetParam()));
}

TEST_P(Folding, ShowsAnOlderViewNothingThatCameLater) {
  report_until(6'000);
  const View older = logged.view();
  report_until(7'000);
  read_exactly(older, 6'000, {0, 7'000});
  report_until(12'000);
  read_exactly(older, 6'000, {0, 7'000});
}

TEST_P(Folding, KeepsItsFoldsAcrossARestartAndStartsNoneOfRoundsThatHadBegun) {
  report_until(10'000);
  logged.restart(logged.checkpoint());
  report_until(20'000);
  EXPECT_EQ(read_exactly({0, 6'000}), 0);
  read_exactly({6'000, 11'000});
  EXPECT_EQ(read_exactly({11'000, 16'000}), 0);
}

TEST_P(Folding, ForgetsALogThatWasCut) {
  const LoggedCampus::Checkpoint base = logged.checkpoint();
  report_until(10'000);
  logged.cut_log_after(base);
  logged.restart(base);
  logged.unix_time += second;
  value_of = [](SensorId sensor, Round round) { return mixed_value(sensor, round + 1); };
  sent_below = 0;
  for (const Round end : {500, 10'000}) {
    report_until(end);
    read_exactly({0, end});
  }
}

}  // namespace
}  // namespace grove
