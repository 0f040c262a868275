#include "upgrade/lease_cargo.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace grove::upgrade {
namespace {

using old::Amendment;
using old::Reading;
using Cells = std::multimap<Round, std::uint64_t>;

constexpr Round rounds = 40;
constexpr SensorId sensor = 0;
constexpr std::uint64_t first_token = 100;

// An old log at one moment.
struct Log {
  OldLease lease;
  Cells cells;
};

// An old gateway fills and amends one held sensor's cells under a few leases, and sends some of that.
struct Story {
  explicit Story(std::mt19937& random) {
    lease.terms = {.token = first_token, .sensors = {sensor}, .starts = {0}};
    lease.holds[sensor];
    lease.deliveries.emplace().present.first_row = 0;
    logs.push_back({{.token = first_token, .incarnation = 1, .sensors = lease.terms.sensor_set()}});
    const Round answered_below = 1 + random() % (rounds / 2);
    const Round passed_below = answered_below + random() % (rounds / 2);
    for (Round row = 0; row < rounds; ++row) {
      is_answered = row < answered_below;
      is_sent = row < passed_below;
      if (is_answered && random() % 8 == 0) renew();
      pass(row, random);
      while (random() % 2 == 0) supplement(random() % (row + 1), random);
    }
  }

  void renew() {
    Log log = logs.back();
    lease.deliveries->pass_on(log.lease.incarnation++, std::exchange(log.lease.supplements, 0),
                              lease.terms.sensors, lease.terms.sensors);
    lease.deliveries->present.first_row = lease.progress.passed_below;
    lease.progress.answered_supplements = 0;
    log.lease.token = ++lease.terms.token;
    logs.push_back(log);
  }

  void pass(Round row, std::mt19937& random) {
    Log log = logs.back();
    const auto fill = [&](Round round) {
      log.cells.emplace(round, 7);
      used.insert(round);
      return last[round] = {round, 0, 7, true};
    };
    if (random() % 4 != 0) {
      const Reading repeat = fill(row);
      if (!is_answered) lease.rows.add_to_own_row(repeat);
    }
    if (const Round late = random() % (row + 1); is_answered && late < row && !used.contains(late))
      lease.deliveries->waves[{0, row - late}].add({fill(late).round, late + 1});
    log.lease.rows.add({row, row + 1});
    if (is_answered) lease.progress.answered_below = row + 1;
    if (!is_sent) return;
    lease.progress.passed_below = row + 1;
    logs.push_back(log);
  }

  void supplement(Round round, std::mt19937& random) {
    const bool is_first = !used.contains(round);
    if (is_first && round >= lease.progress.passed_below) return;
    if (const auto cell = last.find(round); cell != last.end()) {
      if (!cell->second.is_repeat) return;
      send({round, 0, cell->second.steps, true, Amendment::withdrawal});
      last.erase(cell);
      if (random() % 4 == 0) return;
    }
    used.insert(round);
    send(last[round] = {round, 0, 6 + random() % 3, random() % 2 == 0,
                        is_first ? Amendment::none : Amendment::replacement});
  }

  void send(const Reading& reading) {
    is_answered ? lease.deliveries->add(lease.progress.answered_supplements++, reading)
                : lease.supplements.push_back(reading);
    if (!is_sent) return;
    sent = lease.supplements.size();
    Log log = logs.back();
    ++log.lease.supplements;
    log.cells.erase(reading.round);
    if (reading.amendment != Amendment::withdrawal) log.cells.emplace(reading.round, reading.steps);
    logs.push_back(log);
  }

  LeaseCargo converted() const {
    std::vector<old::HeldRun> held;
    for (const auto& [round, reading] : last) {
      if (held.empty() || held.back().rounds.end != round || held.back().steps != reading.steps)
        held.push_back({0, {round, round}, reading.steps});
      ++held.back().rounds.end;
    }
    LeaseCargo cargo = cargo_of(lease, sent, held);
    cargo.sent.known_sensors = lease.terms.sensor_set();
    cargo.sent.incarnation = logs.back().lease.incarnation;
    return cargo;
  }

  old::SpooledLease lease;
  std::vector<Log> logs;
  std::map<Round, Reading> last;
  std::set<Round> used;
  std::size_t sent = 0;
  bool is_answered = true;
  bool is_sent = true;
};

struct Outcome {
  Cells cells;
  std::set<Round> undelivered;
};

Outcome deliver(const Story& story, const LeaseCargo& cargo, const Log& log) {
  const std::uint64_t token = story.lease.terms.token;
  const gateway::ConvertedLease converted(token, cargo.sent, {log.lease});
  Outcome outcome{log.cells};
  cargo.rows.for_each({log.lease.rows.end(), no_round}, [&](const gateway::RowStore::Slice& slice) {
    slice.for_each(
        [&](Round round, std::uint32_t, std::uint64_t steps) { outcome.cells.emplace(round, steps); });
  });
  for (auto next = story.lease.progress.answered_supplements; const Addition& stored : cargo.additions) {
    const std::uint64_t number = next++;
    if (log.lease.token == token && number < log.lease.supplements) continue;
    const std::optional<Addition> addition = converted.lacking(number, stored, sensor);
    if (!addition && stored.has_verdict()) outcome.undelivered.insert(stored.rounds.first);
    if (!addition) continue;
    const Repeat change{.steps = addition->steps};
    for (Round round = addition->rounds.first; round < addition->rounds.end; ++round) {
      if (change.is_withdrawal()) {
        const auto repeat = outcome.cells.extract(round);
        EXPECT_TRUE(repeat && repeat.mapped() == change.value());
      } else {
        outcome.cells.emplace(round, change.value());
      }
    }
  }
  return outcome;
}

TEST(LeaseCargo, EachCellGetsItsLastValueWhateverTheLogHas) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const Story story(random);
    const LeaseCargo cargo = story.converted();
    Cells wanted;
    for (const auto& [round, reading] : story.last) wanted.emplace(round, reading.steps);
    for (const Log& log : story.logs) {
      const Outcome outcome = deliver(story, cargo, log);
      ASSERT_EQ(outcome.cells, wanted) << "seed " << seed;
      ASSERT_TRUE(outcome.undelivered.empty()) << "seed " << seed;
    }
  }
}

// As after two restores to different backups.
TEST(LeaseCargo, NothingCountsTwiceOrVanishesInTheLogOfAnotherHistory) {
  std::size_t kept = 0;
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const Story story(random);
    Log log = story.logs[random() % story.logs.size()];
    if (log.lease.token == story.lease.terms.token) continue;
    log.lease.history = 1;
    const LeaseCargo cargo = story.converted();
    EXPECT_EQ(gateway::ConvertedLease(story.lease.terms.token, cargo.sent, {log.lease}).first_round(sensor),
              log.lease.rows.end());
    const auto [cells, undelivered] = deliver(story, cargo, log);
    kept += undelivered.size();
    for (Round round = 0; round < rounds; ++round) ASSERT_LE(cells.count(round), 1) << "seed " << seed;
    for (const Reading& reading : story.lease.supplements) {
      const bool counts = cells.contains(reading.round) && cells.find(reading.round)->second == reading.steps;
      ASSERT_TRUE(reading.is_repeat || counts || undelivered.contains(reading.round)) << "seed " << seed;
    }
  }
  EXPECT_GT(kept, 0);
}

}  // namespace
}  // namespace grove::upgrade
