#include <gtest/gtest.h>

#include "support/gateway_rig.h"

namespace grove::gateway {
namespace {

TEST(Host, KeepsTheHoldsOfAJournalToWhichItOnceGaveWay) {
  Campus campus = two_floors_with(second);
  campus.sensors[0].hold = 60 * second;
  GatewayRig elder({}, campus);
  elder.settle(0);
  ASSERT_EQ(elder.offer("t.0", 99), "");

  const GatewayRig younger({}, campus);
  Host& host = *younger.host;
  const Instant now = younger.now();
  const JournalId journal = host.membership.record().journal;
  host.membership.hear(1000, {.journal = journal, .has_elder = true}, now.steady);
  host.review(now);
  host.step_down();
  host.membership.hear(1001, {.journal = journal}, now.steady);

  host.lead(std::move(elder.spool()), now);
  EXPECT_TRUE(host.admission().holds.timeline_of(0)->is_live());
}

TEST(Host, AMemberWhosePartnerIsAwayLeavesIfItsJournalHasNoSeat) {
  for (const bool has_seat : {false, true}) {
    GatewayRig rig;
    if (has_seat) rig.settle(0);
    Host& host = *rig.host;
    host.step_down();
    host.set_role({.members = 2, .is_member = true}, rig.now().steady);
    host.hand_over();
    for (int turn = 0; turn < 200; ++turn, rig.elapsed += second) rig.answer_host();
    EXPECT_EQ(host.has_left(rig.now()), !has_seat);
  }
}

TEST(Host, RemindsTheCollectorOfItsRetirement) {
  GatewayRig rig;
  rig.settle(0);
  Host& host = *rig.host;
  rig.collector.commit(rig.collector.ledger.retirement_of(rig.spool().accounts().at(0).wanted));
  rig.exchange(0);
  host.membership.ask_again();
  host.review(rig.now());
  EXPECT_TRUE(host.membership.question().value().report.was_retired);
}

TEST(Membership, AHostThatWasFreeBeforeARestoreKeepsItsJournal) {
  for (const bool is_restored : {false, true}) {
    HostRecord record;
    record.journal = 7;
    Membership membership(record);
    membership.ask_again();
    ASSERT_TRUE(membership.review({.is_free = true}, true, second));
    if (is_restored) membership.on_restore();
    membership.hear(membership.question().value().number, {.journal = 8}, second);
    EXPECT_EQ(membership.record().journal, is_restored ? 7 : 8);
  }
}

TEST(Membership, APartnerThatJoinedAfterARestoreLetsNoUnsureJournalServe) {
  constexpr HistoryId restored = 5;
  for (const HistoryId joined_in : {HistoryId{0}, restored}) {
    HostRecord record;
    record.name = "a";
    record.journal = 7;
    Membership membership(record);
    journal::RosterAnswer answer{.history = restored};
    answer.roster.members = {{"a", {0, 1}}, {"b", {joined_in, 2}}};
    membership.hear(1, {.journal = 7, .roster = answer, .is_unsure = true}, second);
    EXPECT_EQ(membership.allows_service(second), joined_in != restored);
  }
}

}  // namespace
}  // namespace grove::gateway
