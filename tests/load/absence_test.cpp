#include <gmock/gmock.h>

#include "lab/load/cable.h"
#include "lab/load/scorer.h"

namespace grove::load {
namespace {

using testing::_;
using testing::Return;
using testing::StrictMock;

class AbsenceTest : public testing::Test {
 protected:
  AbsenceTest() { board->absences = {&absence, 1}; }

  Absence absence;
  const Lane lane;
  const std::unique_ptr<Board> board = std::make_unique<Board>();
  check::LoadRecord record{.terms = {.measured = 100 * second}};
  SegmentTally tally;
  Scorer scorer{lane, *board, record, tally};
};

TEST_F(AbsenceTest, OnlyTheBacklogIsLeftOutOfTheWaits) {
  absence.back_at = 60 * second;
  scorer.count_saved(5 * second, 1, 65 * second);
  scorer.count_saved(61 * second, 1, 68 * second);
  EXPECT_NEAR(record.on_time_waits.mean().value(), 7 * second, 0.2 * second);
  EXPECT_NEAR(record.late_waits.mean().value(), 60 * second, second);
  EXPECT_EQ(absence.backlog_saved_at, 65 * second);
}

TEST_F(AbsenceTest, ARefusedBacklogIsNotExcusedAndNeverDrains) {
  absence.back_at = 60 * second;
  scorer.count_refused(5 * second, 1, Verdict::late);
  scorer.count_saved(6 * second, 1, 65 * second);
  EXPECT_EQ(record.on_time_waits.quantile(1), never);
  EXPECT_EQ(absence.backlog_saved_at, never);
}

struct MockTransport : Transport {
  MOCK_METHOD(ConnectionId, dial, (const Peer&), (override));
  MOCK_METHOD(void, send, (ConnectionId, ByteView), (override));
  MOCK_METHOD(void, close, (ConnectionId), (override));
};

struct MockMachine : Machine {
  MOCK_METHOD(void, on_connected, (ConnectionId, const Peer&, Micros), (override));
  MOCK_METHOD(void, on_bytes, (ConnectionId, ByteView, Micros), (override));
  MOCK_METHOD(void, on_closed, (ConnectionId, Micros), (override));
  MOCK_METHOD(Micros, poll, (Micros), (override));
};

TEST(Cable, LetsNothingThroughUntilItIsPluggedInAndThenEndsEveryConnection) {
  StrictMock<MockTransport> network;
  StrictMock<MockMachine> machine;
  Cable cable(network);
  EXPECT_CALL(network, dial).WillOnce(Return(1)).WillOnce(Return(2));
  cable.dial({});
  cable.dial({});

  cable.unplug();
  cable.send(1, {});
  cable.close(2);
  const ConnectionId unanswered = cable.dial({});

  EXPECT_CALL(network, close(1));
  EXPECT_CALL(network, close(2));
  EXPECT_CALL(machine, on_closed(1, _));
  EXPECT_CALL(machine, on_closed(unanswered, _));
  cable.plug_in(machine, 0);
}

}  // namespace
}  // namespace grove::load
