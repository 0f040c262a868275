#include "gateway/admission/refused_writes.h"

#include <gtest/gtest.h>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

constexpr Micros lateness = 2 * second;

struct RefusedWritesTest : ::testing::Test, GatewayRig {
  // Another gateway has had the first segment in the rounds below `first_round`.
  explicit RefusedWritesTest(Round first_round = 0) : GatewayRig({.lateness = lateness}) {
    if (first_round > 0) {
      collector.now = now().unix_time;
      testing::PlainJournal former(collector, 5, 0);
      former.serve(1, testing::sensor_range(0, 4));
      former.end(1, first_round).want({}).tell();
    }
    settle(0);
    settle(1);
    run(20 * second);
  }

  void with_batch(std::string_view sensor, std::optional<Micros> time, const auto& use) const {
    const SensorTable table(*host->campus(), host->settings.choice.in(*host->campus()));
    Batch batch(table, now().unix_time + 1);
    batch.add({sensor, "value", "1", time});
    use(batch);
  }
  void refuse(std::string_view sensor, std::optional<Micros> time) const {
    with_batch(sensor, time, [&](const Batch& batch) { host->note_refused_write(batch); });
    host->review(now());
  }
  void take(std::string_view sensor, Micros time) const {
    with_batch(sensor, time, [&](const Batch& batch) { host->note_taken_write(batch); });
  }
  void run(Micros length) {
    for (const Micros end = elapsed + length; elapsed < end; write()) elapsed += 100 * millisecond;
  }
  bool is_open(Micros time) const { return admission().sealer.sealable_before(now()) <= time; }
};

TEST_F(RefusedWritesTest, RoundsStayOpenForThreeMinutesWhateverOtherWritersDo) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  take("t.1", time);
  run(179 * second);
  EXPECT_TRUE(is_open(time));
  run(2 * second);
  EXPECT_FALSE(is_open(now().unix_time - 2 * lateness));
}

TEST_F(RefusedWritesTest, TheRetryEndsTheWaitOnceTheRestOfTheBufferHasHadItsTime) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  run(60 * second);
  take("t.0", time);
  run(lateness / 2);
  EXPECT_TRUE(is_open(time));
  run(lateness);
  EXPECT_FALSE(is_open(time));
}

TEST_F(RefusedWritesTest, NewerReadingsEndNoWaitForAWriteThatIsBeingRetried) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  run(5 * second);
  refuse("t.0", time);
  take("t.0", now().unix_time);
  run(170 * second);
  EXPECT_TRUE(is_open(time));
}

TEST_F(RefusedWritesTest, AWriterThatHasGoneOnIsAwaitedForItsFirstRetryOnly) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  for (int count = 0; count < 14; ++count) {
    run(second);
    take("t.0", now().unix_time);
  }
  EXPECT_TRUE(is_open(time));
  run(2 * lateness);
  EXPECT_FALSE(is_open(time));
}

TEST_F(RefusedWritesTest, ALateLineShortensNoWaitForTheRestOfItsWrite) {
  const Micros time = now().unix_time;
  const SensorTable table(*host->campus(), host->settings.choice.in(*host->campus()));
  Batch batch(table, time + 1);
  batch.add({"t.1", "value", "1", time - 3 * lateness});
  batch.add({"t.0", "value", "1", time});
  host->note_refused_write(batch);
  run(170 * second);
  EXPECT_TRUE(is_open(time));
  host->note_taken_write(batch);
  run(2 * lateness);
  EXPECT_FALSE(is_open(time));
}

// The other host tells whom it has refused only once it has a connection, which may be after the retry.
struct LateNewsTest : RefusedWritesTest {
  LateNewsTest() : RefusedWritesTest(90) {}

  void hear_of_two_refusals(std::string_view sensor, Micros time) const {
    RefusedWrites writes;
    for (int count = 0; count < 2; ++count)
      with_batch(sensor, time, [&](const Batch& batch) { writes.note_refused(batch); });
    host->refused_writes.add_all(writes);
    host->review(now());
  }
};

TEST_F(LateNewsTest, AWriterIsSeenToBeBackThoughItsWriteWasFromBeforeTheLease) {
  const Round first = spool().leases_in(0).back().seats().front().rounds.first;
  ASSERT_GT(first, 0);
  const Micros time = spool().collector()->clock.start_of(first - 1);
  hear_of_two_refusals("t.0", time);
  run(60 * second);
  EXPECT_TRUE(is_open(time));
  take("t.0", now().unix_time);
  run(16 * second);
  EXPECT_FALSE(is_open(now().unix_time - 2 * lateness));
}

TEST_F(RefusedWritesTest, AWriteOfASensorThatHasLeftIsAwaitedForAFirstRetryOnly) {
  const Micros time = now().unix_time;
  const RefusedWrites writes = RefusedWrites::load([&] {
    Bytes bytes;
    ByteWriter out(bytes);
    encode_all(out, std::string("elsewhere"), time, RefusedWrites::back_off, true);
    return bytes;
  }());
  host->refused_writes.add_all(writes);
  run(14 * second);
  EXPECT_TRUE(is_open(time));
  run(10 * second);
  EXPECT_FALSE(is_open(now().unix_time - 2 * lateness));
}

TEST_F(RefusedWritesTest, TheWaitBeginsAnewAfterARestart) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  run(100 * second);
  restart();
  run(170 * second);
  EXPECT_TRUE(is_open(time));
  run(20 * second);
  EXPECT_FALSE(is_open(time));
}

TEST_F(RefusedWritesTest, TimeWithoutServiceDoesNotCount) {
  const Micros time = now().unix_time;
  refuse("t.0", time);
  host->is_stalled = true;
  run(600 * second);
  host->is_stalled = false;
  run(170 * second);
  EXPECT_TRUE(is_open(time));
}

TEST_F(RefusedWritesTest, AWriteWithoutTimestampsKeepsNoRoundOpen) {
  refuse("t.0", std::nullopt);
  EXPECT_EQ(admission().writers.write_count(), 0);
}

TEST_F(RefusedWritesTest, WritesPastTheLimitAreAwaitedTogether) {
  RefusedWrites writes;
  const Micros newest = now().unix_time;
  const auto count = static_cast<Micros>(RefusedWrites::max_writes + 100);
  const SensorTable table(*host->campus(), host->settings.choice.in(*host->campus()));
  for (Micros age = 1; age <= count; ++age) {
    Batch batch(table, newest);
    batch.add({"t.0", "value", "1", newest - age});
    writes.note_refused(batch);
  }
  EXPECT_EQ(writes.size(), RefusedWrites::max_writes + 1);
  EXPECT_EQ(RefusedWrites::load(writes.save()).oldest_time(), newest - count);
}

TEST(RefusedWrites, AWriterThatIsRefusedForEverIsGivenUp) {
  RefusedWrites writes;
  for (int minute = 0; minute < 60; ++minute) {
    writes.note_refused_unread(5);
    writes.note_service(60 * second, 3600 * second);
    ASSERT_EQ(writes.empty(), minute == 59);
  }
}

}  // namespace
}  // namespace grove::gateway
