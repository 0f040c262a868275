// Which rounds no token may read after a restore. Rounds last a second.
#include <gmock/gmock.h>

#include "protocol/collector/collector_state.h"
#include "protocol/ledger/replaced_logs.h"
#include "support/collector_rig.h"

namespace grove {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using Kind = ChangeToken::Kind;

// The backup has a token, and its last edit took effect in round 11.
class UnknownOwnersTest : public ::testing::Test {
 protected:
  UnknownOwnersTest() {
    installed = *testing::six_sensors();
    installed.round_period = second;
    installed.origin.reset();
    commit(SetCampus{std::make_shared<Campus>(installed)});
    commit(GatewayReport{0, HostReport{.proposal = 1}});  // So the clock dates the edits.
    commit(ChangeToken{Kind::add, "former", "digest", {{"tenant", "former"}}});
    let_to(10, "former");
    backup = state.save();
  }

  // It goes through a checkpoint each time.
  void commit(const Command& command) {
    state.apply_entry(1, EntryWriter().write(term, origin + round * second, {command}));
    const Bytes saved = state.save();
    (state = {}).load(saved);
  }
  void let_to(Round at, const char* tenant, SensorId lost_ids = 0, std::optional<Round> lost_round = {}) {
    round = at;
    auto next = std::make_shared<Campus>(*state.ledger().campus());
    ++next->version;
    next->segments[0].tags["tenant"] = tenant;
    commit(SetCampus{next, lost_ids, lost_round});
  }
  void bring_back(Round at, const char* tenant, Round date) { let_to(at, tenant, 6, date); }
  void restore(Round at, bool reads_log) {
    ReplacedLogs logs(1);
    if (reads_log) logs.add(state.ledger(), {term, 2}, {}, {});
    state.load(backup);
    round = at;
    term = first_term_of(origin / second + at);
    commit(logs.note_for(state.ledger(), {1, 1}, installed));
  }
  void resume(Round at) {
    round = at;
    state.unknown_owners().require_edits_back(*state.ledger().campus(), installed);
    commit(ChangeToken{Kind::resume});
  }
  void vouch(RoundRange rounds) { commit(ChangeToken{.kind = Kind::vouch, .rounds = rounds}); }
  std::vector<RoundRange> unknown() const {
    const RoundSet rounds = state.unknown_owners().rounds().after_losses;
    return {rounds.ranges().begin(), rounds.ranges().end()};
  }

  static constexpr Micros origin = 1'800'000'000 * second;
  std::uint64_t term = 1;
  Round round = 0;
  CollectorState state;
  Campus installed;
  Bytes backup;
};

TEST_F(UnknownOwnersTest, WithoutTheLostLogTheyLastUntilTheLastChangeBeforeTheResumption) {
  restore(100, false);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{11, unsettled_end}));
  let_to(150, "next");
  let_to(160, "next");
  resume(200);
  let_to(300, "third");
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{11, 151}));
  vouch({0, 40});
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{40, 151}));
  vouch({0, no_round});
  EXPECT_THAT(unknown(), IsEmpty());
}

TEST_F(UnknownOwnersTest, ADirectorysDateProvesNothingOfOtherDirectoriesEdits) {
  let_to(50, "next");
  restore(100, false);
  bring_back(110, "next", 51);
  resume(200);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{11, 101}));
}

TEST_F(UnknownOwnersTest, AWholeLogWithNoEditLeavesNone) {
  restore(100, true);
  EXPECT_THAT(unknown(), IsEmpty());
}

TEST_F(UnknownOwnersTest, AWholeLogLeavesNoneOnceEachEditIsBackWithItsDate) {
  let_to(50, "next");
  let_to(70, "third");
  restore(100, true);
  bring_back(110, "next", 51);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{71, unsettled_end}));
  EXPECT_THROW(resume(115), UserError);
  bring_back(120, "third", 71);
  EXPECT_THAT(unknown(), IsEmpty());
}

TEST_F(UnknownOwnersTest, AWholeLogDoesNotDateAnotherDirectorysEdit) {
  let_to(50, "next");
  restore(100, true);
  let_to(150, "next");
  resume(200);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{51, 151}));
}

TEST_F(UnknownOwnersTest, AWholeLogThatWasItselfRestoredProvesNothing) {
  let_to(50, "next");
  restore(100, false);
  restore(120, true);
  resume(200);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{11, 121}));
}

TEST_F(UnknownOwnersTest, NorDoesOneThatWasBackedUpBeforeItsEditsCameBack) {
  restore(100, false);
  backup = state.save();
  restore(120, true);
  let_to(150, "next");
  resume(200);
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{11, 151}));
}

TEST_F(UnknownOwnersTest, TokensWaitForAnEditThatTheBundleShowsUnlessTheOperatorVouches) {
  let_to(50, "next");
  installed = *state.ledger().campus();
  restore(100, false);
  EXPECT_THROW(resume(200), UserError);
  vouch({0, no_round});
  resume(200);
  EXPECT_THAT(unknown(), IsEmpty());
}

TEST_F(UnknownOwnersTest, ABootstrapFromAnEditedCampusKnowsNoEarlierRound) {
  auto edited = std::make_shared<Campus>(*state.ledger().campus());
  edited->origin = origin;
  state = {};
  round = 100;
  commit(SetCampus{edited});
  commit(ChangeToken{Kind::add, "next", "digest", {{"tenant", "next"}}});
  EXPECT_THAT(unknown(), ElementsAre(RoundRange{0, 101}));
}

}  // namespace
}  // namespace grove
