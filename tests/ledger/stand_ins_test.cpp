#include "protocol/ledger/stand_ins.h"

#include <gtest/gtest.h>

#include "support/ledger_rig.h"

namespace grove {
namespace {

TEST(StandIns, ASeatThatEndsLeavesTheRoundOfAnEarlierSeatsEarlyReading) {
  const testing::LedgerRig rig;
  const RoundRange service{0, 25};
  Seat first{{0, 24}};
  Seat next{{24, no_round}};
  first.ahead = next.taken = RoundSet({26, 27});
  StandIns stand_ins;
  for (const Seat& seat : {first, next}) stand_ins.follow_seat(0, seat, service, 0, *rig.ledger.namesakes());
  next.rounds.end = 24;
  stand_ins.follow_seat(0, next, service, 0, *rig.ledger.namesakes());
  EXPECT_EQ(*stand_ins.rounds().at(0).second, first.ahead);
}

}  // namespace
}  // namespace grove
