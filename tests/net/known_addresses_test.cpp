#include "io/net/known_addresses.h"

#include <gmock/gmock.h>

namespace grove {
namespace {

constexpr Micros patience = 1500 * millisecond;

// The test plays the name server. Nothing is dialled.
class KnownAddressesTest : public testing::Test {
 protected:
  void answer(const std::vector<std::string>& numbers) {
    std::vector<SocketAddress> found;
    found.reserve(numbers.size());
    for (const std::string& number : numbers) found.push_back(resolve({number, 7400}).get().front());
    question.set_value(found);
  }
  void fail() {
    question.set_exception(std::make_exception_ptr(UserError("cannot look up roof: no answer")));
  }

  // Describes the address that a dial takes, and reports its failure if it `fails`.
  std::string dial(bool fails, Micros waited = 0) {
    const std::optional<SocketAddress> address = known.choose(waited, patience);
    if (!address) return "waits";
    if (fails) known.note_failure(*address);
    return known.explain("dialled", *address);
  }

  std::promise<std::vector<SocketAddress>> question;
  int questions = 0;
  KnownAddresses known{{"roof", 7400}, [this](const Endpoint& /*endpoint*/) {
                         ++questions;
                         question = {};
                         return question.get_future().share();
                       }};
};

TEST_F(KnownAddressesTest, AllAreTriedInTurnAndOneThatWorksIsKept) {
  for (const auto& [expected, fails] : {std::pair("127.0.0.1", true),
                                        {"::1", true},
                                        {"127.0.0.3", false},
                                        {"127.0.0.3", true},
                                        {"127.0.0.1", false}}) {
    known.refresh();
    answer({"127.0.0.1", "::1", "127.0.0.3"});
    EXPECT_EQ(dial(fails), "dialled (at " + std::string(expected) + ", an address of roof)");
  }
}

TEST_F(KnownAddressesTest, TheyOutlastLookupsThatFailOrHang) {
  known.refresh();
  answer({"127.0.0.1"});
  dial(true);
  known.refresh();
  fail();
  EXPECT_EQ(dial(true), "dialled (at 127.0.0.1, a remembered address: cannot look up roof: no answer)");
  known.refresh();
  EXPECT_EQ(dial(true), "waits");
  EXPECT_EQ(dial(true, patience / 2),
            "dialled (at 127.0.0.1, a remembered address: looking up roof timed out)");
  known.refresh();
  EXPECT_EQ(questions, 3);
}

TEST_F(KnownAddressesTest, ANameThatHasMovedIsFollowedAtOnce) {
  for (const std::string number : {"127.0.0.1", "127.0.0.2", "127.0.0.1"}) {
    known.refresh();
    answer({number});
    EXPECT_EQ(dial(false), "dialled (at " + number + ", an address of roof)");
  }
}

TEST_F(KnownAddressesTest, AnUnknownNameSaysWhyAndALateAnswerServesTheNextDial) {
  known.refresh();
  fail();
  EXPECT_THAT([&] { dial(false); }, testing::ThrowsMessage<UserError>("cannot look up roof: no answer"));
  known.refresh();
  EXPECT_EQ(dial(false, patience / 2), "waits");
  EXPECT_THAT([&] { dial(false, 2 * patience); },
              testing::ThrowsMessage<UserError>("looking up roof timed out"));
  answer({"127.0.0.1"});
  known.refresh();
  EXPECT_THAT(dial(false, patience / 2), testing::HasSubstr("127.0.0.1"));
}

}  // namespace
}  // namespace grove
