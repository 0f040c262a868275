// A ledger that the converter has made, and a journal whose lease it lacks.

#include <gtest/gtest.h>

#include "protocol/collector/collector_state.h"
#include "support/ledger_rig.h"
#include "upgrade/translation.h"

namespace grove {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// The old lease 1 has the rows up to 20, and has sealed 5.
Ledger converted_ledger(const std::shared_ptr<const Campus>& campus, const SensorSet& sensors, Micros now) {
  format_9::Ledger old;
  const auto commit = [&](const format_9::Command& command) {
    format_9::Ledger::Outcome outcome = old.apply(command, now);
    old.finish_entry(true, now);
    return outcome;
  };
  commit(format_9::SetCampus{campus});
  const format_9::AttachSource claim{0, {1, false, false, sensors, sensors_digest(*campus, sensors)}, true};
  const std::uint64_t incarnation = std::get<format_9::Grant>(commit(claim)).incarnation;
  commit(format_9::Supplement{.token = 1, .seal = {5, true}});
  commit(testing::uniform_partial(sensors, {0, 20}, incarnation));

  Bytes stored;
  ByteWriter out(stored);
  const auto record = format_9::Leases::record_of({1, 3, incarnation, sensors, RoundSet({0, 20}), 7, 5}, 0);
  encode_all(out, std::vector{*old.leases().find(1), record}, std::vector<std::uint64_t>(4, 1), incarnation);
  format_9::Ledger::Parts parts{.campus = campus,
                                .effective_rounds = {0},
                                .clock = old.clock(),
                                .credible_round = 20,
                                .frontiers = old.frontiers()};
  ByteReader in(stored);
  parts.leases.load(in, parts.frontiers);
  format_9::Replay replay;
  replay.ledger = format_9::Ledger(std::move(parts));
  CollectorState state;
  state.load(upgrade::Translation::checkpoint(replay));
  return state.ledger();
}

struct ConvertedLeasesTest : ::testing::Test, testing::LedgerRig {
  ConvertedLeasesTest() {
    ledger = converted_ledger(ledger.campus(), sensors, now);
    restore(checkpoint());
  }

  LeaseStanding show(PlainJournal& journal, std::uint64_t token) const {
    SeatedLease terms{token, {0, 1}, sensors_digest(*ledger.campus(), sensors)};
    sensors.for_each([&](SensorId id) { terms.seats.append(id, {{0, no_round}}); });
    journal.told.leases.push_back(terms);
    return journal.want(sensors).tell().leases.at(0);
  }

  const SensorSet sensors = sensor_range(0, 4);
};

TEST_F(ConvertedLeasesTest, ALaterLeaseGetsTheOpenRoundsAndHearsWhatTheLogHad) {
  pass(100 * RollCall::duration * 1000);
  PlainJournal journal(*this, 2, 0);
  const LeaseStanding standing = show(journal, 2);
  EXPECT_EQ(standing.first_round, 5);
  ASSERT_EQ(standing.old_leases.size(), 1);
  const OldLease& old = standing.old_leases.front();
  EXPECT_EQ(std::tuple(old.token, old.history, old.supplements, old.closed_below),
            std::tuple(1U, 3U, 7U, 5U));
  EXPECT_EQ(old.rows, RoundSet({0, 20}));
}

TEST_F(ConvertedLeasesTest, ItGetsNoRoundsThatASenderHasHadSince) {
  commit(ledger.retirement_of(sensors));
  ASSERT_TRUE(report(claim(9, 0, 4), {20, 30}));
  PlainJournal journal(*this, 2, 0);
  EXPECT_EQ(show(journal, 2).first_round, 30);
}

TEST_F(ConvertedLeasesTest, ItsSuccessorGetsNoRoundsThatTheOldLeaseHasFilled) {
  PlainJournal journal(*this, 2, 0);
  show(journal, 2);
  retire_unheard();
  journal.attach(2);
  commit(ledger.retirement_of(sensors));
  PlainJournal successor(*this, 3, 0);
  pass(2 * RollCall::duration);
  const SeatAnswer& answer = successor.want(sensors).tell();
  ASSERT_TRUE(answer.offer);
  EXPECT_GE(answer.offer->seats.find(0)->rounds.first, 20);
}

// After the backup, an edit has moved sensor 0 into a new series, in which the gateway has readings from
// round 10 on. The edit is applied again before the gateway is back, and a person has given up the unheard.
struct ConvertedLeaseAfterAnEdit : ConvertedLeasesTest {
  ConvertedLeaseAfterAnEdit() {
    retire_unheard();
    pass(RollCall::duration);
    move(0, 0);
    pass(RollCall::duration);
  }

  Round complete_below() const { return ledger.complete_below()[ledger.campus()->sensors[6].series]; }
  // Returns where the new id's seat begins.
  Round show_later_lease() {
    SensorSet later = sensor_range(1, 4);
    later.append(6);
    SeatedLease terms{2, {0, 1}, sensors_digest(*ledger.campus(), later)};
    later.for_each([&](SensorId id) { terms.seats.append(id, {{10, no_round}}); });
    PlainJournal journal(*this, 2, 0);
    journal.told.leases.push_back(terms);
    journal.want(later).tell();
    return ledger.leases().find(2)->seating->seats.find(6)->rounds.first;
  }
};

TEST_F(ConvertedLeaseAfterAnEdit, NoRowIsCompleteThatItCanStillFill) {
  EXPECT_LE(complete_below(), 10);
  EXPECT_EQ(show_later_lease(), 10);
}

TEST_F(ConvertedLeaseAfterAnEdit, ItReopensNoRowOnceAPersonHasGivenItUp) {
  commit(ledger.retirement_of(sensors));
  const Round complete = complete_below();
  ASSERT_GT(complete, 10);
  EXPECT_EQ(show_later_lease(), complete);
  EXPECT_GE(complete_below(), complete);
}

// The lost log had its rows up to 30, where a successor began. It had passed 35 when it heard of that.
struct ConvertedRemnants : ConvertedLeasesTest {
  ConvertedRemnants() {
    unseated_backup = checkpoint();
    show(retired, 1);
    retire_unheard();
    pass(RollCall::duration);
    seated_backup = checkpoint();
    report(retired.attach(1), {20, 30});
    commit(ledger.retirement_of(sensors));
    successor.serve(2, sensors);
    retired.want({}).end(1, 35).tell();
  }

  void expect_it_to_fill_its_rounds(bool reports_first) {
    if (reports_first) retired.tell();
    successor.tell();
    retire_unheard();
    const LeaseStanding standing = retired.tell().leases.at(0);
    ASSERT_EQ(standing.state, LeaseStanding::State::open);
    EXPECT_EQ(standing.closed_below, 5);
    EXPECT_EQ(standing.seats.find(0)->rounds.end, 30);
    EXPECT_FALSE(report(retired.attach(1), {19, 20})) << "no cell counts twice";
    EXPECT_TRUE(report(retired.attach(1), {20, 30}));
  }

  PlainJournal retired{*this, 1, 0};
  PlainJournal successor{*this, 2, 0};
  Bytes unseated_backup;
  Bytes seated_backup;
};

TEST_F(ConvertedRemnants, ARetiredGatewayDeliversAgainWhetherOrNotTheBackupHasItsSeats) {
  const Bytes lost = checkpoint();
  for (const bool has_seats : {true, false}) {
    for (const bool reports_first : {true, false}) {
      SCOPED_TRACE(::testing::Message() << has_seats << reports_first);
      load(lost);
      restore_on_same_disks(has_seats ? seated_backup : unseated_backup);
      expect_it_to_fill_its_rounds(reports_first);
    }
  }
}

}  // namespace
}  // namespace grove
