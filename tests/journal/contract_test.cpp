#include "contract/contract.h"

#include <gmock/gmock.h>

namespace grove::contract {
namespace {

using Answer = Contract::Answer;

class ContractTest : public testing::Test {
 protected:
  ContractTest() {
    contract.place(0, 0);
    contract.place(1, 0);
    contract.place(1, 1);
  }

  void send(const Reading& reading, Answer answer) {
    contract.send(reading);
    contract.answer(reading, answer);
  }

  // Whether round 0 may be final with these rows.
  bool allows(const Totals& first, const Totals& second = {}) const {
    Contract trial = contract;
    trial.see_complete(0, 0, first);
    trial.see_complete(1, 0, second);
    try {
      trial.see_final(0);
    } catch (const Breach&) {
      return false;
    }
    return true;
  }

  Contract contract;
};

TEST_F(ContractTest, ASuccessCountsOnceInItsOwnSeries) {
  send({0, 0, 3}, Answer::success);
  send({0, 0, 3}, Answer::refusal);
  EXPECT_TRUE(allows({1, 3, 9}));
  EXPECT_FALSE(allows({}));
  EXPECT_FALSE(allows({2, 6, 18}));
  EXPECT_FALSE(allows({1, 3, 10}));
  EXPECT_FALSE(allows({}, {1, 3, 9}));
}

TEST_F(ContractTest, AMovedSensorCountsInOneOfItsSeries) {
  send({1, 0, 3}, Answer::success);
  EXPECT_TRUE(allows({1, 3, 9}, {}));
  EXPECT_TRUE(allows({}, {1, 3, 9}));
  EXPECT_FALSE(allows({1, 3, 9}, {1, 3, 9}));
}

TEST_F(ContractTest, AnUnansweredReadingMayCountAndARefusedOneMayNot) {
  contract.send({0, 0, 3});
  send({1, 0, 4}, Answer::refusal);
  EXPECT_TRUE(allows({}));
  EXPECT_TRUE(allows({1, 3, 9}));
  EXPECT_FALSE(allows({1, 4, 16}));
}

TEST_F(ContractTest, TwoValuesOfOneCellCannotBothSucceed) {
  send({0, 0, 3}, Answer::success);
  send({0, 0, 4}, Answer::success);
  EXPECT_FALSE(allows({1, 3, 9}));
  EXPECT_FALSE(allows({2, 7, 25}));
}

TEST_F(ContractTest, FinalRoundsComeInOrderAndTakeNothingMore) {
  EXPECT_THROW(contract.see_final(1), Breach);
  contract.see_final(0);
  EXPECT_THROW(contract.see_complete(0, 0, {1, 3, 9}), Breach);
  EXPECT_THROW(send({0, 0, 3}, Answer::success), Breach);
}

TEST_F(ContractTest, AMovedSensorDoesNotReturnByItself) {
  for (const Round round : {0, 1}) {
    send({1, round, 3}, Answer::success);
    contract.see_complete(1 - round, round, {1, 3, 9});
  }
  contract.see_final(0);
  EXPECT_THROW(contract.see_final(1), Breach);
}

TEST_F(ContractTest, ACompleteRowIsJudgedThoughItsRoundStaysOpen) {
  contract.see_complete(0, 0, {1, 3, 9});
  EXPECT_THROW(contract.finish(), Breach);
}

TEST_F(ContractTest, ASuccessMustBecomeFinal) {
  send({0, 0, 3}, Answer::success);
  EXPECT_THROW(contract.finish(), Breach);
}

}  // namespace
}  // namespace grove::contract
