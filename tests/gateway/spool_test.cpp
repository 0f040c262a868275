#include "gateway/spool/spool.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/process/spool_folder.h"
#include "io/deploy/files.h"
#include "support/gateway_rig.h"
#include "support/temporary_folder.h"

namespace grove::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct SpoolTest : ::testing::Test, GatewayRig {
  // Late readings are then supplements.
  SpoolTest() : GatewayRig({}, two_floors_with(60 * second), {.kept_bytes = 0, .slack_bytes = 64 << 10}) {}

  SpooledLease& lease() const { return *spool().find(token); }
  bool add(Round round, std::uint32_t position, std::uint64_t steps = 7) const {
    return spool().add({&lease(), position}, round, steps);
  }

  const std::uint64_t token = settle(0).token();
};

TEST_F(SpoolTest, ARestartFindsTheSameRowsAndTheSameNumbersOfSupplements) {
  add(9, 0, 1), add(3, 0, 2), add(5, 1, 3);
  spool().advance(lease(), {.passed_below = 6});
  add(5, 0, 4), add(2, 0, 5), add(4, 2, 6);
  const LeaseProgress progress{.passed_below = 6, .sealed_below = 3, .answered = {4, 1}};
  spool().advance(lease(), progress);
  spool().add_note({"input", false, {42}});
  write();
  restart();
  EXPECT_EQ(lease().durable().progress, progress);
  EXPECT_EQ(readings_of(lease()), (CargoCells{{5, 1, 3}, {9, 0, 1}, {2, 0, 5}, {4, 2, 6}}));
  EXPECT_EQ(lease().additions().front().rounds.first, 2);
  EXPECT_EQ(spool().reading_count(), 4);
  EXPECT_FALSE(add(3, 0) || add(5, 0)) << "answered cells stay filled";
  EXPECT_THAT(spool().notes("input"), ElementsAre(Bytes{42}));
}

TEST_F(SpoolTest, TheCollectorHearsOfNothingBeforeItIsDurable) {
  spool().advance(lease(), {.passed_below = 6});
  spool().begin_write();
  add(5, 0);
  spool().place(lease());
  EXPECT_EQ(lease().durable().progress.passed_below, 0);
  EXPECT_THAT(spool().end_write(), ElementsAre(0));
  EXPECT_EQ(lease().durable().progress.passed_below, 6);
  EXPECT_EQ(lease().durable().additions_end, 0);
  EXPECT_GT(spool().writes_needed(), spool().writes_ended());
}

TEST_F(SpoolTest, DaysOfFilledCellsLeaveTheJournalButAreRemembered) {
  constexpr Round end = Round{3} * 86'400 * 40;
  for (Round round = 0; round < end; round += 100) {
    add(round, round % 3);
    spool().advance(lease(), {.passed_below = round + 1, .answered = {round + 1}});
    if (round % 100'000 == 0) write();
  }
  write();
  EXPECT_GT(disk.journal.recover().outline.first_index(), disk.journal.synced_index() / 2);
  restart();
  for (Round round = 0; round < end; round += 9'900) {
    ASSERT_FALSE(add(round, round % 3)) << round;
    ASSERT_TRUE(add(round + 1, round % 3)) << round;
  }
}

TEST(SpoolFolder, AdmitsOneGatewayAndNoCopy) {
  const TemporaryFolder folder;
  SpoolFolder first(folder.path() / "first", false, "a");
  first.save({"a", 7});
  EXPECT_THAT([&] { SpoolFolder(folder.path() / "first", false, "b"); },
              ThrowsMessage<UserError>(HasSubstr("another gateway")));
  std::filesystem::copy(folder.path() / "first", folder.path() / "copy");
  EXPECT_THAT([&] { SpoolFolder(folder.path() / "copy", false, "b"); },
              ThrowsMessage<UserError>(HasSubstr("is a copy")));
  EXPECT_EQ(SpoolFolder(folder.path() / "copy", true, "b").record(), first.record());
}

TEST(SpoolFolder, MendsAnyDamageToTheHostsRecordUnlessItsTwinHasItToo) {
  const TemporaryFolder folder;
  const std::filesystem::path file = folder.path() / "host";
  const std::filesystem::path twin = folder.path() / "host.2";
  const auto open = [&] { return SpoolFolder(folder.path(), false, "a"); };
  open().save({"a", 7});
  open().copy().recover();
  const std::string whole = read_text_file(file);
  for (std::size_t at = 0; at < whole.size(); ++at) {
    std::string flipped = whole;
    flipped[at] ^= 0x10;
    for (const std::string& damaged : {flipped, whole.substr(0, at)}) {
      replace_file(file, damaged);
      EXPECT_EQ(open().record(), (HostRecord{"a", 7})) << at;
      EXPECT_EQ(read_text_file(file), whole);
      for (const auto& each : {file, twin}) replace_file(each, damaged);
      EXPECT_THROW(open(), MalformedInput) << at;
      replace_file(twin, whole);
    }
  }
  std::filesystem::remove(file);
  std::filesystem::remove(twin);
  EXPECT_THAT([&] { open(); }, ThrowsMessage<MalformedInput>(HasSubstr("is missing")));
}

}  // namespace
}  // namespace grove::gateway
