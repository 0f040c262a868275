#include <gtest/gtest.h>

#include "gateway/journal/journal.h"
#include "sim_journal/memory_disk.h"

namespace grove::journal {
namespace {

// It plays the host "a" of release 0.8.0, beside "b" of this one. Both are members.
class BesideEarlierHost : public testing::Test, Transport {
 protected:
  void SetUp() override {
    disk.recover();
    disk.save({roster, {}});
    journal.emplace(JournalConfig{{Peer::Role::source, "b"}, {peer}, 7}, transport, disk,
                    [](const RosterRequest& /*request*/) {});
    journal->on_connected(to_earlier, peer, now);
    link.on_connected(to_present, now);
  }

  // The fields of its Status, as 0.8.0 wrote them.
  void tell_status(bool is_primary) {
    link.send(now, [&](Bytes& frame) {
      ByteWriter out(frame);
      encode_all(out, 0U, HistoryId{0}, term, true, true, is_primary, false, false, is_reserve, true,
                 Uplink::out);
      encode_all(out, roster, Position(), Position(), 1U, 1U, 0U);
    });
    exchange();
  }
  void lead() {
    tell_status(true);
    link.send(now, [&](Bytes& frame) { write_message(Invite{term}, frame); });
    link.send(now, [&](Bytes& frame) { write_message(Append{term, 1, {{term}}}, frame); });
    exchange();
  }
  void hear_keeper() {
    journal->hear({7, 0, roster});
    exchange();
  }
  void exchange() {
    journal->on_bytes(to_earlier, std::exchange(unsent[to_present], {}), now);
    journal->poll(now += second);
    link.receive(std::exchange(unsent[to_earlier], {}), now, [&](ByteView frame) {
      const Message message = read_message(frame);
      if (const auto* status = std::get_if<Status>(&message)) told = status->stance;
      EXPECT_FALSE(std::holds_alternative<Invite>(message));
    });
  }

  ConnectionId dial(const Peer& /*peer*/) override { return 0; }
  void send(ConnectionId connection, ByteView bytes) override { ByteWriter(unsent[connection]).raw(bytes); }
  void close(ConnectionId /*connection*/) override {}

  static constexpr ConnectionId to_earlier = 1;
  static constexpr ConnectionId to_present = 2;
  Transport& transport = *this;
  const Peer peer{Peer::Role::source, "a"};
  const Roster roster{.revision = {0, 1}, .members = {{"a"}, {"b"}}};
  const Term term{roster.revision, 5, 1};
  bool is_reserve = false;
  Micros now = second;
  std::map<ConnectionId, Bytes> unsent;
  PeerLink link{transport, peer, false, {max_record_bytes, never}};
  sim::MemoryDisk disk;
  std::optional<Journal> journal;
  Stance told;
};

TEST_F(BesideEarlierHost, ItFollowsAndGivesThatHostNoReasonToStepDown) {
  lead();
  for (int turn = 0; turn < 60; ++turn) {
    tell_status(true);
    hear_keeper();
    ASSERT_TRUE(journal->is_standing_by());
    ASSERT_TRUE(told.is_current && told.is_reserve && told.uplink != Uplink::works);
  }
  tell_status(false);
  EXPECT_FALSE(told.is_primary || told.is_current);
}

TEST_F(BesideEarlierHost, ItTakesOverFromAReserveOnlyOnceTheKeeperCanLetItGoOnAlone) {
  is_reserve = true;
  lead();
  EXPECT_TRUE(told.is_reserve);
  hear_keeper();
  EXPECT_TRUE(told.is_current && !told.is_reserve);
  tell_status(false);
  EXPECT_TRUE(told.is_primary);
}

}  // namespace
}  // namespace grove::journal
