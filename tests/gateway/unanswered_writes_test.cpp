#include "gateway/admission/unanswered_writes.h"

#include <gmock/gmock.h>

#include <random>

namespace grove::gateway {
namespace {

using testing::ElementsAre;
using Key = UnansweredWrites::Key;
using Novelty = UnansweredWrites::Novelty;
using enum UnansweredWrites::Fate;
using enum UnansweredWrites::Novelty;

class UnansweredWritesTest : public testing::Test {
 protected:
  // Without a fate, the gateway crashes after the sync.
  std::vector<Novelty> write(const std::vector<Key>& keys, std::optional<UnansweredWrites::Fate> fate) {
    const UnansweredWrites::Begun begun = writes.begin(keys, [](Micros) { return false; }, now, now).value();
    std::vector<Key> stored;
    for (std::size_t index = 0; index < keys.size(); ++index) {
      if (begun.novelties[index] == fresh) stored.push_back(keys[index]);
    }
    writes.note_stored(begun.ticket, stored);
    store();
    if (fate) {
      writes.end(begun.ticket, *fate, now);
      store();
    } else {
      restart();
    }
    return begun.novelties;
  }
  void store() {
    std::optional<UnansweredWrites::Note> note = writes.take_note();
    if (note && note->replaces) notes.clear();
    if (note) notes.push_back(std::move(note->bytes));
  }
  void restart() {
    writes = {};
    writes.restore(notes, now);
  }

  UnansweredWrites writes;
  std::vector<Bytes> notes;
  Micros now = 0;
};

TEST_F(UnansweredWritesTest, WritersThatRetryHaveEachSteadyReadingCountedOnce) {
  std::mt19937 random(1);
  std::array<int, 20> answers{};
  std::array<int, 20> counts{};
  for (int step = 0; step < 30'000; ++step) {
    const Key writer = random() % answers.size();
    const auto draw = random() % 1000;
    const auto fate = static_cast<UnansweredWrites::Fate>(draw % 2);
    counts[writer] +=
        write({writer + 1}, draw == 1 ? std::nullopt : std::optional(fate)).front() == fresh ? 1 : 0;
    ASSERT_EQ(counts[writer], answers[writer] + 1) << step;
    answers[writer] += fate == answered ? 1 : 0;
  }
  EXPECT_LT(notes.size(), 17'000U);
}

TEST_F(UnansweredWritesTest, ASuccessorDoubtsTheSameValuesOrAllIfTheyAreMany) {
  const auto key = UnansweredWrites::key_of;
  write({key("old", 1)}, unknown);
  now += UnansweredWrites::retry_time - 1;
  write({key("few", 1), key("kept", 1)}, unknown);
  for (std::uint64_t steps = 0; steps <= max_unanswered_digests; ++steps)
    write({key("many", steps)}, unknown);
  const std::map<SensorId, std::string_view> names{{0, "few"}, {1, "many"}, {2, "old"}};
  const UnansweredDigests told = std::exchange(writes, {}).digests_of(names, ++now);
  notes.clear();
  for (const auto& [id, digests] : told) writes.inherit(names.at(id), digests, now);
  store(), restart();
  EXPECT_THAT(write({key("few", 1), key("few", 2), key("kept", 1), key("old", 1), key("many", 0)}, answered),
              ElementsAre(doubtful, fresh, fresh, doubtful, doubtful));
  EXPECT_THAT(write({key("few", 1), key("many", 1)}, answered), ElementsAre(fresh, doubtful));
  now += UnansweredWrites::retry_time;
  EXPECT_THAT(write({key("many", 1)}, answered), ElementsAre(fresh));
}

TEST_F(UnansweredWritesTest, AnEqualReadingIsInDoubtUntilOneHasHadItsAnswer) {
  write({1, 2}, unknown);
  write({3}, unknown);
  EXPECT_THAT(write({1, 1, 3, 4}, unknown), ElementsAre(doubtful, doubtful, doubtful, fresh));
  EXPECT_THAT(write({1, 4}, answered), ElementsAre(doubtful, doubtful));
  restart();
  EXPECT_THAT(write({1, 2, 3, 4}, answered), ElementsAre(fresh, doubtful, doubtful, fresh));
}

constexpr Micros day = 86'400 * second;

Key x(std::uint64_t value) { return UnansweredWrites::key_of("x", value); }

TEST_F(UnansweredWritesTest, ARetryCountsOnceHoweverLateItComes) {
  write({x(1)}, unknown);
  for (const auto fate : {unknown, unknown, answered}) {
    now += day;
    EXPECT_THAT(write({x(2)}, answered), ElementsAre(fresh));
    EXPECT_THAT(write({x(1), x(now)}, fate), ElementsAre(doubtful, fresh));
  }
  EXPECT_THAT(write({x(1)}, answered), ElementsAre(fresh));
}

TEST_F(UnansweredWritesTest, AWriterThatNeverReadsHasEachChangeCounted) {
  for (int step = 0; step < 6; ++step) {
    now += 60 * second;
    EXPECT_THAT(write({x(step % 2)}, unknown), ElementsAre(fresh));
    now += UnansweredWrites::retry_time;
    EXPECT_THAT(write({x(step % 2)}, unknown), ElementsAre(doubtful));
  }
}

TEST_F(UnansweredWritesTest, AnOrphansNextWriteIsInDoubtUntilItHasHadItsAnswer) {
  writes.doubt_next_write("x");
  store(), restart();
  now += day;
  EXPECT_EQ(writes.digests_of({{7, "x"}, {8, "y"}}, now), (UnansweredDigests{{7, {}}}));
  EXPECT_THAT(write({x(1), x(2)}, std::nullopt), ElementsAre(doubtful, doubtful));
  now += UnansweredWrites::retry_time - second;
  EXPECT_THAT(write({x(4)}, answered), ElementsAre(doubtful)) << "it may be a second retry";
  now += day;
  EXPECT_THAT(write({x(1), x(2), x(3)}, answered), ElementsAre(doubtful, doubtful, fresh));
  EXPECT_THAT(write({x(1)}, answered), ElementsAre(fresh));
}

TEST_F(UnansweredWritesTest, AnOrphansWritesCountAgainFiveMinutesAfterItsFirst) {
  writes.doubt_next_write("x");
  for (int minute = 0; minute < 5; ++minute, now += 60 * second)
    EXPECT_THAT(write({x(minute)}, answered), ElementsAre(doubtful));
  now += second;
  EXPECT_THAT(write({x(5)}, answered), ElementsAre(fresh));
}

TEST_F(UnansweredWritesTest, OldDoubtsMakeRoomAndLeaveTheNextWriteInDoubt) {
  std::vector<Key> keys(UnansweredWrites::max_readings);
  std::iota(keys.begin(), keys.end(), 1);
  write(keys, unknown);
  now += UnansweredWrites::retry_time;
  EXPECT_THAT(write({x(1), 5}, answered), ElementsAre(fresh, doubtful));
}

TEST_F(UnansweredWritesTest, AnEqualReadingWaitsUntilTheAnswerHasArrived) {
  bool has_arrived = false;
  const auto begin = [&](Key key) {
    return writes.begin({&key, 1}, [&](Micros) { return has_arrived; }, now, now);
  };
  ASSERT_TRUE(begin(1));
  EXPECT_FALSE(begin(1));
  EXPECT_TRUE(begin(2));
  has_arrived = true;
  EXPECT_THAT(begin(1).value().novelties, ElementsAre(fresh));
}

TEST_F(UnansweredWritesTest, AStoredNoteKeepsItsMeaning) {
  notes = {{1, 139, 176, 144, 181, 252, 207, 230, 120, 0}};
  restart();
  EXPECT_THAT(
      write({UnansweredWrites::key_of("hall", 2150), UnansweredWrites::key_of("hall", 2151)}, answered),
      ElementsAre(doubtful, fresh));
}

TEST_F(UnansweredWritesTest, AtItsLimitItTakesOnlyRetries) {
  std::vector<Key> keys(UnansweredWrites::max_readings);
  std::iota(keys.begin(), keys.end(), 1);
  write(keys, unknown);
  EXPECT_FALSE(writes.begin(std::vector<Key>{0}, {}, now, now));
  EXPECT_THAT(write({1}, answered), ElementsAre(doubtful));
  EXPECT_THAT(write({0}, answered), ElementsAre(fresh));
}

}  // namespace
}  // namespace grove::gateway
