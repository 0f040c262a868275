#include <gmock/gmock.h>

#include "protocol/seats/seat_book.h"

namespace grove {
namespace {

class SeatsTest : public testing::Test {
 protected:
  static constexpr SensorNumber sensor = 7;

  SeatsTest() {
    book.place(sensor, 0, 0);
    meet(0);
  }

  // The journal adopts what it is offered, and answers.
  bool meet(JournalId journal) {
    const SeatOffer offer = book.offer_to(journal, [&](SensorId) { return first_incomplete; });
    if (const auto next = tables[journal].after(offer, [&](const Seat&) { return earliest_end; }))
      tables[journal] = *next;
    return book.take_answer(journal, tables[journal]);
  }

  // The journal and the seat that take the sensor's reading of each round, from round 0 to 9.
  std::string owners() const {
    std::string found;
    for (Round round = 0; round < 10; ++round) {
      for (const auto& [journal, table] : tables) {
        if (const Seat* seat = table.find(sensor, round))
          found += {char('A' + journal), char('0' + seat->id)};
      }
      found += ' ';
    }
    return found;
  }

  SeatBook book;
  std::map<JournalId, SeatTable> tables;
  Round first_incomplete = 0;
  Round earliest_end = 3;
};

TEST_F(SeatsTest, AnEditWithinAJournalLeavesNoGap) {
  book.place(sensor, 1, 0);
  first_incomplete = 5;
  meet(0);
  EXPECT_EQ(owners(), "A0 A0 A0 A0 A0 A1 A1 A1 A1 A1 ");
}

TEST_F(SeatsTest, TheTakerStartsWhereTheGiverEndsAndItsSeriesDoesNotWaitForThat) {
  book.place(sensor, 1, 1);
  meet(1);
  EXPECT_EQ(book.awaited_from(1), no_round);
  meet(0);
  meet(1);
  EXPECT_EQ(owners(), "A0 A0 A0 B1 B1 B1 B1 B1 B1 B1 ");
  EXPECT_EQ(book.awaited_from(1), 3);
  EXPECT_FALSE(book.is_adopted(1, 0));
}

TEST_F(SeatsTest, ARemovedSensorIsAwaitedUntilItsLastRoundIsSealed) {
  book.remove(sensor);
  meet(0);
  book.seal(0, 2);
  EXPECT_EQ(book.awaited_from(0), 2);
  book.seal(0, 3);
  EXPECT_EQ(book.awaited_from(0), no_round);
}

TEST_F(SeatsTest, ARestoreLearnsOfAMoveFromTheJournals) {
  const SeatBook backup = book;
  book.place(sensor, 1, 1);
  meet(0);
  meet(1);
  const std::string before = owners();

  book = backup;
  book.restore(1, 8);
  EXPECT_FALSE(meet(1)) << "it lacks the edit";
  book.place(sensor, 1, 1);
  EXPECT_EQ(book.awaited_from(1), 0);
  EXPECT_TRUE(meet(1));
  EXPECT_EQ(book.awaited_from(1), 3);
  EXPECT_TRUE(meet(0));
  EXPECT_EQ(owners(), before);
}

}  // namespace
}  // namespace grove
