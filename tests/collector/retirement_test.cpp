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
  std::optional<SegmentId> objection() const {
    const SensorSet segment = sensor_range(0, 4);
    return LifeCheck{leases_binding(segment, ledger)}.objection(
        signs_of_life(segment, ledger, board, waiting, now));
  }
  void wait_as(const journal::HostName& host, const std::vector<journal::HostName>& members,
               bool is_primary = false) {
    HostReport report{
        .journal = 1, .proposal = 9, .host = {host}, .is_primary = is_primary, .is_doubtful = true};
    report.roster.roster.revision = {0, 1};
    for (const journal::HostName& member : members) report.roster.roster.members.push_back({member});
    commit(GatewayReport{0, report});
    waiting.note({0, report}, ledger, now);
  }

  PlainJournal first{*this, 1, 0};
  WaitingMembers waiting;
  TroubleBoard board;
};

TEST_F(RetirementTest, AJournalWithoutALeaseIsSparedWhileItAsks) {
  PlainJournal other(*this, 2, 0);
  other.want(sensor_range(2, 4)).tell();
  waiting.note(other.report(), ledger, now);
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

TEST_F(RetirementTest, ASilentSurvivorThatARestoreHasStruckOffDoesNotPreventIt) {
  wait_as("a", {"a", "b"});
  commit(Survivor{1, "a", ledger.standstill_of(1)});
  LostLog lost = ledger.as_lost();
  lost.journals.at(1).hosts.clear();
  restore(checkpoint());
  commit(lost);
  pass(RollCall::duration);
  EXPECT_THAT(decide().kept, IsEmpty());
  EXPECT_THAT(decide().journals, ElementsAre(1));
}

TEST_F(RetirementTest, ACopyIsKeptBesideAGatewayThatServesTheSameSegment) {
  PlainJournal(*this, 2, 0).serve(2, sensor_range(2, 4));
  board.note_alive(2, second);
  wait_as("a", {"a", "b"});
  EXPECT_FALSE(objection());
  EXPECT_EQ(decide().kept.at(0).journal, 1);
  EXPECT_THAT(decide().journals, IsEmpty());
}

TEST_F(RetirementTest, ALostGatewayIsRetiredBesideOneThatServesTheSameSegment) {
  PlainJournal(*this, 2, 0).serve(2, sensor_range(2, 4));
  board.note_alive(2, second);
  EXPECT_FALSE(objection());
  EXPECT_THAT(decide().journals, ElementsAre(1));
  EXPECT_EQ(decide().sensors, sensor_range(0, 2));
  board.note_alive(1, second);
  EXPECT_EQ(objection(), 0);
}

TEST_F(RetirementTest, AGatewayThatHasGivenTheSegmentUpIsNotMeantThere) {
  PlainJournal(*this, 1, 1).want({}).tell();
  commit(GatewayReport{1, HostReport{.journal = 1, .proposal = 9, .host = {"a"}}});
  wait_as("a", {"a", "b"});
  ASSERT_FALSE(decide().kept.empty());
  EXPECT_THAT(signs_of_life(sensor_range(4, 6), ledger, board, waiting, now), IsEmpty());
}

TEST(LifeCheck, ALostSenderExcusesOnlyTheGatewayOfItsOwnSegment) {
  const LifeCheck check{{1, 2}};
  const SignOfLife sender{.segment = 0, .incarnation = 1};
  SignOfLife gateway{.segment = 0, .heard_at = second, .incarnation = 2, .journal = 7};
  EXPECT_FALSE(check.objection(std::array{sender, gateway}));
  gateway.segment = 1;
  EXPECT_EQ(check.objection(std::array{sender, gateway}), 1);
}

TEST(LifeCheck, ALostGatewayIsRetiredThoughItsSuccessorHasAllItsSensors) {
  const std::array signs{SignOfLife{0, std::nullopt, 1, sensor_range(0, 2), 7},
                         SignOfLife{0, second, 2, sensor_range(0, 4), 8}};
  const Retirement left = narrow_down(sensor_range(0, 4), {{1, 2}}, signs);
  EXPECT_THAT(left.journals, ElementsAre(7));
  EXPECT_EQ(left.sensors, sensor_range(0, 2));
}

TEST(LifeCheck, SoIsOneThatHasNoLease) {
  const std::array signs{SignOfLife{.segment = 0, .journal = 7},
                         SignOfLife{0, second, 2, sensor_range(0, 4), 8}};
  const Retirement left = narrow_down(sensor_range(0, 4), {{2}}, signs);
  EXPECT_THAT(left.journals, ElementsAre(7));
  EXPECT_TRUE(left.ends_any());
}

// Only the first holder of a sensor is meant, for as long as its lease is open.
TEST_F(RetirementTest, ALostSuccessorIsRetiredWhileItsPredecessorTakesLateReadings) {
  first.want({}).end(1, 5).tell();
  first.attach(1, 5);
  PlainJournal(*this, 2, 0).serve(2, sensor_range(0, 2), 5);
  board.note_alive(1, second);
  EXPECT_FALSE(objection());
  EXPECT_THAT(decide().journals, ElementsAre(2));
}

TEST_F(RetirementTest, ANamedGatewayIsRetiredAloneEvenIfItsRowsWaitForAnother) {
  first.want({}).end(1, 5).tell();
  PlainJournal successor(*this, 2, 0);
  successor.serve(2, sensor_range(0, 2), 5);
  const SensorSet sensors = ledger.seats().sensors_of(2, ledger.seat_view());
  const LifeCheck check{.asked_at = 10 * second, .named = 2};
  const auto signs_at = [&](Micros steady) {
    return signs_of_life(sensors, ledger, board, waiting, now, {2, steady});
  };
  board.note_alive(1, 11 * second);
  waiting.note(successor.report(), ledger, now);
  EXPECT_TRUE(check.objection(signs_at(11 * second))) << "it has asked since the command began";
  pass(10 * second);
  ASSERT_FALSE(check.objection(signs_at(20 * second)));

  const Retirement left = narrow_down(sensors, check, signs_at(20 * second));
  commit(
      Expire{.sensors = left.sensors, .by_operator = true, .journals = left.journals, .only_journals = true});
  EXPECT_TRUE(ledger.seats().is_retired(2));
  EXPECT_TRUE(ledger.leases().find(1)->binds());
}

TEST_F(RetirementTest, APrimaryThatWaitsIsKept) {
  wait_as("a", {"a", "b"}, true);
  board.note_alive(1, second);
  EXPECT_FALSE(objection());
  EXPECT_EQ(decide().kept.size(), 1);
}

// Every member is in doubt for a moment after a start, when its disk may be an old one.
TEST_F(RetirementTest, NoCopyIsGivenUpWhileItsJournalServesElsewhere) {
  wait_as("a", {"a", "b"});
  PlainJournal(*this, 1, 1).tell();
  PlainJournal(*this, 2, 1).serve(2, sensor_range(4, 6));
  board.note_alive(1, second);
  const SensorSet other = sensor_range(4, 6);
  const Retirement left =
      narrow_down(other, {leases_binding(other, ledger)}, signs_of_life(other, ledger, board, waiting, now));
  EXPECT_THAT(left.journals, ElementsAre(2));
  EXPECT_TRUE(left.kept.empty());
}

TEST_F(RetirementTest, AllMembersThatWaitAreKept) {
  for (const char* const host : {"a", "c"}) wait_as(host, {"a", "b", "c"});
  EXPECT_THAT(decide().journals, IsEmpty());
  commit(decide().kept.at(0));
  EXPECT_THAT(ledger.journals().all().at(1).keeper.roster().names(), ElementsAre("a", "c"));
}

TEST_F(RetirementTest, TheLastCopyIsKeptIfItWasHeardWhileTheCommandListened) {
  wait_as("a", {"a", "b"});
  pass(9 * second);
  EXPECT_THAT(decide().journals, IsEmpty());
  EXPECT_THAT(decide().kept.at(0).hosts, ElementsAre("a"));
  pass(second);
  EXPECT_THAT(decide().journals, ElementsAre(1));
}

}  // namespace
}  // namespace grove
