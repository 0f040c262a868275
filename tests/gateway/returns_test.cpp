#include "gateway/mqtt/returns.h"

#include <gtest/gtest.h>

namespace grove::gateway {
namespace {

using enum Returns::Kind;

constexpr Returns::Reading last{10 * second, 21};

Returns::Kind after_a_return(Returns& returns) {
  returns.note_death("a", "bridge");
  returns.note_online("bridge");
  return returns.take("a", last);
}

TEST(Returns, EachWillMustBeTakenBack) {
  Returns returns;
  returns.note_held("a", last);
  returns.note_death("a", "device");
  EXPECT_EQ(after_a_return(returns), doubtful);
  returns.note_online("device");
  EXPECT_EQ(returns.take("a", last), returned);
  EXPECT_EQ(returns.take("a", last), other);
}

TEST(Returns, AValueFromBeforeTheStartMayHaveHadAWillThatIsForgotten) {
  for (const Micros start : {9 * second, 11 * second}) {
    Returns returns;
    returns.begin(start);
    EXPECT_EQ(returns.take("a", last), other);
    EXPECT_EQ(after_a_return(returns), start < last.unix_time ? returned : doubtful);
  }
}

TEST(Returns, AValueThatABadOneHasEndedStaysEnded) {
  Returns returns;
  returns.note_held("a", last);
  returns.forget("a");
  EXPECT_EQ(after_a_return(returns), doubtful);
}

}  // namespace
}  // namespace grove::gateway
