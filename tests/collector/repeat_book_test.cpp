#include <gmock/gmock.h>

#include <random>

#include "campus/two_floors.h"
#include "support/repeat_rig.h"

namespace grove {
namespace {

using Cells = std::map<std::pair<Round, SensorId>, std::uint64_t>;

constexpr SensorId sensor_count = 4;
const auto any_series = [](SeriesId) { return true; };

RepeatRig rig_with(std::uint64_t cells_per_entry) {
  return {std::make_shared<const Campus>(parse_campus(two_floors)), cells_per_entry};
}

void add_once(Cells& cells, std::span<const Repeat> repeats) {
  for (const Repeat& each : repeats) {
    for (Round round = each.rounds.first; round < each.rounds.end; ++round)
      EXPECT_TRUE(cells.emplace(std::pair(round, each.sensor), each.steps).second) << round;
  }
}

Cells with_previews(Cells cells, const Previews& previews) {
  previews.for_each({0, no_round}, any_series,
                    [&](SeriesId, std::span<const Repeat> repeats) { add_once(cells, repeats); });
  return cells;
}

// Once the gateway's lease has ended, the sensors that nobody has hold finality back.
void finalize_below(RepeatRig& rig, Round round) {
  Excuse excuse{.below = round};
  for (SensorId id = 0; id < rig.ledger.campus()->sensors.size(); ++id) excuse.sensors.append(id);
  rig.unix_time += RollCall::duration;
  rig.apply(excuse);
}

// A gateway that says random things, and knows which cells should then count.
struct RandomGateway {
  void supplement(RepeatRig& rig) {
    const bool has_gap = random() % 10 == 0;
    if (has_gap) said.erase(said.lower_bound({seal, 0}), said.end());
    std::vector<Repeat> repeats(random() % 4);
    for (Repeat& each : repeats) {
      const Round first = seal + random() % 15;
      each = {static_cast<SensorId>(random() % sensor_count),
              {first, first + random() % 20},
              random() % 4 == 0 ? no_reading : random() % 3};
      for (Round round = first; round < each.rounds.end; ++round) said[{round, each.sensor}] = each.steps;
    }
    seal += random() % 4 == 0 ? random() % 10 : 0;
    repeated_below += random() % 4;
    rig.supplement(repeats, seal, repeated_below, has_gap);
  }

  void act(RepeatRig& rig) {
    const SensorId sensor = random() % 100;
    if (sensor < sensor_count && !seat_ends.contains(sensor))
      return rig.end_seat(sensor, seat_ends[sensor] = seal + random() % 10);
    if (random() % 8 != 0) return supplement(rig);
    EXPECT_FALSE(std::get<bool>(rig.apply(rig.last)));
  }

  Cells expected() const {
    Cells cells = said;
    std::erase_if(cells, [&](const auto& cell) {
      const auto [round, sensor] = cell.first;
      return cell.second == no_reading || round >= std::max(seal, repeated_below) ||
             (seat_ends.contains(sensor) && round >= seat_ends.at(sensor));
    });
    return cells;
  }

  std::mt19937 random;
  Cells said;
  std::map<SensorId, Round> seat_ends;
  Round seal = 0;
  Round repeated_below = 0;
};

TEST(RepeatBook, EachRepeatCountsOnceThroughSealsRestartsAndEnds) {
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RepeatRig rig = rig_with(seed % 5);
    RepeatRig restarted = rig_with(seed % 5);
    RandomGateway gateway{std::mt19937(seed)};
    RandomGateway twin = gateway;
    Cells written;
    for (int step = 0; step < 120; ++step) {
      const auto [before, old_written, old_view] =
          std::tuple(gateway.expected(), written, rig.book.previews());
      for (const auto& [who, where] : {std::pair(&gateway, &rig), std::pair(&twin, &restarted)}) {
        if (step < 60) who->act(*where);
        if (step == 60) seed % 2 == 0 ? where->retire() : where->release();
        if (step == 61) where->retire();  // Rounds would wait for the offer that follows a release.
        if (step > 61) finalize_below(*where, (step - 60) * 5);
      }
      restarted.restart();
      EXPECT_EQ(restarted.news.written, rig.news.written);
      add_once(written, rig.news.written);
      const Cells now = gateway.expected();
      EXPECT_EQ(with_previews(written, *rig.book.previews()), now);
      EXPECT_EQ(with_previews(written, *restarted.book.previews()), now);
      EXPECT_EQ(with_previews(old_written, *old_view), before);
      Cells changed;
      std::ranges::set_symmetric_difference(before, now, std::inserter(changed, changed.end()));
      for (const auto& [cell, steps] : changed) EXPECT_TRUE(rig.news.changed.contains(cell.first));
    }
    EXPECT_EQ(written, gateway.expected());
    EXPECT_EQ(rig.checkpoint(), rig_with(1).checkpoint());
  }
}

TEST(RepeatBook, ARemnantAmendsAndProlongsTheRepeatsOfTheBackup) {
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RepeatRig rig = rig_with(seed % 5);
    RandomGateway gateway{std::mt19937(seed)};
    Cells written;
    for (int step = 0; step < 100; ++step) {
      if (step == 20) {
        rig.restore_after_retirement();
      } else if (step == 22) {
        const Round end = std::max(gateway.seal, gateway.repeated_below) + seed % 30;
        rig.return_as_remnant(end);
        for (SensorId sensor = 0; sensor < sensor_count; ++sensor) {
          Round& own = gateway.seat_ends.try_emplace(sensor, end).first->second;
          own = std::min(own, end);
        }
      } else if (step == 40) {
        rig.release();
      } else if (step == 21) {
        rig.idle();
      } else if (step > 40) {
        finalize_below(rig, (step - 40) * 5);
      } else {
        step < 20 ? gateway.act(rig) : gateway.supplement(rig);
      }
      add_once(written, rig.news.written);
      if (seed % 2 == 0) rig.restart();
      EXPECT_EQ(with_previews(written, *rig.book.previews()), gateway.expected());
    }
    EXPECT_EQ(written, gateway.expected());
  }
}

TEST(RepeatBook, TheRepeatsOfARemnantThatNeverComesAreWrittenAsTheBackupShowedThem) {
  for (const bool restarts : {false, true}) {
    RepeatRig rig = rig_with(100);
    SensorSet all;
    for (SensorId id = 0; id < rig.ledger.campus()->sensors.size(); ++id) all.append(id);
    rig.apply(Expire{all});
    rig.supplement({{0, {0, 9}, 1}}, 0, 2);
    rig.restore_after_retirement();
    rig.unix_time += RollCall::duration;
    Cells written;
    for (int step = 0; step < 3; ++step, rig.idle()) {
      add_once(written, rig.news.written);
      if (restarts) rig.restart();
      EXPECT_EQ(with_previews(written, *rig.book.previews()).size(), 2);
    }
    EXPECT_EQ(written.size(), 2);
  }
}

TEST(RepeatBook, ASealThatPassesAWeekWritesALittleWithEachEntry) {
  constexpr Round week = Round{7} * 86'400'000;
  RepeatRig rig = rig_with(1000);
  rig.supplement({{0, {0, week}, 5}}, week, week);
  for (Round next = 0; next < 10'000; rig.idle()) {
    ASSERT_THAT(rig.news.written, testing::SizeIs(1));
    const RoundRange rounds = rig.news.written[0].rounds;
    EXPECT_EQ(rounds.first, std::exchange(next, rounds.end));
    EXPECT_LT(rounds.size(), 1100);
    EXPECT_EQ(rig.book.previews()->occupied({0, no_round}, any_series), RoundSet({next, week}));
  }
}

TEST(RepeatBook, TheOldestOfTooManyRunsAreWrittenEarlyOnceTheyCount) {
  RepeatRig rig = rig_with(RepeatBook::default_cells_per_entry);
  std::vector<Repeat> repeats;
  for (Round round = 0; round <= max_open_repeats; ++round)
    repeats.push_back({0, {round, round + 1}, round % 2});
  const Round end = repeats.size();
  rig.supplement(repeats, 0, 0);
  EXPECT_THAT(rig.news.written, testing::IsEmpty());
  rig.supplement({}, 0, end);
  rig.supplement({{0, {end, end + 1}, 5}}, 0, end);
  EXPECT_THAT(rig.news.written.size(), testing::AllOf(testing::Gt(0), testing::Le(max_open_repeats / 2)));
  Cells written;
  add_once(written, rig.news.written);
  EXPECT_EQ(with_previews(written, *rig.book.previews()).size(), end);
}

TEST(RepeatBook, NoRepeatIsAddedToOneThatWasWrittenEarly) {
  RepeatRig rig = rig_with(RepeatBook::default_cells_per_entry);
  std::vector<Repeat> repeats;
  for (Round round = 0; round <= max_open_repeats; ++round)
    repeats.push_back({0, {round, round + 1}, round % 2});
  const Round end = repeats.size();
  rig.supplement({repeats.front()}, 0, end);
  rig.supplement(repeats, 0, end);
  Cells written;
  add_once(written, rig.news.written);
  ASSERT_FALSE(written.empty());
  rig.restart();
  rig.supplement({{0, {0, end}, 5}}, 0, end);
  EXPECT_EQ(with_previews(written, *rig.book.previews()).size(), end);
}

TEST(RepeatBook, ASensorIsHeardOnlyWhileItIsRepeated) {
  RepeatRig rig = rig_with(100);
  rig.supplement({{0, {0, 5}, 1}, {1, {0, 9}, 1}}, 0, 5);
  EXPECT_THAT(rig.news.heard, testing::ElementsAre(0, 1));
  rig.supplement({}, 0, 9);
  EXPECT_THAT(rig.news.heard, testing::ElementsAre(1));
  rig.supplement({}, 12, 12);
  EXPECT_THAT(rig.news.heard, testing::IsEmpty());
}

TEST(RepeatRuns, StoredRunsMustHaveRoundsAndBeInOrder) {
  // Each run is its end, its first round and its value.
  const auto load = [](const std::vector<std::uint64_t>& numbers) {
    Bytes bytes;
    ByteWriter out(bytes);
    out.number(numbers.size() / 3);
    for (const std::uint64_t number : numbers) out.number(number);
    ByteReader in(bytes);
    return decoded<RepeatRuns>(in);
  };
  EXPECT_EQ(load({5, 3, 7, 6, 5, 8}).at(5), 8);
  EXPECT_THROW(load({3, 3, 7}), MalformedInput);
  EXPECT_THROW(load({3, 5, 7}), MalformedInput);
  EXPECT_THROW(load({5, 3, 7, 6, 4, 8}), MalformedInput);
}

}  // namespace
}  // namespace grove
