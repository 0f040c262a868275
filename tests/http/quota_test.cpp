#include "io/http/quota.h"

#include <gtest/gtest.h>

#include <list>
#include <optional>
#include <thread>

namespace grove {
namespace {

using namespace std::chrono_literals;

TEST(Quota, LeavesEachPartyHalfOfWhatTheOthersLeave) {
  Quota quota(16);
  std::list<Quota::Share> shares;
  const auto take_all = [&](const std::optional<std::string>& party) {
    int count = 0;
    while (shares.emplace_back(quota).try_take_for(party, 1)) ++count;
    return count;
  };
  for (int pass = 0; pass < 2; ++pass, shares.clear()) {
    EXPECT_EQ(take_all("one"), 8);
    EXPECT_EQ(take_all("other"), 4);
    EXPECT_EQ(take_all(std::nullopt), 4);
    EXPECT_EQ(take_all("third"), 0);
  }
}

TEST(Quota, LetsNobodyPassOneWhoWaits) {
  Quota quota(10);
  std::optional<Quota::Share> small(std::in_place, quota);
  ASSERT_TRUE(small->try_take(1));
  std::jthread large([&] { Quota::Share(quota).take(10, {}); });
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (Quota::Share(quota).try_take(1) && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(1ms);
  EXPECT_FALSE(Quota::Share(quota).try_take(1));
  small.reset();
  large.join();
  EXPECT_TRUE(Quota::Share(quota).try_take(10));
}

TEST(Quota, ServesPartiesInTurn) {
  Quota quota(1);
  std::optional<Quota::Share> first(std::in_place, quota);
  ASSERT_TRUE(first->try_take(1));
  std::string served;
  std::list<std::jthread> takers;
  for (const char party : std::string("aaaabb")) {
    takers.emplace_back([&, party] {
      Quota::Share share(quota);
      share.take(1, {}, std::string(1, party));
      served += party;
    });
    while (quota.waiting() < takers.size()) std::this_thread::sleep_for(1ms);
  }
  first.reset();
  takers.clear();
  EXPECT_EQ(served, "aababa");
}

}  // namespace
}  // namespace grove
