#include "protocol/ledger/stints.h"

#include <gmock/gmock.h>

#include "protocol/ledger/ledger.h"
#include "protocol/seats/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"

namespace grove {
namespace {

using ::testing::ElementsAre;

struct StintsTest : ::testing::Test {
  StintsTest() { commit(SetCampus{testing::six_sensors()}); }
  Ledger::Outcome commit(const Command& command) {
    constexpr Micros now = 1'800'000'000 * second;
    Ledger::Outcome outcome = ledger.apply(command, now);
    ledger.finish_entry(true, now);
    return outcome;
  }
  // Gives the incarnation.
  std::uint64_t ask(RunId run, RoundRange offered = {}) {
    const Campus& campus = *ledger.campus();
    AttachSource request{campus.sensors[0].segment,
                         {1, false, false, sensors, sensors_digest(campus, sensors), offered}};
    request.dating.run = run;
    return std::get<Grant>(commit(request)).incarnation;
  }
  bool report(std::uint64_t incarnation, RoundRange rounds) {
    return std::get<bool>(commit(testing::uniform_partial(sensors, rounds, incarnation)));
  }
  std::vector<RunId> runs_told_to(RunId run) const {
    const Lease& lease = *ledger.leases().find(1);
    const std::vector<Stint> stints = lease.stints.told_to(run, 0, lease.passed(ledger.frontiers()));
    std::vector<RunId> runs(6);
    for (Round round = 0; round < runs.size(); ++round)
      runs[round] = run_that_passed(stints, round).value_or(run);
    return runs;
  }

  SensorSet sensors = testing::sensor_range(0, 4);
  Ledger ledger;
};

TEST_F(StintsTest, TheLedgerKnowsWhichRunPassedEachRound) {
  const std::uint64_t first = ask(7);
  ASSERT_TRUE(report(first, {0, 2}));
  ASSERT_EQ(ask(7), first);
  ASSERT_TRUE(report(first, {5, 6}));
  const std::uint64_t twin = ask(8);
  EXPECT_FALSE(report(first, {2, 3})) << "it was on its way";
  ASSERT_TRUE(report(twin, {2, 3}));
  ask(7, {4, 4});
  EXPECT_THAT(runs_told_to(7), ElementsAre(7, 7, 8, 7, 7, 7));
  EXPECT_THAT(runs_told_to(8), ElementsAre(7, 7, 8, 7, 8, 7));

  Bytes checkpoint;
  ByteWriter out(checkpoint);
  ledger.save(out);
  ByteReader in(checkpoint);
  ledger.load(in);
  EXPECT_THAT(runs_told_to(8), ElementsAre(7, 7, 8, 7, 8, 7));
}

TEST_F(StintsTest, ForgottenRoundsAreOfNoRun) {
  Stints stints(1);
  const Round end = Stints::max_kept + 2;
  for (Round round = 1; round <= end; ++round) stints.begin(round + 1, RoundSet({0, round}));
  const std::vector<Stint> told = stints.told_to(end + 1, 0, RoundSet({0, end}));
  EXPECT_EQ(told.size(), Stints::max_kept);
  EXPECT_EQ(run_that_passed(told, 0), 0);
  EXPECT_EQ(run_that_passed(told, 3), 4);
}

}  // namespace
}  // namespace grove
