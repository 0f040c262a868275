#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using testing::PlainJournal;
using testing::sensor_range;

// Host a is the primary of journal 1, of the gateway "east", whose sensors have the digest 1.
struct JournalsTest : ::testing::Test, testing::LedgerRig {
  JournalsTest() {
    primary.is_primary = true;
    primary.roster.wanted = {"a"};
    primary.roster.roster = send(primary).roster.value().roster;
    primary.roster.wanted.clear();
  }

  HostAnswer send(const HostReport& report, SegmentId segment = 1) {
    return std::get<HostAnswer>(std::get<GatewayAnswer>(commit(GatewayReport{segment, report})).content);
  }
  JournalId journal_for(const std::string& gateway, std::uint64_t digest, SegmentId segment = 1) {
    const Bytes before = checkpoint();
    const JournalId journal = send({0, 7, gateway, digest, {"b"}}, segment).journal;
    load(before);
    return journal;
  }
  // Returns the report of that second member.
  HostReport add_member_b() {
    HostReport member{1, 7, "east", 1, {"b"}};
    send(member);
    primary.roster.wanted = {"a", "b"};
    member.roster.roster = primary.roster.roster = send(primary).roster.value().roster;
    primary.roster.wanted.clear();
    return member;
  }
  std::vector<std::string> hosts() const {
    std::vector<std::string> names;
    for (const journal::HostEntry& host : ledger.journals().all().at(1).hosts) names.push_back(host.name);
    return names;
  }

  PlainJournal journal{*this, 1, 1};
  HostReport primary{1, 9, "east", 1, {"a"}};
};

TEST_F(JournalsTest, ANewHostJoinsOneOfItsSegmentWithItsNameOrItsSensors) {
  journal.serve(1, sensor_range(4, 6));
  pass(3600 * second);
  EXPECT_EQ(journal_for("east", 2), 1);
  EXPECT_EQ(journal_for("west", 1), 1);
  EXPECT_EQ(journal_for("west", 2), 7);
  EXPECT_EQ(journal_for("east", 1, 0), 7);
}

TEST_F(JournalsTest, OneWithoutSeatsIsJoinedOnlyWhileItIsYoung) {
  EXPECT_EQ(journal_for("east", 1), 1);
  pass(10 * second);
  EXPECT_EQ(journal_for("east", 1), 7);
}

TEST_F(JournalsTest, OneThatIsBegunThroughAnotherSegmentGivesWayBeforeEitherHasSeats) {
  pass(second);
  HostReport twin{0, 7, "east", 1, {"b"}};
  twin.journal = send(twin, 0).journal;
  ASSERT_EQ(twin.journal, 7);
  EXPECT_TRUE(send(twin, 0).has_elder);
  EXPECT_FALSE(send(primary).has_elder);
  pass(10 * second);
  EXPECT_FALSE(send(twin, 0).has_elder) << "the other has not come for its seats";
}

TEST_F(JournalsTest, AHostLeavesARetiredOneOnlyOnceNothingDependsOnItsCopy) {
  journal.serve(1, sensor_range(4, 6));
  commit(ledger.retirement_of(sensor_range(4, 6)));
  EXPECT_EQ(journal_for("east", 1), 7);
  EXPECT_TRUE(send(primary).is_retired);
  primary.is_free = true;
  EXPECT_EQ(send(primary).journal, 9);
}

TEST_F(JournalsTest, ARetiredPrimaryThatWaitsForItsPartnerGoesOnAlone) {
  add_member_b();
  journal.serve(1, sensor_range(4, 6));
  commit(ledger.retirement_of(sensor_range(4, 6)));
  primary.is_doubtful = true;
  EXPECT_THAT(send(primary).roster.value().roster.names(), ElementsAre("a"));
}

TEST_F(JournalsTest, AnUnknownOneIsOfAnotherLogUnlessThisOneWasRestored) {
  const HostReport stranger{5, 7, "west", 2, {"b"}};
  EXPECT_EQ(send(stranger).journal, 0);
  restore(checkpoint());
  EXPECT_EQ(send(stranger).journal, 5);
}

TEST_F(JournalsTest, OnlyAReportWithNewsNeedsAnEntry) {
  primary.roster.committed.index = 99;
  EXPECT_TRUE(ledger.peek({1, primary}, now));
  primary.host.address = "elsewhere:1";
  EXPECT_FALSE(ledger.peek({1, primary}, now));
}

TEST_F(JournalsTest, TheListOfHostsIsBoundedAndNeverLosesAMember) {
  for (char name = 'b'; name <= 'z'; ++name) send({1, 7, "east", 1, {{name}}});
  EXPECT_THAT(hosts(), ElementsAre("a", "t", "u", "v", "w", "x", "y", "z"));
  primary.gone = {"a", "t", "u", "v", "w", "x", "y"};
  send(primary);
  EXPECT_THAT(hosts(), ElementsAre("a", "z"));
  EXPECT_EQ(send({1, 7, "east", 1, {std::string(max_report_text_bytes + 1, 'x')}}).journal, 0);
}

TEST_F(JournalsTest, ASpareThatHasSaidGoodbyeBecomesNoMember) {
  HostReport spare{1, 7, "east", 1, {"b"}};
  spare.gone = {"b"};
  send(spare);
  primary.roster.wanted = {"a", "b"};
  EXPECT_THAT(send(primary).roster.value().roster.names(), ElementsAre("a"));
  spare.gone.clear();
  send(spare);
  EXPECT_THAT(send(primary).roster.value().roster.names(), ElementsAre("a", "b"));
}

TEST_F(JournalsTest, ARefusedReportLeavesNothingBehindThoughItsJournalIsALeasesToken) {
  claim(5, 4, 6, true);
  const Bytes before = checkpoint();
  EXPECT_EQ(send({5, 0, "west", 2, {"b"}}).journal, 0);
  EXPECT_EQ(checkpoint(), before);
  EXPECT_EQ(journal_for("north", 3), 7);
}

TEST_F(JournalsTest, ACopyThatAPersonHasGivenUpDeliversNothing) {
  journal.serve(1, sensor_range(4, 6));
  EXPECT_FALSE(std::get<bool>(commit(KeepCopy{1, {"nobody"}})));
  EXPECT_TRUE(std::get<bool>(commit(KeepCopy{1, {"a"}})));
  EXPECT_FALSE(journal.tell().is_taken);
  EXPECT_EQ(journal.attach(1).grant.state, LeaseState::held);
  journal.told.pass.roster = send(primary).roster.value().roster.revision;
  EXPECT_EQ(journal.attach(1).grant.state, LeaseState::active);
}

TEST_F(JournalsTest, ARetirementThatIsRepeatedSparesTheSuccessor) {
  journal.serve(1, sensor_range(4, 6));
  const Expire retirement = ledger.retirement_of(sensor_range(4, 6));
  commit(retirement);
  PlainJournal successor(*this, 2, 1);
  successor.serve(2, sensor_range(4, 6));
  commit(retirement);
  EXPECT_FALSE(successor.tell().is_retired);
}

TEST_F(JournalsTest, AMemberOfARosterThatARestoreHasLostStaysWithItsPartner) {
  HostReport member{1, 7, "east", 1, {"b"}};
  member.is_free = true;
  member.roster.roster = {{0, 5}, {{"b"}, {"c"}}};
  pass(3600 * second);
  restore(checkpoint());
  EXPECT_EQ(send(member).journal, 1);
  EXPECT_EQ(send(member).journal, 1);
}

TEST_F(JournalsTest, AHostWithoutACopyDoesNotBeginAJournalThatARestoreHasForgotten) {
  HostReport empty{5, 7, "west", 2, {"b"}};
  restore(checkpoint());
  empty.roster = {"b", 1, ledger.roll_call().history(), {{1, 0}}, true, {"b"}, {}, {"b"}};
  EXPECT_FALSE(send(empty).roster);
  empty.is_free = true;
  EXPECT_EQ(send(empty).journal, 7);
}

TEST_F(JournalsTest, AMemberGoesOnAloneIfItsPartnerHadLeftBeforeTheRestore) {
  restore(checkpoint());
  ASSERT_TRUE(std::get<bool>(commit(KeepCopy{1, {"a"}})));
  HostReport member{5, 7, "west", 2, {"b"}};
  member.roster.roster = {{0, 5}, {{"a"}, {"b"}}};
  send(member);
  EXPECT_THAT(send(member).roster.value().roster.names(), ElementsAre("b"));
}

TEST_F(JournalsTest, OneThatItsLastMemberHasLeftGetsNoOfferAndNoHost) {
  pass(10 * second);
  send({0, 2, "east", 1, {"c"}});
  primary.is_free = true;
  ASSERT_EQ(send(primary).journal, 2);
  EXPECT_FALSE(journal.want(sensor_range(4, 6)).tell().offer);
  EXPECT_EQ(journal_for("east", 1), 2);
}

TEST_F(JournalsTest, OneThatItsPrimaryHasLeftIsNotLeftToAMemberWhoseDiskMayBeOld) {
  HostReport member = add_member_b();
  pass(10 * second);
  send({0, 2, "east", 1, {"c"}});
  primary.is_free = true;
  ASSERT_EQ(send(primary).journal, 2);
  EXPECT_FALSE(send(member).roster.value().roster.has("b"));
  member.is_free = true;
  EXPECT_EQ(send(member).journal, 2);
}

TEST_F(JournalsTest, AWaitingMemberMayLeaveOnlyOneThatHoldsNoRounds) {
  HostReport member = add_member_b();
  member.is_doubtful = true;
  EXPECT_TRUE(send(member).is_idle);
  const Bytes idle = checkpoint();
  member.gone = {"b"};
  EXPECT_THAT(send(member).roster.value().roster.names(), ElementsAre("a"));

  load(idle);
  journal.want(sensor_range(4, 6)).tell();
  EXPECT_FALSE(send(member).is_idle);
  EXPECT_THAT(send(member).roster.value().roster.names(), ElementsAre("a", "b"));

  restore(idle);
  EXPECT_FALSE(send(member).is_idle) << "the backup may lack its leases";
}

TEST_F(JournalsTest, AHostBeginsANewOneThoughARestoreHasUndoneItsRetirement) {
  pass(10 * second);
  restore(checkpoint());
  primary.is_free = true;
  ASSERT_EQ(send(primary).journal, 1);
  primary.was_retired = true;
  EXPECT_EQ(send(primary).journal, 9);
}

// This pins a known issue. Nobody can adopt that offer, so no round should wait for it.
TEST_F(JournalsTest, KnownIssueOldReportsEarnAnOfferForAJournalThatItsHostHasLeft) {
  journal.want(sensor_range(4, 6));
  HostReport leaving = primary;
  leaving.is_free = leaving.was_retired = true;
  pass(3600 * second);
  ASSERT_EQ(send(leaving).journal, 9);
  ASSERT_FALSE(journal.tell().offer);
  send(primary);
  EXPECT_TRUE(journal.tell().offer);
  leaving.journal = 9;
  send(leaving);
  EXPECT_TRUE(ledger.seats().holds_rounds(1));
}

// This pins a known issue. The spare should begin a journal of its own, since nobody serves its sensors.
TEST_F(JournalsTest, KnownIssueASpareStaysWithAJournalThatItJoinedByAnOutdatedCampus) {
  journal.serve(1, sensor_range(4, 6));
  ASSERT_EQ(send({0, 7, "west", 1, {"b"}}).journal, 1);
  pass(3600 * second);
  HostReport spare{1, 7, "west", 2, {"b"}};
  spare.is_free = true;
  EXPECT_EQ(send(spare).journal, 1);
}

TEST_F(JournalsTest, ACopyThatWasPutAsideIsNotTakenForAnOldDisk) {
  journal.serve(1, sensor_range(4, 6));
  restore(checkpoint());
  const SeatReport first_report{1, {0, former_copys_roster}, journal.told.serial - 1};
  const GatewayAnswer answer = std::get<GatewayAnswer>(commit(GatewayReport{1, first_report}));
  EXPECT_EQ(std::get<SeatAnswer>(answer.content).serial, first_report.serial);
}

TEST_F(JournalsTest, NorIsItDismissedForAnEmptySpareThatHasJoinedItsJournal) {
  journal.serve(1, sensor_range(4, 6));
  restore(checkpoint());
  HostReport spare{1, 7, "east", 1, {"c"}};
  spare.is_doubtful = true;
  send(spare);
  ASSERT_TRUE(ledger.seats().is_unsure(1));
  journal.want({}).end(1, 5).told.pass = {ledger.roll_call().history(), former_copys_roster};
  journal.told.newest_lease = journal.lease(1).order;
  EXPECT_FALSE(journal.tell().is_taken);
  retire_unheard();
  EXPECT_EQ(journal.tell().leases.at(0).state, LeaseStanding::State::open);
}

TEST_F(JournalsTest, TheRollCallLastsWhileAMemberOfAnUnknownOneWaitsForItsPartner) {
  HostReport member{5, 7, "west", 2, {"b"}};
  member.roster.roster = {{0, 5}, {{"b"}, {"c"}}, {{}, 9}};
  member.is_doubtful = true;
  restore(checkpoint());
  for (int turn = 0; turn < 100; ++turn, pass(second)) {
    if (!ledger.peek({1, member}, now)) send(member);
  }
  EXPECT_TRUE(ledger.roll_call().holds_rounds());
  pass(RollCall::duration);
  EXPECT_FALSE(ledger.roll_call().holds_rounds());
}

TEST_F(JournalsTest, ARestoreSendsNeitherOfTwoMembersBackToOneThatItHasLeft) {
  send({1, 7, "east", 1, {"b"}});
  primary.roster.wanted = {"a", "b"};
  send(primary);
  journal.serve(1, sensor_range(4, 6));
  restore(checkpoint());
  HostReport moved{5, 7, "east", 1, {"a"}};
  send(moved);
  moved.is_free = true;
  EXPECT_NE(send(moved).journal, 1);
}

TEST_F(JournalsTest, ARestoreSendsNoOnlyMemberBackToOneThatItHasLeft) {
  journal.serve(1, sensor_range(4, 6));
  restore(checkpoint());
  HostReport moved{5, 7, "east", 1, {"a"}};
  send(moved);
  moved.is_free = true;
  EXPECT_NE(send(moved).journal, 1);
}

TEST_F(JournalsTest, AHostThatHasMissedAnAnswerIsNotAwaitedAsASpare) {
  ASSERT_EQ(send({0, 7, "east", 1, {"b"}}).journal, 1);
  ASSERT_EQ(send({0, 7, "east", 1, {"b"}}, 0).journal, 7);
  PlainJournal(*this, 7, 1).tell();
  const GatewayReport report{0, HostReport{7, 8, "east", 1, {"b"}}};
  if (!ledger.peek(report, now)) commit(report);
  EXPECT_EQ(send(primary).hosts.size(), 1);
}

TEST_F(JournalsTest, ASuccessorRemindsARestoredLogOfARetirement) {
  journal.serve(1, sensor_range(4, 6));
  const Bytes backup = checkpoint();
  commit(ledger.retirement_of(sensor_range(4, 6)));
  HostReport successor{0, 7, "east", 1, {"b"}};
  const HostAnswer answer = send(successor);
  successor.journal = answer.journal;
  successor.predecessors = answer.predecessors;
  restore(backup);
  send(successor, 0);
  EXPECT_FALSE(ledger.seats().is_retired(1)) << "it has not shown the keys of that segment";
  restore(backup);
  send(successor);
  EXPECT_TRUE(journal.tell().is_retired);
}

// It looks like a late duplicate of a report. Its host begins a new journal instead.
TEST_F(JournalsTest, AJournalThatHoldsNoRoundsGetsNoSeatOnceEveryCopyHasGoneBack) {
  const SeatReport of_old_disk = journal.want(sensor_range(4, 6)).told;
  journal.want({}).tell();
  ASSERT_FALSE(ledger.seats().holds_rounds(1));
  journal.told = of_old_disk;
  EXPECT_FALSE(journal.tell().is_taken);
}

}  // namespace
}  // namespace grove
