#include "protocol/consensus/applier.h"

#include <gmock/gmock.h>

#include "support/memory_storage.h"

namespace grove::testing {
namespace {

using ::testing::ElementsAre;

// It has time for one entry or one checkpoint in each poll. Each entry is one byte, and its state all of
// those.
struct ApplierTest : ::testing::Test, LogApplication {
  ApplierTest() {
    for (const std::uint8_t byte : {10, 20, 30}) disk.append({1, std::make_shared<const Bytes>(1, byte)});
  }

  void apply(LogIndex /*index*/, ByteView entry) override {
    has_worked = true;
    state.push_back(entry[0]);
    if (entry[0] == sealing_entry) applier.request_checkpoint();
  }
  Bytes checkpoint() const override {
    has_worked = true;
    return state;
  }
  void restore(LogIndex /*index*/, ByteView /*checkpoint*/) override {}
  bool can_apply() const override { return !is_preparing; }
  bool is_ready_for(ByteView entry) override { return !(is_preparing = entry[0] == unprepared_entry); }
  bool has_time_left() const override { return !has_worked; }

  bool poll() {
    has_worked = false;
    return applier.apply_through(disk.last().index);
  }

  MemoryStorage disk = MemoryStorage::bootstrapped();
  Applier applier{*this, disk, {}};
  Bytes state;
  mutable bool has_worked = false;
  bool is_preparing = false;
  std::uint8_t sealing_entry = 0;
  std::uint8_t unprepared_entry = 0;
};

TEST_F(ApplierTest, AsksForAnotherPollOnceTheTimeIsUsedUp) {
  EXPECT_TRUE(poll());
  EXPECT_THAT(state, ElementsAre(10));
  EXPECT_TRUE(poll());
  EXPECT_FALSE(poll());
  EXPECT_THAT(state, ElementsAre(10, 20, 30));
}

TEST_F(ApplierTest, ACheckpointThatHadToWaitIsOfTheEntryThatAskedForIt) {
  sealing_entry = 10;
  EXPECT_TRUE(poll());
  EXPECT_FALSE(disk.load_checkpoint(no_round));
  const LogPosition asked_at = applier.applied();
  EXPECT_TRUE(poll());
  EXPECT_THAT(state, ElementsAre(10));
  const Checkpoint saved = disk.load_checkpoint(no_round).value();
  EXPECT_EQ(saved.position, asked_at);
  EXPECT_THAT(saved.state, ElementsAre(10));
}

TEST_F(ApplierTest, TheLastEntrysCheckpointNeedsNoFurtherEntry) {
  sealing_entry = 30;
  while (poll()) continue;
  EXPECT_THAT(disk.load_checkpoint(no_round).value().state, ElementsAre(10, 20, 30));
}

TEST_F(ApplierTest, RestsWhileAnEntryIsBeingPrepared) {
  unprepared_entry = 20;
  EXPECT_TRUE(poll());
  EXPECT_FALSE(poll());
  EXPECT_FALSE(poll());
  EXPECT_THAT(state, ElementsAre(10));
  unprepared_entry = 0;
  is_preparing = false;
  while (poll()) continue;
  EXPECT_THAT(state, ElementsAre(10, 20, 30));
}

}  // namespace
}  // namespace grove::testing
