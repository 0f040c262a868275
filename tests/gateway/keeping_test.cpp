#include <gtest/gtest.h>

#include "support/gateway_rig.h"

// What a host keeps and forgets.
namespace grove::gateway {
namespace {

constexpr Micros hour = 3600 * second;

struct KeepingTest : ::testing::Test, GatewayRig {
  KeepingTest() : GatewayRig({}, two_floors_with(second), {.slack_bytes = 0}) {
    settle(0);
    for (int count = 0; count < 20; ++count) write_note();
  }

  void write_note() {
    spool().add_note({"input", true, Bytes(50'000)});
    spool().add_note({"input", true});
    write();
  }
  void retry_for(Micros length) {
    for (const Micros end = elapsed + length; elapsed < end; write()) {
      elapsed += second;
      host->has_room(now());
    }
  }
  void write_for(Micros length) {
    for (const Micros end = elapsed + length; elapsed < end; elapsed += hour / 4) {
      spool().add_note({"input", true});
      write();
    }
  }
  LogIndex first_kept() { return disk.journal.recover().outline.first_index(); }
  LogIndex last_written() { return disk.journal.recover().outline.last().index; }
};

TEST_F(KeepingTest, OnlyTimeThatHasPassedMakesRecordsOld) {
  clock_error = 48 * hour;
  for (int count = 0; count < 3; ++count) write_note(), retry_for(second);
  spool().add_note({"input"});
  write();
  EXPECT_EQ(first_kept(), 1);

  clock_error = 0;
  elapsed += 25 * hour;
  for (int count = 0; count < 3; ++count) spool().add_note({"input"}), write();
  EXPECT_GT(first_kept(), 1);
}

TEST_F(KeepingTest, WhatTheBackupLacksStaysUntilTheNextBackup) {
  backed_up_at = elapsed - second;
  restart();
  write_for(27 * hour);
  EXPECT_EQ(first_kept(), 1);
  backed_up_at = elapsed;
  write_for(2 * hour);
  EXPECT_GT(first_kept(), 1);
}

TEST_F(KeepingTest, ACrowdedDiskKeepsOnlyTheLastDay) {
  backed_up_at = elapsed - second;
  restart();
  disk.lacks_space = true;
  write_for(20 * hour);
  EXPECT_EQ(first_kept(), 1);
  write_for(7 * hour);
  EXPECT_GT(first_kept(), 1);
}

TEST_F(KeepingTest, RoundsWaitForAPersonOnlyIfTheBackupLacksWhatTheJournalHasDropped) {
  const Bytes early_backup = collector.checkpoint();
  SpooledLease& lease = spool().leases_in(0).back();
  const Round first = lease.span().first;
  const auto gaps_after_restore = [&] {
    collector.restore(early_backup);
    restart();
    settle(0);
    return collector.ledger.gaps().all();
  };
  const auto deliver_rows = [&] {
    SpooledLease& own = spool().leases_in(0).back();
    LeaseProgress progress = own.progress();
    progress.answered.row = progress.passed_below = first + 10;
    spool().advance(own, progress);
  };
  deliver_rows();
  write_for(2 * hour);
  EXPECT_TRUE(gaps_after_restore().empty());

  deliver_rows();
  write_for(30 * hour);
  const auto gaps = gaps_after_restore();
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps.begin()->second, (RoundRange{first, first + 10}));
}

TEST_F(KeepingTest, ANewPrimaryListsWhatTheCollectorHasRefusedToAnother) {
  spool().add_refused({7, 1, 42, 7 * second});
  write();
  write_note();
  ASSERT_EQ(std::exchange(disk.undelivered, {}).size(), 1);
  restart();  // This disk notes nothing of what it has listed, like that of another host.
  for (int count = 0; count < 20; ++count) poll_scribe();
  ASSERT_EQ(disk.undelivered.size(), 1);
  EXPECT_EQ(disk.undelivered[0].steps, 42);
}

TEST_F(KeepingTest, ADiskThatIsFullForSecondsCostsNothing) {
  disk.journal.max_records = 0;
  for (int count = 0; count < 5; ++count) spool().add_note({"input"}), retry_for(second);
  EXPECT_EQ(first_kept(), 1);
}

TEST_F(KeepingTest, AFullDiskIsFreedWhileSendersRetry) {
  disk.journal.max_records = 15;
  retry_for(2 * second);
  ASSERT_FALSE(host->has_room(now()));
  retry_for(30 * second);
  EXPECT_TRUE(host->has_room(now()));
}

TEST_F(KeepingTest, ADiskThatStaysFullIsNotWrittenTo) {
  ASSERT_EQ(offer("t.0", 99), "");
  write();
  disk.journal.max_records = 0;
  retry_for(60 * second);
  const LogIndex before = last_written();
  for (int count = 0; count < 10; ++count) spool().add_note({"input"}), retry_for(hour / 4);
  EXPECT_EQ(last_written(), before + 10);
}

TEST_F(KeepingTest, NothingIsGivenUpUntilThereIsRoomToListIt) {
  ASSERT_EQ(offer("t.0", 99), "");
  write();
  const LogIndex before = last_written();
  disk.can_keep = false;
  spool().give_up_cargo(spool().leases_in(0).back());
  for (int count = 0; count < 100; ++count) poll_scribe();
  EXPECT_EQ(last_written(), before);
  disk.can_keep = true;
  write();
  EXPECT_EQ(disk.undelivered.size(), 1);
}

TEST_F(KeepingTest, AHostLeavesOnlyOnceItsLastReportIsAnswered) {
  GatewayRig rig;
  rig.write();
  rig.host->hand_over();
  for (int count = 0; count < 100; ++count) rig.elapsed += second, rig.write();
  EXPECT_FALSE(rig.host->has_left(rig.now()));
  for (const SegmentId segment : std::set(rig.host->segments())) rig.exchange(segment);
  for (int count = 0; count < 5; ++count) rig.elapsed += second, rig.write();
  EXPECT_TRUE(rig.host->has_left(rig.now()));
}

TEST_F(KeepingTest, AHostListsWhatItHasBeforeItLeavesARetiredJournal) {
  ASSERT_EQ(offer("t.0", 98) + offer("t.0", 99), "");
  write();
  Membership& membership = host->membership;
  membership.ask_again();
  membership.review({.is_free = true}, true, elapsed);
  const HostAnswer answer{.journal = 77, .predecessors = {{0, disk.record.journal}}};
  membership.hear(membership.question().value().number, answer, elapsed);
  disk.can_keep = false;
  poll_scribe();
  EXPECT_NE(disk.record.journal, 77);
  disk.can_keep = true;
  elapsed += 10 * second;
  poll_scribe();
  ASSERT_EQ(disk.undelivered.size(), 2);
  EXPECT_EQ(disk.undelivered[0].round + disk.undelivered[1].round, 98 + 99);
}

}  // namespace
}  // namespace grove::gateway
