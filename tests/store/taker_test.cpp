#include "store/taker.h"

#include <gtest/gtest.h>

#include <deque>

#include "fuzz/mutation.h"
#include "store/giver.h"
#include "store/replica.h"

namespace grove::store {
namespace {

// Two givers, 0 and 1, behind a line that loses messages.
struct Peers : Taker::Line {
  Peers(const Model& model, LogIndex through, std::uint64_t seed)
      : replicas{Replica(model, through, model.tuning()), Replica(model, through, model.tuning())},
        random(seed) {}

  void send(PeerId giver, const PeerMessage& request) override {
    meanwhile();
    if (loses_one_in != 0 && random.one_in(loses_one_in)) return;
    if (auto answer = givers[giver].answer(2, request, is_in_step, 0)) answers.push_back(std::move(*answer));
  }
  std::optional<PeerMessage> receive(Micros /*timeout*/) override {
    if (answers.empty()) return std::nullopt;
    PeerMessage first = std::move(answers.front());
    answers.pop_front();
    return first;
  }
  void flush_all() {
    for (Replica& replica : replicas) replica.flush_all();
  }

  std::array<Replica, 2> replicas;
  std::array<Giver, 2> givers{Giver(*replicas[0].store), Giver(*replicas[1].store)};
  sim::Random random;
  std::uint64_t loses_one_in = 0;
  bool is_in_step = true;
  std::function<void()> meanwhile = [] {};
  std::deque<PeerMessage> answers;
};

void flip_a_bit(Replica& replica, std::size_t block) {
  const std::vector<BlockInfo> blocks = replica.store->snapshot().manifest().blocks;
  replica.folder.content(blocks[block % blocks.size()].name()).back() ^= 1;
}

TEST(Taker, CatchesUpThroughLossesAndPowerCutsWhileTheGiversGoOn) {
  for (std::uint64_t seed = 0; seed < fuzz::seed_count(20) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const Model model(seed, 60);
    Peers peers(model, model.last_index() / 2, seed);
    peers.flush_all();
    const LogIndex needed = peers.replicas[0].store->flushed();
    peers.loses_one_in = 20;
    peers.meanwhile = [&] {
      Store& store = *peers.replicas[peers.random.below(2)].store;
      if (peers.random.one_in(4) && model.append_next(store)) settle(store);
    };
    Replica own(model, seed % 2 == 0 ? 0 : needed / 3, model.tuning());
    for (std::uint64_t attempt = 0;
         !Taker(*own.store, peers, 2, attempt << 32).catch_up(attempt % 2, needed, true); ++attempt) {
      ASSERT_LT(attempt, 1000);
      if (attempt > 3) continue;
      own.folder.lose_power(peers.random);
      own.restart();
    }
    EXPECT_GE(own.store->flushed(), needed);
    model.fill(*own.store, model.last_index());
    model.check_all(own.store->snapshot());
  }
}

class TakerOfFlushed : public ::testing::Test {
 protected:
  TakerOfFlushed() { peers.flush_all(); }

  const Model model{1, 40};
  Peers peers{model, model.last_index(), 1};
  Replica own{model, 0, model.tuning()};
  Taker taker{*own.store, peers, 2, 1};
};

TEST_F(TakerOfFlushed, TakesNothingFromAGiverThatIsBehindOrMayHaveAnotherLogThanTheLeader) {
  EXPECT_FALSE(taker.catch_up(0, model.last_index() + 1, true));
  peers.is_in_step = false;
  EXPECT_FALSE(taker.catch_up(0, model.last_index(), true));
  EXPECT_TRUE(own.folder.list().empty());
  EXPECT_TRUE(taker.catch_up(0, model.last_index(), false));
}

TEST_F(TakerOfFlushed, PiecesTogetherTwoDamagedGiversAndTellsThem) {
  flip_a_bit(peers.replicas[0], 0);
  flip_a_bit(peers.replicas[1], 1);
  EXPECT_FALSE(taker.catch_up(0, model.last_index(), true));
  EXPECT_EQ(peers.replicas[0].store->damaged().size(), 1);
  EXPECT_TRUE(taker.catch_up(1, model.last_index(), true));
  model.check_all(own.store->snapshot());
}

TEST_F(TakerOfFlushed, JoinsWithoutABlockThatIsDamagedEverywhereAndAnswersNothingFromIt) {
  for (Replica& replica : peers.replicas) flip_a_bit(replica, 0);
  EXPECT_FALSE(taker.catch_up(0, model.last_index(), true));
  EXPECT_FALSE(taker.catch_up(0, model.last_index(), true));
  EXPECT_TRUE(taker.catch_up(1, model.last_index(), true));
  EXPECT_EQ(own.store->damaged().size(), 1);
  EXPECT_THROW(model.check_all(own.store->snapshot()), DamagedBlock);
}

TEST_F(TakerOfFlushed, MendsWithOneFileOrElseWithAllOfTheGivers) {
  for (const bool has_same_files : {true, false}) {
    Tuning tuning = model.tuning();
    if (!has_same_files) tuning.chunk_cells = tuning.tail_bytes = 3;
    Replica damaged(model, model.last_index(), tuning);
    damaged.flush_all();
    flip_a_bit(damaged, 0);
    damaged.store->scrub();
    const std::uint64_t with_one_file = damaged.folder.bytes_written + damaged.store->damaged().at(0).bytes;
    EXPECT_TRUE(Taker(*damaged.store, peers, 2, 1).mend(0));
    EXPECT_EQ(damaged.folder.bytes_written == with_one_file, has_same_files);
    model.check_all(damaged.store->snapshot());
  }
}

TEST_F(TakerOfFlushed, MendsOtherBlocksBesideOneThatIsLostEverywhere) {
  Tuning tuning = model.tuning();
  tuning.chunk_cells = tuning.chunk_cells == 1 ? 2 : 1;
  Replica damaged(model, model.last_index(), tuning);
  damaged.flush_all();
  const std::vector<BlockInfo> blocks = damaged.store->snapshot().manifest().blocks;
  const std::vector<BlockInfo> givers = peers.replicas[0].store->snapshot().manifest().blocks;
  const auto is_shared = [&](const BlockInfo& block) { return std::ranges::count(givers, block) > 0; };
  ASSERT_TRUE(std::ranges::any_of(blocks, is_shared) && !std::ranges::all_of(blocks, is_shared));
  const BlockInfo lost = *std::ranges::find_if(blocks, is_shared);
  for (const BlockInfo& block : {lost, *std::ranges::find_if_not(blocks, is_shared)})
    damaged.folder.content(block.name()).back() ^= 1;
  peers.replicas[0].folder.content(lost.name()).back() ^= 1;
  damaged.store->scrub();
  ASSERT_EQ(damaged.store->damaged().size(), 2);
  EXPECT_FALSE(Taker(*damaged.store, peers, 2, 1).mend(0));
  EXPECT_EQ(damaged.store->damaged(), std::vector{lost});
}

TEST_F(TakerOfFlushed, IsMendedByAGiverWithOtherFilesAndOtherDamage) {
  Tuning tuning = model.tuning();
  tuning.chunk_cells = tuning.tail_bytes = 3;
  Replica damaged(model, model.last_index(), tuning);
  damaged.flush_all();
  const std::vector<BlockInfo> givers = peers.replicas[0].store->snapshot().manifest().blocks;
  ASSERT_NE(damaged.store->snapshot().manifest().blocks.front().scope.level, givers.back().scope.level);
  flip_a_bit(damaged, 0);
  flip_a_bit(peers.replicas[0], givers.size() - 1);
  damaged.store->scrub();
  EXPECT_TRUE(Taker(*damaged.store, peers, 2, 1).mend(0));
  model.check_all(damaged.store->snapshot());
}

TEST_F(TakerOfFlushed, MendsAnyBlockRightOrNotAtAllFromADamagedGiver) {
  Tuning tuning = model.tuning();
  tuning.chunk_cells = tuning.tail_bytes = 3;
  flip_a_bit(peers.replicas[0], 0);
  const BlockInfo lost = peers.replicas[0].store->snapshot().manifest().blocks.front();
  constexpr std::size_t tries = 8;
  for (std::size_t part = 0; part < tries; ++part) {
    Replica damaged(model, model.last_index(), tuning);
    damaged.flush_all();
    const std::vector<BlockInfo> blocks = damaged.store->snapshot().manifest().blocks;
    const BlockInfo& block = blocks[blocks.size() * part / tries];
    damaged.folder.content(block.name()).back() ^= 1;
    damaged.store->scrub();
    if (!Taker(*damaged.store, peers, 2, 1).mend(0)) {
      EXPECT_EQ(block.scope.level, lost.scope.level);
      EXPECT_EQ(damaged.store->damaged(), std::vector{block});
      EXPECT_TRUE(Taker(*damaged.store, peers, 2, 1).mend(1));
    }
    model.check_all(damaged.store->snapshot());
  }
}

TEST_F(TakerOfFlushed, KeepsItsBlocksFromAGiverThatLacksOlderResults) {
  Replica behind(model, model.last_index() / 2, model.tuning());
  behind.flush_all();
  const Bytes before = encode_manifest(behind.store->snapshot().manifest());
  peers.replicas[0].store->expire({1, 1, 1});
  Taker careful(*behind.store, peers, 2, 1);
  EXPECT_FALSE(careful.catch_up(0, model.last_index(), true));
  EXPECT_TRUE(careful.holds_more());
  EXPECT_EQ(encode_manifest(behind.store->snapshot().manifest()), before);
  EXPECT_TRUE(careful.catch_up(1, model.last_index(), true));
  model.check_all(behind.store->snapshot());
}

TEST_F(TakerOfFlushed, ExcusesARetentionThatItNeverKnewOnlyIfItsOwnClockAgrees) {
  Replica behind(model, model.last_index() / 2, model.tuning());
  behind.flush_all();
  Store& giver = *peers.replicas[0].store;
  const Manifest flushed = giver.snapshot().manifest();
  ASSERT_TRUE(giver.append(
      {.index = flushed.flushed + 1, .unix_time = flushed.flushed_unix, .clock = flushed.clock, .present = 1},
      [](Batch&) {}));
  peers.replicas[0].flush_all();
  giver.expire({1, 1, 1}, {hour, hour, hour});
  Taker returned(*behind.store, peers, 2, 1);
  returned.set_expiry(0, flushed.flushed_unix);
  EXPECT_FALSE(returned.catch_up(0, model.last_index(), true));
  returned.set_expiry(0, flushed.flushed_unix + hour);
  EXPECT_TRUE(returned.catch_up(0, model.last_index(), true));
}

TEST_F(TakerOfFlushed, AnEmptyStoreTakesTheLongestHistory) {
  peers.replicas[0].store->expire({2, 2, 2});
  peers.replicas[1].store->expire({1, 1, 1});
  EXPECT_FALSE(taker.catch_up(1, model.last_index(), true));
  EXPECT_FALSE(taker.catch_up(0, model.last_index(), true));
  EXPECT_TRUE(taker.catch_up(1, model.last_index(), true));
}

}  // namespace
}  // namespace grove::store
