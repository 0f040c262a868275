#include "gateway/host/scribe.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

// Changes a spool at random, in every way that a gateway does.
class Churn final : public GatewayRig {
 public:
  Churn(std::uint64_t seed, JournalLimits limits)
      : GatewayRig({}, two_floors_with(second), limits), random(seed) {
    spool().set_collector({collector.ledger.founded_unix(), collector.ledger.clock()});
    open_lease(0);
  }

  void change() {
    elapsed += 100 * millisecond;
    std::vector<SpooledLease*> undelivered;
    for (SpooledLease& each : spool().leases_in(0)) {
      if (!each.terms().delivered_in) undelivered.push_back(&each);
    }
    SpooledLease& lease = *random.among(undelivered);
    const std::uint64_t draw = random.below(100);
    if (draw < 5) return spool().add_note({"input", random.one_in(3), Bytes(random.below(50), 1)});
    if (draw < 15) return end_in_steps(lease);
    if (draw < 40) return advance(lease);
    const Spool::SeatRef seat{&lease, static_cast<std::uint32_t>(random.below(3))};
    const RoundRange open = open_rounds(lease, seat.position);
    if (open.empty()) return;
    const Round round = open.first + random.below(open.size());
    const std::uint64_t steps = random.below(1000);
    if (draw < 45) return spool().settle_early(seat, round);
    if (draw < 50) return spool().fill(seat, round);
    if (draw < 55)
      return spool().add(lease, {{round, round + 1}, steps, seat.position, Addition::Kind::receipt});
    if (draw < 65)
      return spool().add(
          lease,
          {{round, open.end}, random.pick({steps, no_reading}), seat.position, Addition::Kind::repeat});
    lease.set_thrifty(random.one_in(2));
    if (spool().add(seat, round, steps)) accepted[lease.token()].emplace(round, seat.position, steps);
  }

  // All that a successor needs.
  std::string describe() const {
    std::string text = fmt::format("{} readings, notes of", spool().reading_count());
    for (const Bytes& note : spool().notes("input")) text += fmt::format(" {}", note.size());
    text += fmt::format(", serial {}", spool().accounts().at(0).serial);
    for (SpooledLease& lease : spool().leases_in(0)) {
      if (!lease.terms().delivered_in) text += describe(lease);
    }
    return text;
  }

  sim::Random random;
  std::map<std::uint64_t, CargoCells> accepted;  // By token.

 private:
  static RoundRange open_rounds(const SpooledLease& lease, std::uint32_t position) {
    const RoundRange open = lease.open_rounds(position);
    return {open.first, lease.terms().is_closed ? 0 : std::min(open.end, lease.progress().passed_below + 80)};
  }

  static std::string describe(SpooledLease& lease) {
    std::string text = fmt::format("\nlease {}\nprogress {} {} {}\nreadings {}\nrows",
                                   testing::encoded(lease.terms()), testing::encoded(lease.progress()),
                                   lease.additions_end(), lease.receipts_end(), readings_of(lease));
    for (Round row = lease.rows().next_row(0); row != no_round; row = lease.rows().next_row(row + 1))
      text += fmt::format(" {}", row);
    for (const Addition& each : lease.additions())
      text += fmt::format("\naddition {} {} {} {}", each.position, each.rounds.first, each.rounds.end,
                          each.steps);
    for (std::uint32_t position = 0; position < lease.sensors().size(); ++position) {
      text += "\ncells";
      for (auto [round, end] = open_rounds(lease, position); round < end; ++round)
        text += fmt::format("{}{}", lease.is_filled(round, position) ? '#' : ' ',
                            lease.repeats_of(position).at(round) + 1);
    }
    return text;
  }

  void open_lease(Round first) {
    LeaseTerms terms{0, {++last_token_, {0, last_token_}}};
    for (const SensorId id : {0, 1, 2}) terms.lease.seats.append(id, {{first, no_round}});
    spool().set_terms(terms);
  }

  std::uint64_t between(std::uint64_t least, std::uint64_t most) {
    return least + random.below(most - least + 1);
  }

  void advance(SpooledLease& lease) {
    LeaseProgress next = lease.progress();
    next.passed_below = std::min(next.passed_below + random.below(40), lease.rows_end());
    if (random.one_in(2)) next.sealed_below = between(next.sealed_below, next.passed_below);
    if (random.one_in(2))
      next.answered = {between(next.answered.row, next.passed_below),
                       between(next.answered.addition, lease.additions_end())};
    spool().advance(lease, next);
    lease.forget_cells_below(no_round);
  }

  void end_in_steps(SpooledLease& lease) {
    LeaseTerms terms = lease.terms();
    if (terms.is_closed) {
      LeaseProgress next = lease.progress();
      next.answered = {next.passed_below = lease.rows_end(), lease.additions_end()};
      spool().advance(lease, next);
      terms.delivered_in = 0;
    } else if (lease.rows_end() != no_round) {
      terms.is_closed = true;
    } else {
      terms.lease.rows_end = lease.progress().passed_below + random.below(20);
      const Round end = open_rounds(lease, 0).end;
      std::exchange(terms.lease.seats, {}).for_each([&](SensorId id, const Seat& seat) {
        terms.lease.seats.append(id, {{seat.rounds.first, end}});
      });
      open_lease(end);
    }
    spool().set_terms(terms);
  }

  std::uint64_t last_token_ = 0;
};

// Returns the spool as it is to be written.
std::string churn_a_while(Churn& churn) {
  for (std::uint64_t left = 1 + churn.random.below(12); left > 0; --left) churn.change();
  churn.spool().place_all();
  churn.spool().flush();
  return churn.describe();
}

bool survives_write(Churn& churn) try {
  churn.write();
  return true;
} catch (const sim::PowerCut&) {
  churn.disk.journal.lose_unsynced(churn.random);
  return false;
}

TEST(Scribe, ASpoolFoldedFromItsJournalEqualsTheLiveOneThroughSnapshotsForgettingAndPowerCuts) {
  std::map<std::string, int> seen;
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Churn churn(seed, {.kept_bytes = seed % 3 * 1000, .slack_bytes = 0});
    churn.write();
    for (int step = 0; step < 100; ++step) {
      const std::string before = churn.describe();
      const bool may_lose_power = churn.random.one_in(5);
      if (may_lose_power && step > 95) churn.spool().add_note({"large", true, Bytes(3 << 19)});
      if (may_lose_power) churn.disk.journal.fail_after(churn.random.below(5));
      const std::string after = churn_a_while(churn);
      const bool is_committed = survives_write(churn);
      if (!may_lose_power && !churn.random.one_in(5)) continue;
      churn.restart();
      const bool is_undone = !is_committed && churn.describe() == before;
      ASSERT_EQ(churn.describe(), is_undone ? before : after) << "seed " << seed << ", step " << step;
      ++seen[is_committed ? "committed" : is_undone ? "undone" : "kept"];
    }
    seen["forgetful"] += churn.disk.journal.recover().outline.first_index() > 10 ? 1 : 0;
  }
  for (const char* kind : {"committed", "undone", "kept", "forgetful"}) EXPECT_GT(seen[kind], 30) << kind;
}

TEST(Scribe, ANewPrimaryTakesReadingsWhileItReadsALongBacklog) {
  GatewayRig rig({.max_spooled_readings = 800}, two_floors_with(second),
                 {.slack_bytes = 0, .bytes_per_read = 1, .backlog_bytes_before_service = 100});
  const std::uint64_t token = rig.settle(0).token();
  for (Micros round = 0; round < 150; ++round) {
    ASSERT_EQ(rig.offer("t.0", round), "");
    rig.write();
  }
  // Each crash loses the rest of that reading, but nothing that was committed meanwhile.
  for (Micros round = 0; round < 6; ++round) {
    if (round % 2 == 0) rig.start();
    while (!rig.host->leads()) rig.answer_host(), rig.poll_scribe();
    EXPECT_EQ(rig.offer("t.0", 149), "duplicate");
    ASSERT_EQ(rig.offer("t.1", round), "");
    while (rig.spool().writes_needed() > rig.spool().writes_ended()) rig.poll_scribe();
    ASSERT_TRUE(rig.spool().has_unread_backlog());
  }
  Micros taken = 0;
  while (rig.admission().would_have_room(rig.now())) ASSERT_EQ(rig.offer("t.2", taken++), "");
  EXPECT_EQ(taken, 99) << "an eighth of the limit";
  for (int count = 0; count < 2; ++count) {
    rig.write();
    EXPECT_EQ(readings_of(*rig.spool().find(token)).size(), 150 + 6 + 99);
    EXPECT_TRUE(rig.admission().would_have_room(rig.now()));
    rig.start();
  }
}

TEST(Scribe, FindsEachReadingOnceForALogThatHasLostAll) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    Churn churn(seed, {.slack_bytes = 0});
    for (int step = 0; step < 100; ++step) {
      churn_a_while(churn);
      churn.write();
      if (churn.random.one_in(20)) churn.restart();
    }
    for (SpooledLease& lease : churn.spool().leases_in(0)) {
      LeaseProgress progress = lease.progress();
      progress.answered = {};
      churn.spool().advance(lease, progress);
    }
    churn.write();
    for (const auto& [token, readings] : churn.accepted)
      ASSERT_EQ(readings_of(*churn.spool().find(token)), readings) << "seed " << seed;
  }
}

TEST(Scribe, PutsAWriteOffOnlyWhileAskedToAndForNoLongerThanItsPatience) {
  for (const bool is_still_asked : {false, true}) {
    GatewayRig rig({}, two_floors_with(second));
    rig.settle(0);
    rig.write();
    rig.poll_scribe(10);
    EXPECT_EQ(rig.write_put_off_until(), never) << "nothing is to be written";

    const std::uint64_t begun = rig.spool().writes_begun();
    const Micros due = rig.now().steady + 10;
    rig.offer("t.0", 0);
    for (int turn = 0; turn < 2; ++turn, rig.elapsed += 4) {
      rig.poll_scribe(10);
      EXPECT_EQ(rig.write_put_off_until(), due);
      EXPECT_EQ(rig.spool().writes_begun(), begun);
    }
    if (is_still_asked) rig.elapsed += 2;
    rig.poll_scribe(is_still_asked ? 10 : 0);
    EXPECT_EQ(rig.spool().writes_begun(), begun + 1);
    EXPECT_EQ(rig.write_put_off_until(), never);
  }
}

}  // namespace
}  // namespace grove::gateway
