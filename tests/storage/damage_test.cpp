#include <gmock/gmock.h>

#include "io/storage/backup.h"
#include "storage/log_folder.h"

namespace grove::testing {
namespace {

using storage::OnLoss;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr Term term_after_cut = 1000;

// One segment, with the entries up to 100 and a checkpoint at 80.
class DamagedLog : public LogFolder {
 protected:
  void SetUp() override {
    LogFolder::SetUp();
    append_through(100);
    log.reset();
    save_checkpoint({2, 80});
  }

  void save_checkpoint(LogPosition position) { storage::CheckpointFiles(data_dir).save({position, {}}); }
  // In the length, so that the record does not say where the next begins.
  void damage(LogIndex index) {
    std::uint64_t offset = 4;
    for (LogIndex before = 2; before < index; ++before)
      offset += storage::record_header_bytes + content_of(before).size();
    flip_byte(segment(2), offset);
  }
  void open_alone(LogIndex flushed, OnLoss on_loss = OnLoss::refuse) {
    log.emplace(data_dir, on_loss, storage::LogWriter::Callbacks{},
                storage::LoneReplica{flushed, term_after_cut});
  }
};

TEST_F(DamagedLog, KeepsWhatFollowsACheckpointWhateverPrecedesIt) {
  for (const LogIndex index : {40, 79, 80}) damage(index);
  reopen();
  log->truncate_after(90);
  append_through(110);
  reopen();
  expect_readable(81, 111);
}

TEST_F(DamagedLog, LosesNothingWithALastEntryThatIsFlushed) {
  save_checkpoint({2, 100});
  damage(100);
  open_alone(100);
  EXPECT_EQ(log->last(), (LogPosition{2, 100}));
  append_through(110);
  open_alone(100);
  expect_readable(101, 111);
}

TEST_F(DamagedLog, IsCutInANewHistoryWhereTheReplayWouldStop) {
  damage(60);
  EXPECT_THAT([&] { open_alone(50); }, ThrowsMessage<UserError>(HasSubstr("`grove override`")));
  open_alone(50, OnLoss::cut);
  EXPECT_EQ(log->last().index, 59);
  EXPECT_EQ(log->term(), term_after_cut + 1);
}

TEST_F(DamagedLog, IsNeverCutBeforeTheEndOfTheBlocks) {
  damage(85);
  for (const OnLoss on_loss : {OnLoss::refuse, OnLoss::cut})
    EXPECT_THAT([&] { open_alone(90, on_loss); }, ThrowsMessage<UserError>(HasSubstr("reach entry 90")));
  damage(85);
  open_alone(90);
  expect_readable(2, 101);
}

TEST_F(DamagedLog, RemembersHowLongItWasThoughThatWasNotNoted) {
  storage::SyncedFile(data_dir).lower({2, 92});
  damage(90);
  for (int start = 0; start < 2; ++start) {
    reopen(OnLoss::cut);
    log->save_term(3);
    EXPECT_EQ(log->last().index, 89);
    EXPECT_EQ(log->once_reached(), (LogPosition{2, 100}));
  }
  copy_log({&data_dir, 1}, root / "backup");
  EXPECT_EQ(DiskLog(root / "backup", OnLoss::refuse).once_reached(), LogPosition{});
}

TEST_F(DamagedLog, IsCopiedPastDamageThatTheBlocksHaveMadeNeedless) {
  damage(3);
  EXPECT_THROW(copy_log({&data_dir, 1}, root / "copy", 0, [] { return 79; }), UserError);
  EXPECT_EQ(copy_log({&data_dir, 1}, root / "copy", 0, [] { return 80; }).base.index, 80);
  data_dir = root / "copy";
  reopen();
  expect_readable(log->first_index(), 101);
}

TEST_F(DamagedLog, TakesNoCheckpointOfAnotherLogForItsOwn) {
  save_checkpoint({3, 90});
  reopen();
  EXPECT_EQ(log->last(), (LogPosition{2, 100}));
  EXPECT_EQ(log->load_checkpoint(100)->position.index, 80);
}

}  // namespace
}  // namespace grove::testing
