#include <gmock/gmock.h>

#include "fuzz/mutation.h"
#include "sim_journal/site.h"

// The simulator has the faults that need no person. These are the others, and the limits.
namespace grove::sim {
namespace {

using testing::ElementsAre;

struct Rig : Surroundings {
  explicit Rig(std::size_t host_count, std::uint64_t seed = 1)
      : Surroundings(seed), site(*this, 0, host_count) {
    for (SiteHost& one : site.hosts) one.has_chores = false, one.start();
    pass(5 * second);
  }

  void pass(Micros time) { network.run_until(network.now() + time); }
  journal::Journal& primary() { return *site.serving()->journal(); }

  journal::Position write(std::size_t bytes = 3) {
    site.serving()->host.wake();
    return primary().append(Bytes(bytes));
  }

  journal::Position commit() {
    const journal::Position position = write();
    pass(second);
    EXPECT_TRUE(primary().copy().is_committed(position));
    return position;
  }

  Site site;
};

TEST(Journal, TwoHostsNeverBeginWithOneCopy) {
  Rig rig(2);
  EXPECT_TRUE(rig.site.is_whole());
  for (const auto& member : rig.primary().copy().roster().members) EXPECT_EQ(member.since.number, 1);
}

TEST(Journal, ASpareTakesALostMembersPlaceWithoutATimeOfOneCopy) {
  Rig rig(3);
  const journal::Position position = rig.commit();
  rig.site.serving()->cut_power();
  for (int step = 0; step < 1000; ++step) {
    rig.pass(10 * millisecond);
    ASSERT_TRUE(rig.site.asked_to_be_alone.empty());
  }
  ASSERT_NE(rig.site.serving(), nullptr);
  EXPECT_EQ(rig.primary().copy().roster().members.size(), 2);
  EXPECT_TRUE(rig.primary().copy().is_committed(position));
}

TEST(Journal, NoRecordPassesBetweenHostsWhoseKeysDifferAndOneOfThemGoesOn) {
  for (const bool restarts : {false, true}) {
    Rig rig(2);
    const journal::Position before = rig.commit();
    if (restarts) std::ranges::for_each(rig.site.hosts, &SiteHost::kill);
    rig.site.hosts[1].install_key(1);
    std::ranges::for_each(rig.site.hosts, &SiteHost::start);
    rig.pass(4 * second);
    ASSERT_NE(rig.site.serving(), nullptr);
    const journal::Position after = rig.commit();
    SiteHost& other = rig.site.hosts[rig.site.serving() == &rig.site.hosts[0] ? 1 : 0];
    EXPECT_EQ(other.journal()->copy().last(), before);

    rig.site.hosts[0].install_key(1);
    rig.pass(4 * second);
    EXPECT_TRUE(rig.site.is_whole());
    EXPECT_TRUE(other.journal()->copy().is_committed(after));
  }
}

TEST(Journal, AMemberThatRestartsAloneWaitsForTheOtherOrAPerson) {
  Rig rig(2);
  const journal::Position position = rig.commit();
  for (SiteHost& one : rig.site.hosts) one.cut_power();
  rig.site.hosts[1].start();
  rig.pass(600 * second);
  ASSERT_EQ(rig.site.serving(), nullptr);

  rig.collector.give_up_all_but(0, "0b");
  rig.pass(15 * second);
  ASSERT_EQ(rig.site.serving(), &rig.site.hosts[1]);
  EXPECT_TRUE(rig.primary().copy().is_committed(position));
}

TEST(Journal, AnOldDiskAndAFormerMemberDoNotReviveTheirRoster) {
  Rig rig(3);
  SiteHost& former = *rig.site.serving();
  std::map<std::string, MemoryDisk> old;
  for (SiteHost& one : rig.site.hosts) old[one.name()] = one.disk;
  const Revision revision = rig.primary().copy().roster().revision;
  former.host.set_paused(true);
  rig.pass(10 * second);
  rig.commit();
  SiteHost& survivor = *rig.site.serving();
  for (SiteHost& one : rig.site.hosts) {
    one.is_uplink_cut = true;
    if (&one != &former) one.kill();
  }
  survivor.disk = old[survivor.name()];
  survivor.start();
  former.start();
  rig.pass(60 * second);
  for (SiteHost* one : {&former, &survivor}) EXPECT_EQ(one->journal()->copy().roster().revision, revision);
  EXPECT_EQ(rig.site.serving(), nullptr);
}

TEST(Journal, EmptyDisksOnAllHostsServeOnlyOnceAPersonGivesUp) {
  for (const std::size_t host_count : {1, 2, 3}) {
    Rig rig(host_count);
    for (SiteHost& one : rig.site.hosts) one.cut_power();
    for (SiteHost& one : rig.site.hosts) one.disk = {}, one.start();
    rig.pass(600 * second);
    ASSERT_EQ(rig.site.serving(), nullptr);

    rig.collector.give_up_all_but(0, "0a");
    rig.pass(15 * second);
    EXPECT_TRUE(rig.site.is_whole());
  }
}

TEST(Journal, TheOnlyCopyDoesNotServeFromADiskThatTheKeeperKnowsToBeOld) {
  Rig rig(1);
  SiteHost& only = rig.site.hosts[0];
  const MemoryDisk old = only.disk;
  rig.commit();
  rig.pass(15 * second);
  only.kill();
  only.disk = old;
  only.start();
  for (int step = 0; step < 1000; ++step) {
    rig.pass(10 * millisecond);
    ASSERT_EQ(rig.site.serving(), nullptr);
  }
}

// The second host returns while the uplink is out, so it stays a spare.
struct OldOnlyMember : Rig {
  OldOnlyMember() : Rig(2) {
    spare.kill();
    pass(5 * second);
    only.is_uplink_cut = spare.is_uplink_cut = true;
    spare.start();
    const MemoryDisk old = only.disk;
    lost = commit();
    pass(second);
    only.cut_power();
    only.disk = old;
    only.is_uplink_cut = false;
  }

  SiteHost& only = site.hosts[0];
  SiteHost& spare = site.hosts[1];
  journal::Position lost;
};

TEST(Journal, TheOnlyMemberAsksASpareBeforeItTrustsItsDisk) {
  OldOnlyMember rig;
  rig.spare.host.set_paused(true);
  rig.only.start();
  rig.pass(2 * second);
  rig.spare.start();
  rig.pass(60 * second);
  EXPECT_EQ(rig.site.serving(), nullptr);
  EXPECT_TRUE(rig.spare.journal()->copy().is_committed(rig.lost));
}

TEST(Journal, AfterARestoreTheOnlyMemberWaitsForAHostThatNobodyLists) {
  Rig rig(2);
  SiteHost& first = rig.site.hosts[0];
  SiteHost& joiner = rig.site.hosts[1];
  joiner.kill();
  rig.pass(5 * second);
  const MemoryDisk old = first.disk;
  const PlainCollector::Log backup = rig.collector.log();
  joiner.start();
  rig.pass(10 * second);
  const journal::Position position = rig.commit();

  first.cut_power();
  first.disk = old;
  joiner.is_uplink_cut = true;
  rig.pass(second);  // No message with the newer roster is on its way any more.
  rig.collector.restore(backup);
  first.start();
  first.journal()->set_others({}, rig.network.now());
  rig.pass(4 * second);
  EXPECT_NE(rig.site.serving(), &first);

  joiner.is_uplink_cut = false;
  first.journal()->set_others(std::vector{joiner.host.identity()}, rig.network.now());
  rig.pass(20 * second);
  ASSERT_NE(rig.site.serving(), nullptr);
  EXPECT_TRUE(rig.primary().copy().is_committed(position));
}

TEST(Journal, NoTimerGivesUpASpareThatMayHaveMore) {
  OldOnlyMember rig;
  rig.spare.kill();
  rig.only.start();
  rig.pass(3600 * second);
  EXPECT_EQ(rig.site.serving(), nullptr);
  rig.spare.start();
  rig.pass(10 * second);
  EXPECT_TRUE(rig.spare.journal()->copy().is_committed(rig.lost));
}

TEST(Journal, ASpareThatAPersonHasGivenUpSetsAsideWhatWasCommitted) {
  OldOnlyMember rig;
  rig.spare.kill();
  rig.only.start();
  rig.pass(10 * second);
  rig.collector.give_up_all_but(0, rig.only.name());
  rig.pass(70 * second);
  rig.spare.start();
  rig.pass(10 * second);
  EXPECT_TRUE(rig.spare.disk.aside.contains(rig.lost.index));
}

TEST(Journal, AnOldDiskDoesNotOutvoteASpareThatBootsSlowly) {
  OldOnlyMember rig;
  rig.spare.kill();
  rig.only.start();
  rig.pass(50 * second);
  rig.spare.start();
  rig.pass(60 * second);
  EXPECT_EQ(rig.site.serving(), nullptr);
  EXPECT_TRUE(rig.spare.journal()->copy().is_committed(rig.lost));
}

TEST(Journal, AReserveDoesNotOustAHostThatOnlyItCannotHear) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Rig rig(2, seed);
    auto& hosts = rig.site.hosts;
    SiteHost& reserve = hosts[seed % 2];
    reserve.kill();
    reserve.is_reserve = true;
    reserve.start();
    rig.pass(10 * second + rig.random.between(0, 10 * second));
    for (auto& [ends, path] : rig.network.paths()) path.cut = true;
    for (SiteHost& one : hosts) one.is_uplink_cut = seed % 3 == 0;
    rig.pass(rig.random.between(0, 20 * second));
    for (SiteHost& one : hosts) one.is_uplink_cut = false;
    rig.pass(10 * second);
    ASSERT_EQ(rig.site.serving(), &hosts[1 - seed % 2]) << seed;
  }
}

TEST(Journal, AReserveWithNoInputsLetsAHostThatIsShutOutGoOnAlone) {
  Rig rig(2);
  SiteHost& named = rig.site.hosts[0];
  SiteHost& reserve = rig.site.hosts[1];
  reserve.kill();
  reserve.is_reserve = true;
  reserve.start();
  reserve.journal()->set_intent({.has_inputs = false});
  rig.pass(10 * second);
  named.is_uplink_cut = true;
  for (auto& [ends, path] : rig.network.paths()) path.cut = true;
  for (int step = 0; step < 30; ++step, rig.pass(second)) {
    if (reserve.journal()->member_to_call() != named.name()) continue;
    reserve.journal()->give_way_to(named.name(),
                                   named.journal()->hear_from_reserve(reserve.journal()->copy().roster()));
  }
  ASSERT_EQ(rig.site.serving(), &named);
  rig.commit();
}

TEST(Journal, AFullHostMakesRoomAndDoesNotYieldToOneThatLacksInputs) {
  for (const bool has_inputs : {true, false}) {
    Rig rig(2);
    auto& hosts = rig.site.hosts;
    hosts[1].journal()->set_intent({.has_inputs = has_inputs});
    hosts[0].disk.max_records = 0;
    rig.pass(30 * second);
    ASSERT_EQ(rig.site.serving(), &hosts[has_inputs ? 1 : 0]);
    EXPECT_EQ(rig.primary().none_has_room(), !has_inputs);
  }
}

TEST(Journal, NeitherAReserveNorADismissedHostIsAnHeir) {
  Rig rig(2);
  SiteHost& other = rig.site.hosts[1];
  EXPECT_TRUE(rig.primary().has_heir());
  other.journal()->set_intent({.tenure = journal::Tenure::dismissed});
  rig.pass(second);
  EXPECT_FALSE(rig.primary().has_heir());
  other.kill();
  other.is_reserve = true;
  other.start();
  rig.pass(10 * second);
  EXPECT_FALSE(rig.primary().has_heir());
}

TEST(Journal, ALeavingPrimaryHandsOverAndEndsAsNoMember) {
  Rig rig(2);
  ASSERT_EQ(rig.site.serving(), &rig.site.hosts[0]);
  const journal::Position position = rig.commit();
  rig.primary().leave();
  rig.pass(second);
  ASSERT_EQ(rig.site.serving(), &rig.site.hosts[1]);
  EXPECT_TRUE(rig.primary().copy().is_committed(position));
  rig.pass(4 * second);
  EXPECT_THAT(rig.site.hosts[0].journal()->copy().roster().names(), ElementsAre("0b"));
}

TEST(Journal, AReserveLeadsOnlyWhileTheOtherIsAway) {
  Rig rig(2);
  SiteHost& reserve = rig.site.hosts[0];
  SiteHost& other = rig.site.hosts[1];
  reserve.kill();
  reserve.is_reserve = true;
  reserve.start();
  rig.pass(10 * second);
  ASSERT_EQ(rig.site.serving(), &other);
  other.cut_power();
  rig.pass(10 * second);
  ASSERT_EQ(rig.site.serving(), &reserve);
  const journal::Position position = rig.commit();

  other.disk = {};
  other.start();
  rig.pass(10 * second);
  ASSERT_EQ(rig.site.serving(), &other);
  EXPECT_TRUE(rig.primary().copy().is_committed(position));
  other.is_uplink_cut = true;
  rig.pass(120 * second);
  EXPECT_EQ(rig.site.serving(), &other);
  EXPECT_TRUE(reserve.journal()->is_member());
}

TEST(Journal, APrimaryGivesWayIfOnlyItsOwnUplinkIsOut) {
  Rig rig(2);
  auto& hosts = rig.site.hosts;
  const journal::Term term = rig.commit().term;
  for (const bool is_cut : {false, true, false}) {
    for (SiteHost& one : hosts) one.is_uplink_cut = is_cut;
    rig.pass(60 * second);
  }
  ASSERT_EQ(rig.commit().term, term);

  ASSERT_EQ(rig.site.serving(), &hosts[0]);
  hosts[0].is_uplink_cut = true;
  rig.pass(35 * second);
  EXPECT_EQ(rig.site.serving(), &hosts[1]);
  EXPECT_TRUE(rig.site.is_whole());
}

TEST(Journal, AHostThatIsTakenOutOfTheSettingsIsReplaced) {
  Rig rig(3);
  auto& hosts = rig.site.hosts;
  hosts[1].journal()->set_others({hosts[2].host.identity()}, rig.network.now());
  hosts[2].journal()->set_others({hosts[1].host.identity()}, rig.network.now());
  hosts[0].is_uplink_cut = true;
  rig.pass(10 * second);
  ASSERT_NE(rig.site.serving(), nullptr);
  EXPECT_THAT(rig.primary().copy().roster().names(), ElementsAre("0b", "0c"));
}

TEST(Journal, AFrozenBackupBoundsWhatThePrimaryTakes) {
  Rig rig(2);
  journal::Journal& primary = rig.primary();
  rig.site.hosts[1].host.set_paused(true);
  const LogIndex committed = primary.copy().last().index;
  std::size_t megabytes = 0;
  for (; primary.can_append() && megabytes < 100; ++megabytes) {
    rig.write(1 << 20);
    rig.pass(10 * millisecond);
  }
  EXPECT_LE(megabytes, 5);
  EXPECT_LE(primary.copy().committed_index(), committed);
}

TEST(Journal, IntakeGoesOnWhileAnEmptyDiskCatchesUpOverASlowLink) {
  Rig rig(2);
  auto& hosts = rig.site.hosts;
  journal::Journal& primary = rig.primary();
  rig.network.path(hosts[0].host.identity(), hosts[1].host.identity()).mbps = 10;
  for (int record = 0; record < 400; ++record) rig.write(100'000), rig.pass(100 * millisecond);
  hosts[1].kill();
  hosts[1].disk = {};
  hosts[1].start();
  rig.pass(9 * second);
  ASSERT_TRUE(primary.can_append());
  rig.commit();
  EXPECT_FALSE(hosts[1].journal()->is_standing_by());
  rig.pass(40 * second);
  EXPECT_TRUE(rig.site.is_whole());
}

TEST(Journal, ASpareCatchesUpThoughSendersWouldOutrunIt) {
  Rig rig(2);
  auto& hosts = rig.site.hosts;
  journal::Journal& primary = rig.primary();
  rig.network.path(hosts[0].host.identity(), hosts[1].host.identity()).mbps = 10;
  const auto write_for = [&](Micros time) {
    for (; time > 0; time -= 20 * millisecond, rig.pass(20 * millisecond)) {
      if (primary.can_append()) rig.write(50'000);
    }
  };
  hosts[1].kill();
  write_for(6 * second);
  hosts[1].start();
  write_for(25 * second);
  const Revision revision = primary.copy().roster().revision;
  write_for(10 * second);
  EXPECT_TRUE(rig.site.is_whole());
  EXPECT_EQ(primary.copy().roster().revision, revision);
}

TEST(Journal, AHostThatNeedsSecondsToJoinStays) {
  Rig rig(2);
  auto& hosts = rig.site.hosts;
  hosts[1].kill();
  rig.pass(5 * second);
  for (auto& [ends, path] : rig.network.paths()) path.delay = 400 * millisecond;
  hosts[1].start();
  rig.pass(30 * second);
  const Revision revision = hosts[0].journal()->copy().roster().revision;
  rig.pass(60 * second);
  EXPECT_TRUE(rig.site.is_whole());
  EXPECT_EQ(hosts[0].journal()->copy().roster().revision, revision);
}

TEST(Journal, FullDisksStopIntakeUntilOldRecordsAreForgotten) {
  Rig rig(2);
  for (SiteHost& one : rig.site.hosts) one.disk.max_records = 10;
  for (; rig.primary().can_append(); rig.pass(second)) ASSERT_LE(rig.write().index, 10);
  rig.pass(60 * second);
  ASSERT_NE(rig.site.serving(), nullptr);
  EXPECT_FALSE(rig.primary().can_append());
  rig.primary().forget_before(rig.commit().index);
  rig.pass(5 * second);
  EXPECT_TRUE(rig.site.is_whole());
  EXPECT_TRUE(rig.primary().can_append());
}

TEST(Journal, OneFullDiskStopsNothing) {
  for (const std::size_t full : {0, 1}) {
    Rig rig(2);
    rig.site.hosts[full].disk.max_records = 0;
    rig.pass(5 * second);
    ASSERT_EQ(rig.site.serving(), &rig.site.hosts[1 - full]);
    EXPECT_TRUE(rig.primary().can_append());
    EXPECT_FALSE(rig.site.hosts[full].journal()->copy().outline().holds(rig.commit()));
  }
}

TEST(Journal, ScrubsOnlyWhileAnotherCopyCouldMendIt) {
  for (const std::size_t host_count : {1, 2}) {
    Rig rig(host_count);
    rig.pass(100 * second);
    for (const SiteHost& one : rig.site.hosts) EXPECT_EQ(one.disk.scrub_count, host_count == 1 ? 0 : 2);
  }
}

class Garbler final : public Meddler {
 public:
  explicit Garbler(std::uint64_t seed) : random_(seed) {}

  void on_send(const Peer& /*from*/, const Peer& /*to*/, ConnectionId /*receiver*/, Bytes& bytes) override {
    if (random_.one_in(15)) fuzz::mutate(bytes, random_);
  }
  void on_rejected(ConnectionId /*closed*/, ConnectionId /*reading*/) override { ++rejections; }

  std::uint64_t rejections = 0;

 private:
  Random random_;
};

TEST(Journal, GarbledMessagesEndNoProcess) {
  std::uint64_t rejections = 0;
  for (std::uint64_t seed = 1; seed <= fuzz::seed_count(300); ++seed) {
    Garbler garbler(seed);
    Surroundings around(seed);
    around.network.set_meddler(&garbler);
    std::deque<MemoryDisk> disks;
    std::deque<journal::Journal> journals;
    journal::RosterKeeper keeper;
    const std::array<Peer, 2> peers{{{Peer::Role::source, "a"}, {Peer::Role::source, "b"}}};
    for (const std::size_t own : {0, 1}) {
      Host& host = around.network.add_host(peers[own]);
      const auto ask = [&, own](const journal::RosterRequest& request) {
        around.network.after(0, [&, own, answer = keeper.take(request, 0)] { journals[own].hear(answer); });
      };
      host.start(journals.emplace_back(journal::JournalConfig{peers[own], {peers[1 - own]}, own}, host,
                                       disks.emplace_back(), ask));
    }
    for (Micros now = 0; now < 30 * second; now += 100 * millisecond) {
      around.network.run_until(now);
      for (journal::Journal& one : journals) {
        if (one.can_append()) one.append(Bytes(2));
      }
    }
    rejections += garbler.rejections;
  }
  EXPECT_GT(rejections, 0);
}

}  // namespace
}  // namespace grove::sim
