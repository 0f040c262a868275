#include "protocol/collector/retirement.h"

#include <gmock/gmock.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using testing::PlainJournal;
using testing::sensor_range;

// Journal 1 has the first two sensors of a segment, all of which is retired.
class RetirementTest : public ::testing::Test, public testing::LedgerRig {
 protected:
  RetirementTest() { first.serve(1, sensor_range(0, 2)); }

  Retirement decide() const {
    const SensorSet segment = sensor_range(0, 4);
    return narrow_down(segment, {leases_binding(segment, ledger)},
                       signs_of_life(segment, ledger, board, waiting, now));
  }
  void wait_as(const journal::HostName& host, const std::vector<journal::HostName>& members) {
    HostReport report{.journal = 1, .proposal = 9, .host = {host}, .is_doubtful = true};
    report.roster.roster.revision = {0, 1};
    for (const journal::HostName& member : members) report.roster.roster.members.push_back({member});
    commit(GatewayReport{0, report});
    waiting.note({0, report}, ledger.journals(), now);
  }

  PlainJournal first{*this, 1, 0};
  WaitingMembers waiting;
  TroubleBoard board;
};

TEST_F(RetirementTest, AJournalWithoutALeaseIsSparedWhileItAsks) {
  PlainJournal other(*this, 2, 0);
  other.want(sensor_range(2, 4)).tell();
  waiting.note(other.report(), ledger.journals(), now);
  EXPECT_THAT(decide().journals, ElementsAre(1));
  pass(10 * second);
  EXPECT_THAT(decide().journals, ElementsAre(1, 2));
}

TEST_F(RetirementTest, ACopyThatIsKeptIsNotRetiredThroughItsOffer) {
  first.want(sensor_range(0, 4)).tell();
  wait_as("a", {"a", "b"});
  EXPECT_THAT(decide().kept.at(0).hosts, ElementsAre("a"));
  EXPECT_THAT(decide().journals, IsEmpty());
}

TEST_F(RetirementTest, ACopyIsKeptBesideAGatewayThatServesTheSameSegment) {
  PlainJournal(*this, 2, 0).serve(2, sensor_range(2, 4));
  board.note_alive(2, second);
  wait_as("a", {"a", "b"});
  const LifeCheck check{leases_binding(sensor_range(0, 4), ledger)};
  EXPECT_FALSE(check.objection(signs_of_life(sensor_range(0, 4), ledger, board, waiting, now)));
  EXPECT_EQ(decide().kept.at(0).journal, 1);
  EXPECT_THAT(decide().journals, IsEmpty());
}

TEST_F(RetirementTest, AllMembersThatWaitAreKept) {
  for (const char* const host : {"a", "c"}) wait_as(host, {"a", "b", "c"});
  EXPECT_THAT(decide().journals, IsEmpty());
  commit(decide().kept.at(0));
  EXPECT_THAT(ledger.journals().all().at(1).keeper.roster().names(), ElementsAre("a", "c"));
}

}  // namespace
}  // namespace grove
