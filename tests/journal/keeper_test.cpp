#include <gmock/gmock.h>

#include "protocol/rosters/roster_keeper.h"

namespace grove::journal {
namespace {

using testing::ElementsAre;

class KeeperTest : public testing::Test {
 protected:
  RosterRequest report(const HostName& host, const Roster& known) const {
    return {
        .host = host, .history = history, .roster = known, .knows_roster = true, .hosts = {"a", "b", "c"}};
  }

  Roster ask(const HostName& host, const Roster& known, const std::vector<HostName>& wanted) {
    RosterRequest request = report(host, known);
    request.wanted = wanted;
    return keeper.take(request, history).roster;
  }

  bool is_sure_after(const RosterRequest& request) {
    return keeper.take(request, history).roster.revision.history == history;
  }

  void restore(const RosterKeeper& backup) {
    keeper = backup;
    ++history;
  }

  RosterKeeper keeper;
  HistoryId history = 0;
};

TEST_F(KeeperTest, TheFirstToAskWins) {
  const Roster pair = ask("a", {}, {"a", "b"});
  ask("b", pair, {"b"});
  EXPECT_THAT(ask("a", pair, {"a"}).names(), ElementsAre("b"));
}

TEST_F(KeeperTest, AfterARestoreItBelievesNoStaleMember) {
  const Roster pair = ask("a", {}, {"a", "b"});
  const RosterKeeper backup = keeper;
  const RosterRequest late = report("b", pair);
  const Roster all = ask("b", pair, {"a", "b", "c"});
  const Roster last = ask("c", all, {"c"});
  restore(backup);

  RosterRequest from_old_disk = report("b", pair);
  from_old_disk.knows_roster = false;
  for (const RosterRequest& request :
       {report("a", pair), late, from_old_disk, report("b", all), report("a", all)})
    EXPECT_FALSE(is_sure_after(request));
  EXPECT_TRUE(is_sure_after(report("c", last)));
  EXPECT_THAT(keeper.roster().names(), ElementsAre("c"));
}

TEST_F(KeeperTest, AfterARestoreNoJournalIsFoundedUntilAllHostsHaveSpoken) {
  const Roster first = ask("c", {}, {"c"});
  restore(RosterKeeper());
  EXPECT_THAT(ask("a", {}, {"a", "b"}).names(), testing::IsEmpty());
  EXPECT_FALSE(is_sure_after(report("b", {})));
  EXPECT_TRUE(is_sure_after(report("c", first)));
  EXPECT_THAT(keeper.roster().names(), ElementsAre("c"));
}

}  // namespace
}  // namespace grove::journal
