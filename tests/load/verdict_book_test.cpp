#include "lab/load/verdict_book.h"

#include <gmock/gmock.h>

namespace grove::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class VerdictBookTest : public testing::Test {
 protected:
  // Round r is due at r seconds.
  static void submit(VerdictBook& into, RoundRange rounds, std::optional<Verdict> refusal = std::nullopt) {
    for (Round round = rounds.first; round < rounds.end; ++round) {
      into.prepare(round);
      into.on_submitted(round, round * second, refusal);
    }
  }

  check::Fingerprint of_sensors(Round round, std::size_t first, std::size_t end, unsigned life = 0) const {
    return Readings(std::span(lane.sensors).subspan(first, end - first), {}, life).make(round);
  }
  check::Fingerprint recorded(Round round) const { return record.saved.spans().at(round).fingerprint; }

  const Lane lane{.segment = 4, .sensors = {{10, 1, 1000}, {11, 1, 1000}, {12, 2, 1000}}};
  const std::unique_ptr<Board> board = std::make_unique<Board>();
  check::LoadRecord record{.terms = {.measured = 100 * second}};
  SegmentTally tally;
  VerdictBook book{lane, {}, 0, *board, record, tally};
};

TEST_F(VerdictBookTest, RecordsExactlyTheReadingsThatHeardSaved) {
  submit(book, {0, 2});
  submit(book, {2, 3}, Verdict::overloaded);
  submit(book, {3, 4});
  book.on_verdicts({{0, 1}, 0, 1}, Verdict::late, 5 * second);
  book.on_verdicts({{0, 1}, 1, 3}, Verdict::saved, 5 * second);
  book.on_verdicts({{1, 9}, 0, 3}, Verdict::saved, 5 * second);
  book.close();

  EXPECT_EQ(record.problems.count, 0);
  EXPECT_EQ(recorded(0), of_sensors(0, 1, 3));
  EXPECT_EQ(recorded(1), of_sensors(1, 0, 3));
  EXPECT_EQ(recorded(2), check::Fingerprint{});
  EXPECT_EQ(record.refused, (std::map<Verdict, std::uint64_t>{{Verdict::late, 1}, {Verdict::overloaded, 3}}));
  EXPECT_NEAR(*record.on_time_waits.quantile(0.25), 2 * second, 0.04 * second);
  EXPECT_EQ(record.on_time_waits.quantile(0.7), never);
}

TEST_F(VerdictBookTest, NoticesASecondVerdict) {
  submit(book, {0, 3});
  book.on_verdicts({{0, 3}, 0, 3}, Verdict::saved, 0);
  book.on_verdicts({{2, 3}, 1, 2}, Verdict::saved, 0);
  EXPECT_THAT(record.problems.described, ElementsAre(HasSubstr("sensor 11 heard saved for round 2")));
}

TEST_F(VerdictBookTest, NoticesAMissingVerdict) {
  submit(book, {0, 3});
  book.on_verdicts({{0, 1}, 0, 3}, Verdict::saved, 0);
  book.on_verdicts({{1, 2}, 0, 2}, Verdict::saved, 0);
  book.on_verdicts({{2, 3}, 0, 3}, Verdict::saved, 0);
  book.close();
  EXPECT_THAT(record.problems.described, ElementsAre(HasSubstr("1 readings of the source of sensor 10")));
}

TEST_F(VerdictBookTest, ACrashedSourceCountsWhereItsSuccessorDoesNot) {
  submit(book, {0, 2});
  VerdictBook successor(lane, {}, 1, *board, record, tally);
  successor.take_over_from(book);
  submit(successor, {0, 2});
  successor.on_verdicts({{0, 1}, 0, 3}, Verdict::already_reported, 0);
  successor.on_verdicts({{1, 2}, 0, 3}, Verdict::saved, 0);
  book.on_successor_saved({{1, 2}, 0, 3});

  EXPECT_EQ(recorded(0), of_sensors(0, 0, 3, 0));
  EXPECT_EQ(recorded(1), of_sensors(1, 0, 3, 1));
  EXPECT_EQ(record.contested, 3);
  EXPECT_TRUE(record.refused.empty());
}

TEST_F(VerdictBookTest, ATwinIsExcusedOnlyTheRoundsThatTheOtherSourceTook) {
  submit(book, {0, 1});
  VerdictBook twin(lane, {}, 1, *board, record, tally);
  twin.take_over_from(book);
  submit(book, {1, 2});
  submit(twin, {0, 3});
  twin.on_verdicts({{0, 3}, 0, 3}, Verdict::late, 0);

  EXPECT_EQ(record.contested, 6);
  EXPECT_EQ(record.refused, (std::map<Verdict, std::uint64_t>{{Verdict::late, 3}}));
}

TEST_F(VerdictBookTest, AFaultGetsOnlyTheNextTwoSecondsOfTheSegmentsThatCrossedIt) {
  submit(book, {0, 6});
  book.on_verdicts({{0, 1}, 0, 3}, Verdict::saved, 0);
  board->faults[0].at = board->faults[1].at = second;
  board->faults[0].segments.set(lane.segment);
  board->faults[1].segments.set(lane.segment + 1);
  board->fault_count = 2;
  book.on_verdicts({{1, 6}, 0, 3}, Verdict::saved, 6 * second);

  ASSERT_EQ(record.fault_waits.size(), 1);
  EXPECT_NEAR(*record.fault_waits[0].quantile(0.01), 4 * second, 0.08 * second);
  EXPECT_NEAR(*record.fault_waits[0].quantile(1), 5 * second, 0.08 * second);
}

TEST_F(VerdictBookTest, AWaitIsCalmOnlyIfItEndsBeforeTheTrouble) {
  board->trouble_from = 2 * second;
  board->trouble_until = 3 * second;
  submit(book, {0, 4});
  book.on_verdicts({{0, 1}, 0, 3}, Verdict::saved, second);
  book.scorer().note_resent(1, second);
  book.on_verdicts({{1, 4}, 0, 3}, Verdict::saved, 5 * second);
  book.scorer().note_resent(3, 5 * second);

  EXPECT_NEAR(*record.calm_waits.quantile(1), second, 0.02 * second);
  EXPECT_NEAR(*tally.exposure.waits.quantile(0.01), 3 * second, 0.08 * second);
  EXPECT_NEAR(*tally.exposure.waits.quantile(1), 4 * second, 0.08 * second);
  EXPECT_EQ(tally.exposure.resent, 2 * 3);
}

TEST_F(VerdictBookTest, ASourceHasCaughtUpOnceItsReadingsAreFreshAgain) {
  board->faults[0].undone_at = 2 * second;
  board->fault_count = 1;
  tally.last_fault = 0;
  submit(book, {0, 7});
  book.on_verdicts({{0, 2}, 0, 3}, Verdict::saved, 3 * second);
  book.on_verdicts({{2, 6}, 0, 3}, Verdict::saved, 5 * second);
  book.on_verdicts({{6, 7}, 0, 3}, Verdict::saved, 6 * second + 100 * millisecond);
  EXPECT_EQ(record.catch_ups.at(0).first, 3 * second);
  EXPECT_EQ(record.catch_ups.at(0).last, 5 * second);
}

}  // namespace
}  // namespace grove::load
