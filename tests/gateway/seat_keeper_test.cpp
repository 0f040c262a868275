#include "gateway/admission/seat_keeper.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/host/errand.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using testing::sensor_range;

// The lease has the sensors 0 to 3 from round 0 on, and it is round 100.
struct SeatKeeperTest : ::testing::Test, GatewayRig {
  SpooledLease& lease() const { return *spool().find(token); }
  SeatKeeper& seats() const { return admission().seats; }
  void want(const std::vector<SensorId>& sensors) { admission().serve(host->campus(), sensors, now()); }
  // The log then has these rows, though the gateway has yet to hear so.
  void send_rows_below(Round end) {
    LeaseProgress progress = lease().progress();
    progress.passed_below = end;
    spool().advance(lease(), progress);
    testing::Holder holder = collector.holder_of(lease().token(), sensor_range(0, 4), true);
    holder.request.pass = {seats().history().value(), host->role().roster};
    ASSERT_EQ(collector.ask(holder, {end, end}).frontier, end);
  }
  void deliver_rows_below(Round end) {
    send_rows_below(end);
    LeaseProgress progress = lease().progress();
    progress.answered.row = progress.reported.row = end;
    spool().advance(lease(), progress);
  }

  const Bytes backup = collector.checkpoint();
  const std::uint64_t token = settle(0).token();
};

TEST_F(SeatKeeperTest, TheCollectorHearsOfNoSeatBeforeItIsCommitted) {
  exchange(1);
  EXPECT_TRUE(seats().has_seat(4));
  EXPECT_FALSE(seats().report(1));
  write();
  EXPECT_EQ(seats().report(1).value().leases.size(), 1);
}

TEST_F(SeatKeeperTest, EachNewSeatBeginsWhereTheLastEndsPastItsEarlyReadings) {
  offer("t.1", 130);
  send_rows_below(100);
  offer("t.0", 99);
  collector.now -= second;  // An edit takes effect in the next round.
  collector.move(0, 0);
  host->follow(collector.ledger.campus(), now());
  const SpooledLease& next = settle(0);
  EXPECT_EQ(lease().rows_end(), 100);
  EXPECT_THAT(lease().seats(), ElementsAre(Seat{{0, 100}}, Seat{{0, 131}}, Seat{{0, 100}}, Seat{{0, 100}}));
  EXPECT_THAT(next.seats(), ElementsAre(Seat{{131, no_round}}, Seat{{100, no_round}}, Seat{{100, no_round}},
                                        Seat{{100, no_round}}));
  EXPECT_EQ(offer("t.1", 130), "duplicate");
  EXPECT_EQ(offer("t.1", 120), "");
  EXPECT_EQ(lease().additions().size(), 3) << "it has no such rows any more";
}

TEST_F(SeatKeeperTest, AnUnwantedSeatEndsJustAfterItsLastReadingAndTheNextJournalBeginsThere) {
  offer("t.0", 40);
  want({1, 2, 3});
  settle(0);
  EXPECT_EQ(offer("t.0", 41), "unknown_sensor");
  testing::PlainJournal next(collector, 2, 0);
  next.want(sensor_range(0, 1)).tell();
  EXPECT_EQ(next.offered_from(0), 41);
}

TEST_F(SeatKeeperTest, ALeaseClosesOnlyOnceTheCollectorKnowsItsEnds) {
  want({});
  exchange(0);
  seats().tend(lease(), now());
  EXPECT_FALSE(lease().terms().is_closed);
  exchange(0);
  seats().tend(lease(), now());
  EXPECT_TRUE(lease().terms().is_closed);
}

TEST_F(SeatKeeperTest, AnEndedLeaseStaysOpenForLateReadingsUntilItIsSealed) {
  collector.now -= second;  // An edit takes effect in the next round.
  collector.move(0, 0);
  host->follow(collector.ledger.campus(), now());
  settle(0);
  spool().advance(lease(), {.passed_below = 100, .sealed_below = 99});
  seats().tend(lease(), now());
  EXPECT_EQ(offer("t.1", 99), "");
  spool().advance(lease(), {.passed_below = 100, .sealed_below = 100});
  seats().tend(lease(), now());
  EXPECT_TRUE(lease().terms().is_closed);
  EXPECT_EQ(offer("t.2", 99), "late");
}

TEST_F(SeatKeeperTest, ARestoredLogGetsAgainJustWhatItLacks) {
  for (const Micros time_s : {20, 40, 60}) offer("t.0", time_s);
  deliver_rows_below(30);
  const Bytes later_backup = collector.checkpoint();
  deliver_rows_below(50);
  collector.restore(later_backup);
  settle(0);
  EXPECT_EQ(readings_of(lease()), (CargoCells{{40, 0, 4100}, {60, 0, 4100}}));
  EXPECT_EQ(offer("t.0", 20), "duplicate");
}

TEST_F(SeatKeeperTest, ALeaseThatWasOverIsDeliveredAgainToALogThatLacksIt) {
  offer("t.0", 20);
  want({});
  settle(0);
  seats().tend(lease(), now());
  deliver_rows_below(lease().rows_end());
  seats().mark_delivered(lease());
  exchange(0);
  ASSERT_FALSE(seats().is_undelivered(lease()));
  collector.restore(backup);
  settle(0);
  EXPECT_TRUE(collector.ledger.leases().off_track().contains(lease().token()));
  EXPECT_EQ(readings_of(lease()), (CargoCells{{20, 0, 4100}}));
  EXPECT_FALSE(seats().has_compared_all()) << "the journal must forget nothing meanwhile";
}

TEST_F(SeatKeeperTest, AnAnswerOfTheLostLogIsIgnored) {
  collector.restore(backup);
  exchange(0);
  EXPECT_FALSE(seats().hear(CollectorNews{0, collector.ledger.founded_unix()}));
}

TEST_F(SeatKeeperTest, ARetirementGivesUpOnceJustWhatTheLogLacks) {
  offer("t.0", 20), offer("t.0", 40);
  send_rows_below(30);
  collector.commit(collector.ledger.retirement_of(sensor_range(0, 4)));
  settle(0);
  EXPECT_EQ(host->phase(now()), Phase::retired);
  restart();
  settle(0);
  EXPECT_THAT(disk.undelivered, ElementsAre(Field(&Undelivered::round, 40)));
  EXPECT_EQ(spool().reading_count(), 0);
}

// It could prove the retry of a reading that it has given up, and would then give that a success.
TEST_F(SeatKeeperTest, ARetiredJournalServesNoMoreThoughARestoreUndoesThatAndItsHostRestarts) {
  ASSERT_EQ(offer("t.0", 40), "");
  const Bytes with_lease = collector.checkpoint();
  collector.commit(collector.ledger.retirement_of(sensor_range(0, 4)));
  settle(0);
  ASSERT_THAT(disk.undelivered, ElementsAre(Field(&Undelivered::round, 40)));
  collector.restore(with_lease);
  restart();
  settle(0);
  collector.retire_unheard();
  settle(0);

  const std::unique_ptr<SensorTable> table = new_table();
  Batch retry(*table, now().unix_time);
  retry.add({"t.0", "value", "1", now().unix_time - 60 * second});
  EXPECT_THROW(Errand(*host, retry, retry.arrival()).advance(now()), NotServing);
}

TEST_F(SeatKeeperTest, AnOldCopyOfAJournalThatHoldsNoRoundsListsItsReadingsAndBeginsAnew) {
  offer("t.0", 40);
  write();
  const sim::MemoryDisk old = disk.journal;
  const JournalId journal = disk.record.journal;
  want({1, 2, 3});
  settle(0);
  collector.commit(collector.ledger.retirement_of(sensor_range(0, 4)));
  disk.journal = old;
  restart();
  exchange(0);
  for (int turn = 0; turn < 10 && disk.record.journal == journal; ++turn, elapsed += second) {
    answer_host();
    poll_scribe();
  }
  EXPECT_NE(disk.record.journal, journal);
  EXPECT_THAT(disk.undelivered, ElementsAre(Field(&Undelivered::round, 40)));
}

TEST_F(SeatKeeperTest, AnOldCopyOfTheOnlySpoolStops) {
  write();
  const sim::MemoryDisk old = disk.journal;
  send_rows_below(30);
  disk.journal = old;
  EXPECT_THROW((restart(), exchange(0)), OldSpool);
}

}  // namespace
}  // namespace grove::gateway
