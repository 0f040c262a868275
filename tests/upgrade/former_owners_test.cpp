// Which rounds of a log of 0.9.0 have owners that an earlier release may have changed.

#include <gtest/gtest.h>

#include "protocol/collector/collector_state.h"
#include "protocol/seats/sensors_digest.h"
#include "support/collector_rig.h"
#include "support/partials.h"
#include "upgrade/translation.h"

namespace grove {
namespace {

// One sender has all the sensors. No edit changes a tag that 0.9.0 records.
struct FormerOwners : ::testing::Test {
  FormerOwners() {
    commit(format_9::SetCampus{testing::six_sensors()});
    const format_9::AttachSource claim{0,
                                       {1, false, false, sensors, sensors_digest(*state.campus(), sensors)}};
    incarnation = std::get<format_9::Grant>(commit(claim)).incarnation;
  }

  format_9::Ledger::Outcome commit(const format_9::Command& command) {
    format_9::Ledger::Outcome outcome = state.ledger.apply(command, now);
    state.ledger.finish_entry(true, now);
    return outcome;
  }
  void send_for(Micros duration) {
    for (const Micros end = now + duration; now < end;) {
      const Round next = state.clock().round_at(now += second);
      commit(testing::uniform_partial(sensors, {std::exchange(sent_below, next), next}, incarnation));
    }
  }
  // Returns the edit's first round.
  Round edit() {
    Campus next = *state.campus();
    ++next.version;
    commit(format_9::SetCampus{std::make_shared<const Campus>(std::move(next))});
    return state.ledger.effective_round(state.campus()->version);
  }
  // As 0.9.0 read a checkpoint of 0.8.0, which knew nothing of the senders' pace.
  void forget_pace() {
    format_9::Ledger::Parts parts{.campus = state.ledger.campus(),
                                  .clock = state.clock(),
                                  .founded_unix = state.ledger.founded_unix(),
                                  .credible_round = sent_below,
                                  .frontiers = state.ledger.frontiers(),
                                  .leases = state.ledger.leases()};
    for (std::uint32_t version = 1; version <= state.campus()->version; ++version)
      parts.effective_rounds.push_back(state.ledger.effective_round(version));
    state.ledger = format_9::Ledger(std::move(parts));
  }
  Round doubted_below(std::uint32_t version_at_log_start) const {
    CollectorState translated;
    translated.load(upgrade::Translation::checkpoint(state, version_at_log_start));
    return translated.unknown_owners().rounds().before_tag_history.end();
  }

  const SensorSet sensors = testing::sensor_range(0, 4);
  format_9::Replay state;
  Micros now = 1'800'000'000 * second;
  std::uint64_t incarnation = 0;
  Round sent_below = 0;
};

TEST_F(FormerOwners, AnEditIsInDoubtUnlessTheLogStillHasIt) {
  send_for(20 * second);
  const Round first = edit();
  send_for(20 * second);
  const Round later = edit();
  forget_pace();
  ASSERT_GT(first, 0);
  EXPECT_EQ(doubted_below(3), later);
  EXPECT_EQ(doubted_below(2), first);
  EXPECT_EQ(doubted_below(1), 0);
}

TEST_F(FormerOwners, OrItCameAfterAMeasurementOfThePace) {
  send_for(20 * second);
  const Round of_earlier_release = edit();
  EXPECT_EQ(doubted_below(2), 0);
  forget_pace();
  send_for(20 * second);
  ASSERT_GT(edit(), of_earlier_release);
  EXPECT_EQ(doubted_below(3), of_earlier_release);
}

}  // namespace
}  // namespace grove
