#include "protocol/ledger/frontiers.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <array>
#include <map>
#include <set>

namespace grove {
namespace {

constexpr SensorId sensor_count = 5;
constexpr Round round_count = 40;

template <class Number>
Number pick(Number first, Number end) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(first, end));
}

// The rule in its plainest form: a set of rounds for each sensor.
struct PlainSensor {
  std::set<Round> taken;
  Round start = 0;
  std::uint64_t incarnation = 0;
  bool expected = true;

  Round frontier() const {
    Round round = start;
    while (taken.contains(round)) ++round;
    return round;
  }
};

class Comparison {
 public:
  Comparison() { frontiers_.grow(sensor_count, 0); }

  void step() {
    const int action = pick(0, 20);
    if (action < 2) {
      lease(any_sensors());
    } else if (action == 2) {
      const SensorId id = pick(SensorId{1}, sensor_count);
      end_lease(plain_[id].incarnation);
      frontiers_.set_expected(id, plain_[id].expected = false);
    } else if (action == 3) {
      reload();
    } else {
      offer();
    }
    frontiers_.finalize();
    Round lowest = no_round;
    for (SensorId id = 0; id < sensor_count; ++id) {
      RC_ASSERT(frontiers_.frontier(id) == plain_[id].frontier());
      if (plain_[id].expected) lowest = std::min(lowest, plain_[id].frontier());
    }
    final_below_ = std::max(final_below_, lowest);
    RC_ASSERT(frontiers_.final_below() == final_below_);
  }

 private:
  static SensorSet any_sensors() {
    const unsigned members = pick(1U, 1U << sensor_count);
    SensorSet sensors;
    for (SensorId id = 0; id < sensor_count; ++id) {
      if ((members >> id & 1) != 0) sensors.append(id);
    }
    return sensors;
  }

  void end_lease(std::uint64_t incarnation) {
    const auto lease = leases_.extract(incarnation);
    if (!lease) return;
    frontiers_.close(lease.mapped());
    frontiers_.pass_on_holes(lease.mapped(), false);
    lease.mapped().for_each([&](SensorId id) {
      PlainSensor& sensor = plain_[id];
      sensor = {.start = sensor.taken.empty() ? sensor.start : *sensor.taken.rbegin() + 1};
    });
  }

  void lease(const SensorSet& sensors) {
    sensors.for_each([&](SensorId id) { end_lease(plain_[id].incarnation); });
    leases_[++last_incarnation_] = sensors;
    frontiers_.open(sensors, last_incarnation_);
    sensors.for_each(
        [&](SensorId id) { plain_[id] = {{}, std::max(plain_[id].start, final_below_), last_incarnation_}; });
  }

  // A lease's started sensors are all in it, or none is.
  bool fits(const Partial& partial) const {
    std::uint64_t incarnation_sum = 0;
    bool is_good = true;
    partial.cover->sensors.for_each([&](SensorId id) {
      incarnation_sum += plain_[id].incarnation;
      is_good &= plain_[id].incarnation != 0;
      for (Round round = partial.rounds.first; round < partial.rounds.end; ++round) {
        is_good &= round >= plain_[id].start && !plain_[id].taken.contains(round);
        for (SensorId other = 0; other < sensor_count; ++other) {
          if (plain_[other].incarnation == plain_[id].incarnation && plain_[other].start <= round)
            is_good &= partial.cover->sensors.contains(other);
        }
      }
    });
    return is_good && incarnation_sum == partial.cover->incarnation_sum;
  }

  // Mostly the sensors of one lease, and now and then a cover from before a fence.
  void offer() {
    if (!cover_ || pick(0, 3) == 0) {
      const auto lease = leases_.find(plain_[pick(SensorId{0}, sensor_count)].incarnation);
      const SensorSet sensors = lease == leases_.end() || pick(0, 3) == 0 ? any_sensors() : lease->second;
      std::uint64_t incarnation_sum = 0;
      sensors.for_each([&](SensorId id) { incarnation_sum += plain_[id].incarnation; });
      cover_ = make_cover(sensors, incarnation_sum, {{0, sensors.size(), 1}});
    }
    const Round first =
        plain_[cover_->sensors.end_id() - 1].frontier() + pick<Round>(0, 2) * pick<Round>(0, round_count / 8);
    const Partial partial{{first - std::min(first, pick<Round>(0, 8) / 7), first + pick<Round>(1, 3)},
                          cover_};
    const bool should_fit = fits(partial);
    RC_ASSERT(frontiers_.take(partial) == should_fit);
    if (!should_fit) return;
    cover_->sensors.for_each([&](SensorId id) {
      for (Round round = partial.rounds.first; round < partial.rounds.end; ++round)
        plain_[id].taken.insert(round);
    });
    RC_ASSERT(frontiers_.held_of(cover_, RoundSet(partial.rounds)) == RoundSet(partial.rounds));
  }

  void reload() {
    Bytes bytes;
    ByteWriter out(bytes);
    frontiers_.save(out);
    ByteReader in(bytes);
    frontiers_ = {};
    frontiers_.load(in, sensor_count);
  }

  std::array<PlainSensor, sensor_count> plain_;
  std::map<std::uint64_t, SensorSet> leases_;
  std::uint64_t last_incarnation_ = 0;
  Round final_below_ = 0;
  CoverRef cover_;
  Frontiers frontiers_;
};

TEST(Frontiers, SensorsThatMoveTogetherBehaveAsIfEachStoodAlone) {
  EXPECT_TRUE(rc::check([] {
    Comparison comparison;
    for (int step = 0; step < 300; ++step) comparison.step();
  }));
}

TEST(RoundSet, BehavesAsASetOfSingleRounds) {
  EXPECT_TRUE(rc::check([] {
    RoundSet set;
    std::set<Round> plain;
    for (int step = 0; step < 12; ++step) {
      const auto first = pick<Round>(0, round_count);
      const RoundRange rounds{first, first + pick<Round>(1, 6)};
      std::set<Round> gaps;
      set.for_each_gap_in(rounds, [&](RoundRange gap) {
        for (Round round = gap.first; round < gap.end; ++round) gaps.insert(round);
      });
      set.add(rounds);
      for (Round round = rounds.first; round < rounds.end; ++round)
        RC_ASSERT(plain.insert(round).second == gaps.contains(round));
      for (Round round = 0; round < 2 * round_count; ++round)
        RC_ASSERT(set.contains(round) == plain.contains(round));
    }
  }));
}

}  // namespace
}  // namespace grove
