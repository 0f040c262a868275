#include "gateway/admission/admission.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "gateway/admission/input_notes.h"
#include "gateway/host/errand.h"
#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

using ::testing::Contains;

struct AdmissionTest : ::testing::Test, GatewayRig {
  AdmissionTest() : GatewayRig({.max_spooled_readings = 4}) {}

  Batch batch_of(std::string_view sensor) const {
    Batch batch(table, now().unix_time);
    batch.add({sensor, "value", "1"});
    batch.can_be_resent = true;
    return batch;
  }
  void follow_edit() { host->follow(collector.ledger.campus(), now()); }

  const std::shared_ptr<const Campus> first_campus = host->campus();
  const SensorTable table{*first_campus, std::vector<SensorId>{0, 1, 2, 3, 4}};
};

TEST_F(AdmissionTest, TakesNothingBeforeItHasSeats) {
  EXPECT_FALSE(host->has_room(now()));
  settle(1);
  EXPECT_TRUE(host->has_room(now()));
  EXPECT_FALSE(admission().can_admit(batch_of("t.0"), now())) << "its seat is about to come";
  EXPECT_TRUE(admission().can_admit(batch_of("roof"), now()));
}

TEST_F(AdmissionTest, AReadingWhoseSeatDoesNotComeGetsNoSuccess) {
  settle(1);
  elapsed += Admission::stall_time;
  EXPECT_TRUE(admission().can_admit(batch_of("t.0"), now()));
  EXPECT_TRUE(admission().leaves_with_sender(batch_of("t.0")));
  EXPECT_EQ(offer("t.0", 60), "") << "its verdict comes later";
  EXPECT_EQ(last_refusals.count, 1);
  EXPECT_EQ(last_refusals.kept_count, 1);
  EXPECT_EQ(spool().reading_count(), 0);
  write(), restart();
  EXPECT_EQ(settle(0).reading_count(), 1);
}

TEST_F(AdmissionTest, WritersLeaveRoomForBrokersAmongTheReadingsThatAwaitSeats) {
  settle(1);
  Batch batch = batch_of("t.0");
  batch.offers.resize(Admission::max_waiting, batch.offers.front());
  EXPECT_EQ(admission().admit(batch, now()).kept_count, Admission::max_waiting / 2);
  EXPECT_EQ(offer("t.0", 60), "overloaded");
  EXPECT_TRUE(admission().has_room(now(), Sender::broker));
}

TEST_F(AdmissionTest, RefusesOnTheSpotWhatCouldNotCount) {
  testing::Holder earlier = collector.claim(1, 0, 4);
  collector.ask(earlier, {50, 50});
  SpooledLease& lease = settle(0);
  EXPECT_EQ(offer("t.0", -1), "late");
  EXPECT_EQ(offer("t.0", 49), "late");
  EXPECT_EQ(offer("t.0", 50), "");
  EXPECT_EQ(offer("t.0", 161), "beyond_horizon");
  spool().advance(lease, {.passed_below = 60, .sealed_below = 55, .promised_below = 55, .answered = {50}});
  EXPECT_EQ(offer("t.0", 50), "duplicate");
  EXPECT_EQ(offer("t.1", 50), "late");
  EXPECT_EQ(offer("t.0", 55), "");
  EXPECT_EQ(offer("t.0", 55), "duplicate");
  EXPECT_EQ(readings_of(lease), (CargoCells{{50, 0, 4100}, {55, 0, 4100}}));
}

TEST_F(AdmissionTest, AFullSegmentSlowsSendersWhileItMovesAndIsRefusedOnceItStalls) {
  settle(0), settle(1);
  for (const Micros time_s : {1, 2, 3, 4}) offer("t.0", time_s);
  EXPECT_FALSE(admission().has_room(now()));
  EXPECT_EQ(offer("t.0", 5), "") << "it was on its way";
  elapsed += 11 * second;
  EXPECT_FALSE(admission().has_room(now())) << "with all segments cut off, senders keep their readings";
  exchange(1);
  EXPECT_TRUE(admission().has_room(now()));
  EXPECT_EQ(offer("t.0", 6), "overloaded");
  EXPECT_EQ(offer("roof", 6), "");
}

TEST_F(AdmissionTest, ABrokerThatFillsAStalledSegmentWaitsAndIsNotRefused) {
  SpooledLease& stalled = settle(0);
  settle(1);
  for (const Micros time_s : {1, 2, 3, 4}) offer("t.0", time_s);
  elapsed += 11 * second;
  exchange(1);
  EXPECT_EQ(offer("roof", 5, Sender::broker), "");
  EXPECT_TRUE(admission().has_room(now(), Sender::broker));
  EXPECT_EQ(offer("t.0", 5, Sender::broker), "");
  EXPECT_FALSE(admission().has_room(now(), Sender::broker));
  EXPECT_TRUE(admission().has_room(now()));
  spool().advance(stalled, {.passed_below = 9, .answered = {9}});
  EXPECT_TRUE(admission().has_room(now(), Sender::broker));
}

TEST_F(AdmissionTest, ASensorThatAnotherKeepsIsRefusedWithoutAWaitUntilItIsFree) {
  const testing::Holder sender = collector.claim(1, 4, 5, true);
  exchange(1);
  EXPECT_TRUE(admission().can_admit(batch_of("roof"), now()));
  EXPECT_EQ(offer("roof", 99), "held");
  collector.say_goodbye(sender);
  exchange(1);
  EXPECT_EQ(offer("roof", 99), "");
}

TEST_F(AdmissionTest, ABrokersReadingIsRefusedAsHeldOnlyByTheAnswerToALaterQuestion) {
  const testing::Holder sender = collector.claim(1, 4, 5, true);
  settle(0), exchange(1);
  EXPECT_EQ(offer("roof", 98, Sender::broker), "");
  EXPECT_EQ(last_refusals.undecided.size(), 1);
  exchange(1);
  EXPECT_EQ(lines, "");
  offer("roof", 99, Sender::broker);
  exchange(1);
  EXPECT_THAT(lines, ::testing::MatchesRegex("[^\n]*98[^\n]*refused:held[^\n]*\n"));
  collector.say_goodbye(sender);
  offer("roof", 100, Sender::broker);
  write(), restart();
  EXPECT_EQ(settle(1).reading_count(), 2);
}

TEST_F(AdmissionTest, ABrokersReadingAwaitsItsSeatThroughARestartAndAMove) {
  settle(1);
  elapsed += Admission::stall_time;
  EXPECT_EQ(offer("t.0", 120, Sender::broker), "");
  EXPECT_EQ(offer("t.1", 60, Sender::broker), "");
  write(), restart();
  collector.move(0, 1);
  follow_edit();
  EXPECT_EQ(settle(1).reading_count(), 1);
  EXPECT_EQ(settle(0).reading_count(), 1);
  write(), restart();
  settle(0), settle(1);
  EXPECT_EQ(lines, "") << "none is taken again";
}

TEST_F(AdmissionTest, BrokersKeepTheirMessagesOnceTooManyAwaitSeats) {
  settle(1);
  Batch batch = batch_of("t.0");
  batch.offers.resize(Admission::max_waiting, batch.offers[0]);
  admission().admit(batch, now(), {}, Sender::broker);
  EXPECT_FALSE(admission().has_room(now(), Sender::broker));
  EXPECT_TRUE(admission().has_room(now()));
  write(), restart();
  settle(0);
  EXPECT_TRUE(admission().has_room(now(), Sender::broker));
}

TEST_F(AdmissionTest, ASensorThatMovesToASegmentOutOfReachCountsWhereItWasMeanwhile) {
  const SpooledLease& former = settle(0);
  collector.move(0, 1);
  follow_edit();
  elapsed += 11 * second;
  EXPECT_EQ(offer("t.0", 110), "");
  EXPECT_EQ(former.reading_count(), 1);
}

TEST_F(AdmissionTest, ABatchFromBeforeAnEditFindsItsSensorsNewId) {
  settle(0);
  collector.now -= second;  // An edit takes effect in the next round.
  collector.move(0, 0);
  follow_edit();
  const SpooledLease& lease = settle(0);
  EXPECT_EQ(admission().admit(batch_of("t.0"), now()).count, 0);
  EXPECT_EQ(lease.sensors().at(3), 5);
  EXPECT_EQ(readings_of(lease), (CargoCells{{100, 3, 4100}}));
}

TEST_F(AdmissionTest, ALateReadingGoesToTheSeatOfItsRoundInThatSeatsScale) {
  const SpooledLease& former = settle(0);
  ASSERT_EQ(offer("t.0", 99), "");
  collector.edit([](Campus& next) {
    next.metrics.push_back(next.metrics[0]);
    next.metrics.back().min = {};
    for (const SensorId id : {0, 1, 2, 4}) {
      testing::renumber(next, id, next.sensors[id].segment);
      next.series.back().metric = 2;
    }
  });
  follow_edit();
  const SpooledLease& next = settle(0);
  EXPECT_EQ(offer("t.0", 98) + offer("t.0", 101), "");
  EXPECT_EQ(offer("t.0", 99), "duplicate");
  EXPECT_EQ(last_refusals.count, 0) << "it is a retry";
  EXPECT_EQ(readings_of(former), (CargoCells{{98, 0, 4100}, {99, 0, 4100}}));
  EXPECT_EQ(readings_of(next), (CargoCells{{101, 1, 100}}));
}

TEST_F(AdmissionTest, ABurstOfRedeliveriesIsNotAcknowledgedAfterADoubt) {
  settle(0), settle(1);
  const Batch batch(table, now().unix_time);
  const auto receipts = [](const Refusals&) { return std::vector<InputNote>{{"mqtt", false, {1}}}; };
  Errand errand(*host, batch, batch.arrival(), receipts, admission().term);
  ASSERT_EQ(errand.advance(now()), Errand::Need::write);
  write();
  host->membership.doubt(now().steady);
  EXPECT_EQ(errand.advance(now()), Errand::Need::turn);
  answer_host();
  EXPECT_EQ(errand.advance(now()), Errand::Need::nothing);
}

TEST_F(AdmissionTest, NothingIsAcknowledgedByAHostThatWasRetiredWhileItWasFrozen) {
  settle(0), settle(1);
  const Batch batch = batch_of("t.0");
  Errand errand(*host, batch, batch.arrival());
  ASSERT_EQ(errand.advance(now()), Errand::Need::write);
  write();
  elapsed += 3 * second;
  collector.commit(collector.ledger.retirement_of(testing::sensor_range(0, 5)));
  EXPECT_EQ(errand.advance(now()), Errand::Need::turn);
  answer_host();
  EXPECT_THROW(errand.advance(now()), NotServing);
}

TEST_F(AdmissionTest, RetriesAreStillProvenAfterARestartAndARestore) {
  const Bytes backup = collector.checkpoint();
  settle(1);
  ASSERT_EQ(offer("roof", 99), "");
  write();
  collector.restore(backup);
  restart();
  EXPECT_EQ(settle(1).reading_count(), 1);
  EXPECT_EQ(offer("roof", 99), "duplicate");
  EXPECT_EQ(last_refusals.count, 0);
}

TEST_F(AdmissionTest, EachHostsLocalhostIsTheBrokerInItsPlace) {
  take_over_sessions(spool(), "one", {"mqtt localhost:1 g", "mqtt b:1 g"});
  spool().add_note({"mqtt localhost:1 g", false, {1}});
  spool().add_note({"mqtt b:1 g", false, {2}});
  take_over_sessions(spool(), "other", {"mqtt a:1 g", "mqtt localhost:1 g"});
  ASSERT_THAT(spool().notes("mqtt a:1 g"), Contains(Bytes{1}));
  EXPECT_EQ(spool().notes("mqtt localhost:1 g").back(), Bytes{2});
}

TEST_F(AdmissionTest, NotesOfSessionsAreRenamedForASuccessorWithAnotherAddress) {
  take_over_sessions(spool(), "one", {"mqtt a:1 g", "mqtt same:1 g"});
  spool().add_note({"sparkplug mqtt a:1 g", false, {1}});
  spool().add_note({"mqtt same:1 g", false, {2}});
  take_over_sessions(spool(), "other", {"mqtt same:1 g", "mqtt b:2 g"});
  EXPECT_THAT(spool().notes("sparkplug mqtt b:2 g"), Contains(Bytes{1}));
  EXPECT_THAT(spool().notes("sparkplug mqtt a:1 g"), ::testing::Not(Contains(Bytes{1})));
  EXPECT_THAT(spool().notes("mqtt same:1 g"), Contains(Bytes{2}));
}

}  // namespace
}  // namespace grove::gateway
