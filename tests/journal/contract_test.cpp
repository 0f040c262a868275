#include "contract/contract.h"

#include <gmock/gmock.h>

namespace grove::contract {
namespace {

constexpr Time period = 10;

class ContractTest : public testing::Test {
 protected:
  ContractTest() { contract.place(0, {0}); }

  void succeed(const Reading& reading, Giver giver = 0, Time now = 0) {
    contract.send(reading);
    contract.acknowledge(reading, giver, now);
  }
  void hold_for(Time hold) {
    contract = Contract(period);
    contract.place(0, {0, hold});
  }

  // Whether round 0 may be final with this row of series 0.
  bool allows(const Totals& row, const Expected& expected = {{0, 0}}) const {
    return holds([&](Contract& trial) {
      trial.see_complete(0, 0, row);
      trial.see_final(0, expected);
    });
  }
  // Whether these may be all the rounds of the sensor. 0 stands for no value.
  bool allows_run(const std::vector<Value>& values) const {
    return holds([&](Contract& trial) {
      for (Round round = 0; round < values.size(); ++round) show(trial, round, values[round]);
      trial.finish();
    });
  }
  static void show(Contract& to, Round round, Value value, Series series = 0) {
    const Value square = value * value;
    if (value > 0) to.see_complete(series, round, {1, value, square});
    to.see_final(round, {{0, series}});
  }

  Contract contract{period};

 private:
  bool holds(const std::function<void(Contract&)>& go_on) const try {
    Contract trial = contract;
    go_on(trial);
    return true;
  } catch (const Breach&) {
    return false;
  }
};

TEST_F(ContractTest, ASuccessCountsOnce) {
  succeed({0, 0, 3});
  contract.send({0, 0, 3});
  contract.refuse({0, 0, 3});
  EXPECT_TRUE(allows({1, 3, 9}));
  EXPECT_TRUE(allows({1, 3, 9, {{3, 3}}}));
  EXPECT_FALSE(allows({}));
  EXPECT_FALSE(allows({2, 6, 18}));
  EXPECT_FALSE(allows({1, 3, 10}));
  EXPECT_FALSE(allows({1, 3, 9, {{3, 4}}}));
  EXPECT_TRUE(allows({1, 3, 9, {}, {{0, 0}, {3, 1}}}));
  EXPECT_FALSE(allows({1, 3, 9, {}, {{0, 0}, {4, 1}}}));
}

TEST_F(ContractTest, ASensorIsExpectedOnceAndWhereItCounts) {
  contract.place(0, {1});
  EXPECT_TRUE(allows({}, {{0, 0}}));
  EXPECT_TRUE(allows({}, {{0, 1}}));
  EXPECT_FALSE(allows({}, {}));
  EXPECT_FALSE(allows({}, {{0, 2}}));
  EXPECT_FALSE(allows({}, {{0, 0}, {0, 1}}));
  contract.settle(0);
  EXPECT_FALSE(allows({}, {{0, 0}}));
  contract.send({0, 0, 3});
  EXPECT_FALSE(allows({1, 3, 9}, {{0, 1}}));
}

TEST_F(ContractTest, ARemovalTakesNoSuccessBack) {
  contract.place(0, {});
  EXPECT_TRUE(allows({}, {}));
  succeed({0, 0, 3});
  EXPECT_FALSE(allows({}, {}));
}

TEST_F(ContractTest, AnUnansweredReadingMayCountAndARefusedOneMayNot) {
  contract.send({0, 0, 3});
  contract.send({0, 1, 4});
  contract.refuse({0, 1, 4});
  EXPECT_TRUE(allows({}));
  EXPECT_TRUE(allows({1, 3, 9}));
  EXPECT_FALSE(allows({1, 4, 16}));
}

TEST_F(ContractTest, TwoValuesOfOneCellCannotBothSucceed) {
  succeed({0, 0, 3});
  succeed({0, 9, 4});
  EXPECT_FALSE(allows({1, 3, 9}));
  EXPECT_FALSE(allows({2, 7, 25}));
}

TEST_F(ContractTest, FinalRoundsComeInOrderAndTakeNothingMore) {
  EXPECT_THROW(show(contract, 1, 0), Breach);
  show(contract, 0, 0);
  EXPECT_THROW(contract.see_complete(0, 0, {1, 3, 9}), Breach);
  EXPECT_THROW(succeed({0, 0, 3}), Breach);
}

TEST_F(ContractTest, AMovedSensorReturnsOnlyForAReadingThatWasSentEarly) {
  contract.place(0, {1});
  succeed({0, 0, 3});
  succeed({0, 10, 3});
  show(contract, 0, 3, 1);
  succeed({0, 20, 3});
  show(contract, 1, 3, 0);
  EXPECT_THROW(show(contract, 2, 3, 0), Breach);
}

TEST_F(ContractTest, ASuccessOutlastsARestoreUntilItsGiverIsGivenUp) {
  succeed({0, 0, 3}, 7);
  show(contract, 0, 3);
  contract.restore(0);
  contract.give_up({8});
  EXPECT_FALSE(allows_run({}));
  EXPECT_FALSE(allows_run({0}));
  contract.give_up({7});
  EXPECT_TRUE(allows_run({0}));
  EXPECT_TRUE(allows_run({3}));
}

TEST_F(ContractTest, GivingUpAGiverExcusesNothingThatIsSaved) {
  succeed({0, 0, 3}, 7);
  succeed({0, 10, 4}, 7);
  contract.give_up({7}, {{0, {1, 3, 9}}});
  contract.restore(0);
  EXPECT_FALSE(allows_run({0, 0}));
  EXPECT_TRUE(allows_run({3, 0}));
}

TEST_F(ContractTest, ARestoreThatNoJournalFillsGivesUpOnlyWhatWasSentBefore) {
  contract.send({0, 10, 3});
  contract.give_up_sent();
  succeed({0, 10, 3});
  succeed({0, 0, 4});
  EXPECT_TRUE(allows_run({4, 0}));
  EXPECT_FALSE(allows_run({0, 3}));
}

TEST_F(ContractTest, AValueIsHeldForExactlyItsTimeOrUntilTheNext) {
  hold_for(25);
  succeed({0, 5, 3});
  EXPECT_TRUE(allows_run({3, 3, 3, 0}));
  EXPECT_FALSE(allows_run({3, 3, 0, 0}));
  EXPECT_FALSE(allows_run({3, 3, 3, 3}));
  contract.send({0, 12, 4});
  EXPECT_TRUE(allows_run({3, 3, 3, 0}));
  contract.acknowledge({0, 12, 4});
  EXPECT_TRUE(allows_run({3, 4, 4, 4, 0}));
  EXPECT_FALSE(allows_run({3, 4, 3, 4, 0}));
}

TEST_F(ContractTest, AHoldMayEndAtADeathAndMustOnceThatIsHeard) {
  hold_for(100);
  succeed({0, 5, 3});
  contract.send_end(0, 21, 25);
  contract.acknowledge_end(0, 25, 35);
  EXPECT_TRUE(allows_run({3, 3, 0, 0, 0}));
  EXPECT_TRUE(allows_run({3, 3, 3, 3, 0}));
  EXPECT_FALSE(allows_run({3, 0, 0, 0, 0}));
  EXPECT_FALSE(allows_run({3, 3, 3, 3, 3}));
}

TEST_F(ContractTest, AChangeOfGatewayMayEndOnlyTheHoldsOfItsTime) {
  hold_for(100);
  contract.doubt_holds(0);
  contract.settle(2);
  succeed({0, 5, 3});
  succeed({0, 25, 4});
  EXPECT_TRUE(allows_run({3, 0, 4, 4}));
  EXPECT_FALSE(allows_run({0, 0, 4, 4}));
  EXPECT_FALSE(allows_run({3, 3, 4, 0}));
}

TEST(Contract, AChangeOfGatewaysCoversASensorThatIsAddedBeforeItIsOver) {
  const auto end_hold_early = [](bool is_over) {
    Contract contract;
    contract.doubt_all_holds();
    if (is_over) contract.settle(0);
    contract.place(0, {0, 100});
    contract.send({0, 0, 3});
    contract.acknowledge({0, 0, 3});
    contract.see_complete(0, 0, {1, 3, 9});
    for (const Round round : {0, 1}) contract.see_final(round, {{0, 0}});
  };
  EXPECT_NO_THROW(end_hold_early(false));
  EXPECT_THROW(end_hold_early(true), Breach);
}

TEST_F(ContractTest, AChangeOfGatewayMayEndTheHoldOfAValueThatWasSentEarly) {
  hold_for(100);
  succeed({0, 25, 3});
  contract.doubt_holds(0);
  contract.settle(0);
  succeed({0, 5, 4});
  EXPECT_TRUE(allows_run({4, 4, 3, 0}));
  EXPECT_FALSE(allows_run({4, 4, 0, 0}));
  EXPECT_FALSE(allows_run({4, 0, 3, 3}));
}

TEST_F(ContractTest, ABirthOrAnEditEndsNoHoldOfAValueThatWasSentEarly) {
  hold_for(100);
  succeed({0, 25, 3});
  contract.doubt_running_holds(0);
  contract.settle(0);
  EXPECT_TRUE(allows_run({0, 0, 3, 3}));
  EXPECT_FALSE(allows_run({0, 0, 3, 0}));
}

TEST_F(ContractTest, AReadingWithoutATimeCountsOnceBetweenItsSendingAndItsSuccess) {
  succeed({0, 15, 3, false}, 0, 25);
  EXPECT_TRUE(allows_run({0, 3, 0, 0}));
  EXPECT_TRUE(allows_run({0, 0, 3, 0}));
  EXPECT_FALSE(allows_run({0, 3, 3, 0}));
  EXPECT_FALSE(allows_run({0, 0, 0, 0}));
  EXPECT_FALSE(allows_run({3, 0, 0, 0}));
  EXPECT_FALSE(allows_run({0, 0, 0, 3}));
}

}  // namespace
}  // namespace grove::contract
