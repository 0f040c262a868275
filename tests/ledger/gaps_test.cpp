#include <gtest/gtest.h>

#include "support/ledger_rig.h"

// A restore of a backup that is older than what a gateway's journal still has.
namespace grove {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// The backup has the rows of lease 1 before round 5.
struct GapsTest : ::testing::Test, testing::LedgerRig {
  GapsTest() {
    holder = journal.serve(1, sensor_range(0, 2));
    report(holder, {0, 5});
    backup = checkpoint();
  }

  // Nothing if the log lacks nothing.
  std::optional<RoundRange> gap_after_restore() {
    restore_on_same_disks(backup);
    journal.tell();
    reload();
    const auto& all = ledger.gaps().all();
    return all.empty() ? std::nullopt : std::optional(all.begin()->second);
  }

  PlainJournal journal{*this, 1, 0};
  testing::Holder holder;
  Bytes backup;
};

TEST_F(GapsTest, ThereIsNoneIfTheJournalBeginsWithinTheBackup) {
  journal.told.forgotten.starts[1] = {5, 0};
  EXPECT_FALSE(gap_after_restore());
}

TEST_F(GapsTest, DroppedRowsAreOne) {
  journal.told.forgotten.starts[1] = {8, 0};
  EXPECT_EQ(gap_after_restore().value().end, 8);
}

TEST_F(GapsTest, DroppedLateReadingsAreOne) {
  journal.told.forgotten.starts[1] = {5, 1};
  EXPECT_TRUE(gap_after_restore());
}

TEST_F(GapsTest, ALeaseThatIsGoneWholeIsOne) {
  journal.want({}).end(1, 9).tell();
  journal.mark_delivered(1).tell();
  EXPECT_TRUE(gap_after_restore());
}

TEST_F(GapsTest, SoIsOneThatTheBackupNeverKnew) {
  journal.want({}).end(1, 5).tell();
  journal.mark_delivered(1).tell();
  backup = checkpoint();
  EXPECT_FALSE(gap_after_restore());
  journal.told.forgotten = {.newest_lease = {0, last_converted_offer.number + 9}, .leases_end = 1000};
  EXPECT_EQ(gap_after_restore().value().end, 1000);
}

TEST_F(GapsTest, NoRoundOfItIsFinalOrCompleteUntilAPersonAcceptsTheLoss) {
  journal.told.forgotten.starts[1] = {8, 0};
  const Round first = gap_after_restore().value().first;
  holder = journal.attach(1, 20);
  supplement(holder, 0, {20, true});
  commit(Expire{sensor_range(2, 6), true, {}});
  pass(2 * RollCall::duration);
  pass(second);
  EXPECT_LE(ledger.final_below(), first);
  EXPECT_LE(ledger.complete_below()[ledger.campus()->sensors[0].series], first);
  commit(AcceptLoss{{{0, 1}}});
  EXPECT_GT(ledger.final_below(), first);
}

}  // namespace
}  // namespace grove
