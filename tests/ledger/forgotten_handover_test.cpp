// A restored log has a lost gateway's seat as open, with rows past the round in which its successor's begins.

#include <gtest/gtest.h>

#include "protocol/collector/left_copies.h"
#include "protocol/collector/repeat_book.h"
#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::Holder;
using testing::PlainJournal;

struct ForgottenHandover : ::testing::Test, testing::LedgerRig {
  // The giver's seats end at round 4, and its rows at 5.
  Bytes hand_over_after_backup() {
    supplement(given, 0, {0, true});
    report(given, {0, 4});
    giver.attach(1, 5);
    Bytes backup = checkpoint();
    giver.want({}).end_seats(1, 4).end_rows(1, 5).tell();
    taker.serve(2, sensors);
    return backup;
  }
  void repeat_until_round_5() {
    Supplement held{1, 1, 0, 1, {0, true}};
    held.repeats = {{4, {0, 9}, 1}};
    held.repeated_below = 5;
    ASSERT_TRUE(std::get<bool>(commit(held)));
  }
  // Returns the successor's lease.
  Holder go_on_without_giver(const Bytes& log) {
    restore(log);
    taker.tell();
    commit(ledger.retirement_of(sensors));
    taker.tell();
    return taker.attach(2);
  }

  const SensorSet sensors = testing::sensor_range(4, 6);
  PlainJournal giver{*this, 1, 1};
  PlainJournal taker{*this, 2, 1};
  const Holder given = giver.serve(1, sensors);
};

TEST_F(ForgottenHandover, EmptyRowsTakeNoRoundFromTheSuccessor) {
  const Bytes backup = hand_over_after_backup();
  ASSERT_EQ(taker.lease(2).seats.find(4)->rounds.first, 4);

  const Holder taken = go_on_without_giver(backup);
  ASSERT_EQ(taken.grant.state, LeaseState::active);
  EXPECT_TRUE(report(taken, {4, 5}));
}

TEST_F(ForgottenHandover, NorIfTheGiverIsRetiredBeforeTheSuccessorReports) {
  restore_on_same_disks(hand_over_after_backup());
  commit(Expire{sensors, true, {1}});
  reload();
  taker.tell();
  EXPECT_TRUE(report(taker.attach(2), {4, 5}));
}

TEST_F(ForgottenHandover, NorIfTheGiverHasDroppedItsLeaseAndReportsFirst) {
  restore_on_same_disks(hand_over_after_backup());
  giver.mark_delivered(1).tell();
  taker.tell();
  EXPECT_TRUE(report(taker.attach(2), {4, 5}));
}

TEST_F(ForgottenHandover, NorIfTheGiverHasDroppedItsLeaseAndIsItsOwnSuccessor) {
  supplement(given, 0, {0, true});
  report(given, {0, 4});
  giver.attach(1, 5);
  const Bytes backup = checkpoint();
  giver.want({}).end_seats(1, 4).end_rows(1, 5).tell();
  giver.mark_delivered(1).serve(2, sensors);
  ASSERT_EQ(giver.lease(2).seats.find(4)->rounds.first, 4);
  restore_on_same_disks(backup);
  giver.tell();
  EXPECT_TRUE(report(giver.attach(2), {4, 5}));
}

TEST_F(ForgottenHandover, RepeatsThatTheRetirementHasSettledKeepTheirRounds) {
  repeat_until_round_5();
  load(hand_over_after_backup());
  commit(Expire{sensors, true, {1}});
  restore(checkpoint());
  taker.tell();
  EXPECT_EQ(ledger.leases().find(2)->seating->seats.find(4)->rounds.first, 5);
  EXPECT_EQ(ledger.leases().find(2)->seating->seats.find(5)->rounds.first, 4);
}

TEST_F(ForgottenHandover, ButARetirementAfterTheRestoreLeavesThemToTheSuccessor) {
  RepeatBook book;
  Round written_end = 0;
  const auto keep_book = [&](const Command& command) {
    book.apply(command, true, ledger);
    for (const Repeat& repeat : book.finish_entry(ledger).written)
      written_end = std::max(written_end, repeat.rounds.end);
  };
  on_commit = keep_book;
  repeat_until_round_5();
  on_commit = nullptr;
  restore_on_same_disks(hand_over_after_backup());
  on_commit = keep_book;
  commit(Expire{sensors, true, {1}});
  taker.tell();
  EXPECT_EQ(ledger.leases().find(2)->seating->seats.find(4)->rounds.first, 4);
  EXPECT_LE(written_end, 4);
  EXPECT_EQ(book.previews()->occupied({0, no_round}, [](SeriesId) { return true; }), RoundSet({0, 4}));
}

TEST_F(ForgottenHandover, AGiverWhoseDiskHasForgottenItTooIsRetired) {
  SeatReport of_old_disk = giver.told;
  restore_on_same_disks(hand_over_after_backup());
  taker.tell();
  giver.told = of_old_disk;
  EXPECT_TRUE(giver.tell().is_retired);
}

TEST_F(ForgottenHandover, SoARetirementDoesNotKeepSuchACopy) {
  restore_on_same_disks(hand_over_after_backup());
  HostReport spare{.journal = 1, .proposal = 9, .host = {"spare"}};
  spare.reach = {{{1, giver.told.serial}}, {{1, {5, 4, 0, sensors.size()}}}};
  commit(GatewayReport{1, spare});
  LeftCopies copies;
  copies.note(spare, now);
  EXPECT_TRUE(copies.furthest_of(1, ledger, now));
  taker.tell();
  EXPECT_FALSE(copies.furthest_of(1, ledger, now));
}

// An override can continue the log of a leader that was cut off, with entries that the others never had.
TEST_F(ForgottenHandover, ARowThatTheOfferDidNotKnowOfIsNotFilledAgain) {
  ASSERT_TRUE(supplement(given, 0, {0, true}));
  ASSERT_TRUE(report(given, {0, 4}));
  const Bytes committed = checkpoint();
  ASSERT_TRUE(report(given, {4, 5}));
  const Bytes of_old_leader = checkpoint();
  load(committed);
  commit(ledger.retirement_of(sensors));
  taker.serve(2, sensors);
  ASSERT_EQ(taker.lease(2).seats.find(4)->rounds.first, 4);

  const Holder taken = go_on_without_giver(of_old_leader);
  EXPECT_FALSE(report(taken, {4, 5})) << "no cell counts twice";
  EXPECT_TRUE(report(taken, {5, 6}));
}

}  // namespace
}  // namespace grove
