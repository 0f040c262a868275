#include <fstream>

#include "io/net/event_loop.h"
#include "results/two_floors.h"

namespace grove {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

void lose(const std::filesystem::path& blocks) { remove_all(blocks); }

class Store : public testing::Test {
 protected:
  Store() { logged.attach_all(); }

  LoggedCampus logged{two_floors(), scratch_folder()};
};

TEST_F(Store, ReplaysFromAnyCheckpointThatItHasFlushed) {
  std::vector<LoggedCampus::Checkpoint> checkpoints;
  for (Round first = 0; first < 6000; first += 1000) {
    report_untidily(logged, {first, first + 1000}, first);
    logged.report(0, {first, first + 1}, mixed_value);  // Rejected, in the chapter of the checkpoint.
    checkpoints.push_back(logged.checkpoint());
  }
  for (const std::size_t i : {5, 0, 3, 3, 1}) {
    logged.store().keep_up();
    logged.restart(checkpoints[i]);
    EXPECT_EQ(logged.store().flushed(), checkpoints.back().index);
    expect_exact(logged, {0, 6000});
  }
}

TEST_F(Store, MakesLostBlocksAgainFromAWholeLog) {
  report_untidily(logged, {0, 3000}, 3);
  logged.store().keep_up();
  logged.restart({}, lose);
  expect_exact(logged, {0, 3000});
}

TEST_F(Store, WithoutPeersRefusesToStartWithoutItsResults) {
  report_all(logged, {0, 100});
  logged.store().keep_up();
  const LoggedCampus::Checkpoint cut = logged.checkpoint();
  const auto ruin = [](const auto& blocks) { std::ofstream(blocks / "manifest") << std::string(999, 'x'); };
  EXPECT_THAT([&] { logged.restart(cut, ruin); }, ThrowsMessage<UserError>(HasSubstr("manifest")));
  EXPECT_THAT([&] { logged.restart(cut, lose); }, ThrowsMessage<UserError>(HasSubstr("lacks the results")));
}

TEST_F(Store, ShowsNothingOfBlocksThatAreAheadAndRefusesAnotherLog) {
  report_all(logged, {0, 100});
  const LoggedCampus::Checkpoint fork = logged.checkpoint();
  report_all(logged, {100, 200});
  logged.store().keep_up();
  logged.cut_log_after(fork);
  logged.restart(fork);
  logged.unix_time += second;
  logged.report(0, {100, 110}, mixed_value);
  EXPECT_FALSE(logged.store().is_current());
  EXPECT_EQ(logged.view().snapshot, nullptr);
  EXPECT_THROW(logged.report(1, {100, 110}, mixed_value), ResultsAhead);
}

class Retention : public testing::Test {
 protected:
  Retention() {
    logged.store().set_expiry({});
    logged.attach_all();
  }

  static constexpr Round hour = 3600;

  // Returns the time just after.
  Micros pass_an_hour(std::initializer_list<SegmentId> present) {
    logged.unix_time += hour * second;
    for (const Round end = next + hour; next < end; next += 900) {
      for (const SegmentId segment : present) logged.report(segment, {next, next + 900}, mixed_value);
    }
    logged.store().keep_up();
    return logged.unix_time + 1;
  }
  void expire(const Expiry& expiry) {
    logged.store().set_expiry(expiry);
    logged.store().keep_up();
  }
  bool has(RoundRange rounds) try {
    return total_of(logged.view(), rounds) == true_totals(rounds);
  } catch (const store::RoundsDropped&) {
    return false;
  }

  LoggedCampus logged{
      two_floors(plain_metric, 2,
                 R"("round_ms": 1000, "origin": "2023-11-14T22:00:00Z", "retention_s": 3600,)"),
      scratch_folder()};
  Round next = 0;
};

TEST_F(Retention, DoesNotWaitForASiteWhoseBacklogThenCountsInWhatIsKept) {
  const Micros after_first = pass_an_hour({0});
  pass_an_hour({0});
  const std::size_t blocks = logged.view().snapshot->manifest().blocks.size();
  expire({after_first});
  EXPECT_EQ(logged.view().final_below, 0);
  EXPECT_LT(logged.view().snapshot->manifest().blocks.size(), blocks);

  for (Round first = 0; first < next; first += 900) logged.report(1, {first, first + 900}, mixed_value);
  for (int start = 0; start < 2; ++start) {
    EXPECT_THROW(list(logged, {hour - 1, next}), store::RoundsDropped);
    expect_exact(logged, {hour, next});
    EXPECT_TRUE(has({0, next}) && has({60, 120}));
    logged.store().keep_up();
    logged.restart(logged.checkpoint());
  }
}

TEST_F(Retention, KeepsEachResolutionForItsOwnTime) {
  const std::array times{pass_an_hour({0, 1}), pass_an_hour({0, 1}), pass_an_hour({0, 1}),
                         pass_an_hour({0, 1})};
  expire({times[2], times[1], times[0]});
  for (const auto [first, length] : {std::pair<Round, Round>(3 * hour, 1), {2 * hour, 60}, {hour, hour}}) {
    EXPECT_TRUE(has({first, first + length})) << length;
    EXPECT_THROW(total_of(logged.view(), {first - length, first}), store::RoundsDropped) << length;
  }
}

// Rounds of over 3.75 s have no level of minutes, and those of over 225 s none of hours.
TEST(RetentionOfLongRounds, KeepsEachResolutionForItsOwnTime) {
  for (const Round round_ms : {3750, 3751, 225'001, 3'600'000}) {
    SCOPED_TRACE(round_ms);
    const std::string settings = fmt::format(
        R"("round_ms": {}, "origin": "2023-11-14T22:00:00Z", "retention_s": 10800,
           "minute_retention_s": 21600, "hour_retention_s": 32400,)",
        round_ms);
    LoggedCampus logged(two_floors(plain_metric, 2, settings), scratch_folder());
    logged.store().set_expiry({});
    logged.attach_all();
    const auto minutes = [&](Round first, Round count) {
      return RoundRange{(first * 60'000 + round_ms - 1) / round_ms,
                        ((first + count) * 60'000 + round_ms - 1) / round_ms};
    };
    for (Round hour = 0; hour < 12; ++hour) {
      logged.unix_time += store::hour;
      report_all(logged, minutes(60 * hour, 60));
      const auto ago = [&](Micros hours) { return logged.unix_time - hours * store::hour; };
      logged.store().set_expiry({ago(3), ago(6), ago(9)});
      logged.store().keep_up();
    }
    const View view = logged.view();
    const auto has = [&](RoundRange rounds) { return total_of(view, rounds) == true_totals(rounds); };
    for (Round hour = 3; hour < 12; ++hour) ASSERT_TRUE(has(minutes(60 * hour, 60))) << hour;
    for (Round minute = 360; minute < 720; ++minute) ASSERT_TRUE(has(minutes(minute, 1))) << minute;
    expect_exact(logged, minutes(540, 180));
    EXPECT_THROW(list(logged, minutes(420, 60)), store::RoundsDropped);
    EXPECT_THROW(total_of(view, minutes(0, 60)), store::RoundsDropped);
  }
}

}  // namespace
}  // namespace grove
