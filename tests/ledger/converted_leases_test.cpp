// A ledger that the converter has made, and a journal whose lease it lacks.

#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

using testing::PlainJournal;
using testing::sensor_range;

// The old lease 1 has the rows up to 20, and has sealed 5.
struct ConvertedLeasesTest : ::testing::Test, testing::LedgerRig {
  ConvertedLeasesTest() {
    const testing::Holder holder = claim(1, 0, 4, true);
    supplement(holder, 0, {5, true});
    report(holder, {0, 20});
    Bytes stored;
    ByteWriter out(stored);
    const std::uint64_t incarnation = holder.grant.incarnation;
    const Lease record = Leases::record_of({1, 3, incarnation, sensors, RoundSet({0, 20}), 7, 5}, 0);
    encode_all(out, std::vector{*ledger.leases().find(1), record}, std::vector<std::uint64_t>(4, 1),
               incarnation);
    Ledger::Parts parts{.campus = ledger.campus(),
                        .effective_rounds = {0},
                        .clock = ledger.clock(),
                        .credible_round = 20,
                        .frontiers = ledger.frontiers()};
    ByteReader in(stored);
    parts.leases.load(in, parts.frontiers);
    ledger = Ledger(std::move(parts));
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

}  // namespace
}  // namespace grove
