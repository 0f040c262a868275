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

TEST(StandIns, ASensorKeepsItsNewestIdUntilAnEditThatWasAppliedAgainBegins) {
  testing::LedgerRig rig;
  rig.move(4, 1);
  rig.move(6, 1);
  for (const std::vector<SensorId>& order : {std::vector<SensorId>{6, 7}, {7, 6}}) {
    StandIns stand_ins;
    for (const SensorId id : order) {
      stand_ins.follow_seat(id, {id == 6 ? RoundRange{7, 10} : RoundRange{10, 11}}, {16, 16}, 0,
                            *rig.ledger.namesakes());
    }
    EXPECT_EQ(*stand_ins.rounds().at(0).second, RoundSet({7, 10}));
    EXPECT_EQ(*stand_ins.rounds().at(1).second, RoundSet({10, 16}));
  }
}

TEST(StandIns, AnAddedSensorStaysExpectedUntilThenToo) {
  const testing::LedgerRig rig;
  StandIns stand_ins;
  stand_ins.follow_seat(0, {{8, 20}}, {70, no_round}, 0, *rig.ledger.namesakes());
  EXPECT_EQ(*stand_ins.rounds().at(0).second, RoundSet({8, 70}));
}

}  // namespace
}  // namespace grove
