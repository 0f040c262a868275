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

// The giver has shown a repeat of sensor 4 in round 4, and has withdrawn it in the log that is lost.
struct ForgottenWithdrawal : ForgottenHandover {
  ForgottenWithdrawal() {
    on_commit = keep_book();
    Supplement held{1, 1, 0, 1, {0, true}};
    held.repeats = {{4, {0, 9}, 1}};
    held.repeated_below = 5;
    EXPECT_TRUE(std::get<bool>(commit(held)));
    on_commit = nullptr;
  }

  std::function<void(const Command&)> keep_book() {
    return [this](const Command& command) {
      book.apply(command, true, ledger);
      for (const Repeat& repeat : book.finish_entry(ledger).written) written.add(repeat.rounds);
    };
  }
  Round first_round_of(std::uint64_t token, SensorId sensor) const {
    return ledger.leases().find(token)->seating->seats.find(sensor)->rounds.first;
  }
  RoundSet repeated_rounds() const {
    RoundSet rounds = book.previews()->occupied({0, no_round}, [](SeriesId) { return true; });
    rounds.add_all(written);
    return rounds;
  }
  void expect_round_4_to_be_the_successors(SensorId sensor = 4) const {
    EXPECT_EQ(first_round_of(2, sensor), 4);
    EXPECT_EQ(repeated_rounds(), RoundSet({0, 4}));
  }

  RepeatBook book;
  RoundSet written;
};

TEST_F(ForgottenWithdrawal, TheRepeatGivesWayIfTheGiverIsRetiredAfterTheRestore) {
  restore_on_same_disks(hand_over_after_backup());
  on_commit = keep_book();
  commit(Expire{sensors, true, {1}});
  taker.tell();
  expect_round_4_to_be_the_successors();
}

TEST_F(ForgottenWithdrawal, AndIfTheBackupHasTheGiverRetired) {
  load(hand_over_after_backup());
  on_commit = keep_book();
  commit(Expire{sensors, true, {1}});
  restore(checkpoint());
  taker.tell();
  expect_round_4_to_be_the_successors();
}

TEST_F(ForgottenWithdrawal, AndIfTheGiverHasDroppedItsLease) {
  restore_on_same_disks(hand_over_after_backup());
  on_commit = keep_book();
  giver.mark_delivered(1).tell();
  commit(AcceptLoss{{{1, 1}}});
  taker.tell();
  expect_round_4_to_be_the_successors();
}

TEST_F(ForgottenWithdrawal, AndIfTheSensorHasMovedToAnotherSegment) {
  const Holder others = claim(9, 0, 4);
  report(others, {0, 2});
  report(given, {0, 4});
  giver.attach(1, 5);
  move(4, 0);
  move(5, 0);
  const Bytes backup = checkpoint();
  giver.want({}).end_seats(1, 4).end_rows(1, 5).tell();
  PlainJournal other(*this, 3, 0);
  other.serve(2, testing::sensor_range(6, 8));
  restore_on_same_disks(backup);
  on_commit = keep_book();
  commit(Expire{sensors, true, {1}});
  pass(RollCall::duration);
  report(others, {2, 9});
  EXPECT_LE(ledger.complete_below()[ledger.campus()->sensors[4].series], 4) << "the row can still change";
  other.tell();
  expect_round_4_to_be_the_successors(6);
}

TEST_F(ForgottenWithdrawal, ALeaseWhoseJournalHasEndedItIsSettledAtOnce) {
  on_commit = keep_book();
  report(given, {0, 5});
  giver.want({}).end(1, 5).tell();
  giver.mark_delivered(1).tell();
  EXPECT_EQ(written, RoundSet({0, 5}));
}

TEST_F(ForgottenWithdrawal, ARepeatStandsOnceItsRoundIsFinal) {
  load(hand_over_after_backup());
  on_commit = keep_book();
  commit(Expire{sensors, true, {1}});
  commit(Expire{testing::sensor_range(0, 6)});
  ASSERT_EQ(ledger.final_below(), 5);
  restore(checkpoint());
  taker.tell();
  EXPECT_EQ(first_round_of(2, 4), 5);
  EXPECT_EQ(written, RoundSet({0, 5}));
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
