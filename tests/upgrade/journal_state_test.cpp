#include "upgrade/journal_state.h"

#include <gtest/gtest.h>

#include "gateway/admission/converted_lease.h"
#include "support/collector_rig.h"

namespace grove::upgrade {
namespace {

TEST(JournalState, AStrandedLeaseWithoutCellsFillsOnlyItsOwnInTheRoundsOfAnEarlierLease) {
  const auto campus = testing::six_sensors();
  old::Spool former;
  old::SpooledLease& stranded = former.leases[0];
  stranded.terms = {.token = 7, .sensors = {0}, .clock = {0, campus->round_period}};
  const SensorSet sensors = stranded.terms.sensor_set();
  stranded.terms.lineage = {.pedigree = {{{0, 5, sensors}}}, .is_stranded = true};
  for (const Round round : {10, 30}) stranded.lost_rows.add_to_own_row({round, 0, 1});

  JournalState state(std::move(former), *campus, 0);
  const gateway::Spool::SeatRef seat = state.spool.seats_of(0).front();
  const auto first_round_after = [&](std::uint64_t incarnation) {
    const OldLease logged{.incarnation = incarnation, .sensors = sensors, .rows = RoundSet({0, 20})};
    const auto sent = gateway::SentBeforeUpgrade::of(*seat.lease, state.spool);
    return gateway::ConvertedLease(seat.lease->token(), sent, {logged}).first_round(0);
  };
  EXPECT_EQ(first_round_after(4), 0);
  EXPECT_EQ(first_round_after(5), 20) << "the lost lease itself may have delivered them";
  EXPECT_FALSE(state.spool.add(seat, 15, 1));
  EXPECT_TRUE(state.spool.add(seat, 31, 1));
}

}  // namespace
}  // namespace grove::upgrade
