#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <thread>

#include "base/cancellation.h"
#include "results/pace.h"

namespace grove {
namespace {

TEST(Turns, TheTightestQuotaAboveAProcessCounts) {
  const std::filesystem::path top = testing::TempDir() + "grove-cgroup-" + std::to_string(getpid());
  std::filesystem::create_directories(top / "slice/service");
  std::ofstream(top / "slice/service/cpu.max") << "max 100000\n";
  EXPECT_EQ(processor_quota(top / "slice/service"), std::nullopt);
  std::ofstream(top / "cpu.max") << "800000 100000\n";
  std::ofstream(top / "slice/cpu.max") << "125000 50000\n";
  EXPECT_EQ(processor_quota(top / "slice/service"), 2);
  std::filesystem::remove_all(top);
}

TEST(Turns, BriefWorkTakesOneAndGoesOnIfNoneComes) {
  Turns turns([] { return 1; });
  turns.run_soon([&] { EXPECT_FALSE(turns.take_spare()); });
  ASSERT_TRUE(turns.take_spare());
  bool has_run = false;
  turns.run_soon([&] { has_run = true; });
  EXPECT_TRUE(has_run && !turns.take_spare());
}

TEST(Turns, NoMoreReadersWorkThanThereAreTurnsAndAllGetOn) {
  Turns turns([] { return 2; });
  std::atomic<int> working = 0;
  std::vector<std::jthread> readers(32);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      Pace pace(turns, {});
      for (int step = 0; step < 20; ++step) {
        pace.step();
        EXPECT_LE(++working, 2);
        std::this_thread::sleep_for(std::chrono::microseconds(500));
        --working;
      }
    });
  }
  readers.clear();
  EXPECT_TRUE(turns.take_spare() && turns.take_spare());
  EXPECT_FALSE(turns.take_spare());
}

TEST(Turns, AReaderThatNeverEndsLetsOthersPass) {
  Turns turns([] { return 1; });
  Pace endless(turns, {});
  endless.step();
  std::atomic<bool> has_passed = false;
  const std::jthread other([&] {
    Pace(turns, {}).step();
    has_passed = true;
  });
  while (!has_passed) endless.step();
  EXPECT_FALSE(turns.take_spare());
}

TEST(Turns, AShortReaderWaitsForAtMostOneOfAllLongOnesThatCameFirst) {
  Turns turns([] { return 1; });
  ASSERT_TRUE(turns.take_spare());
  std::vector<bool> were_long;
  std::vector<std::jthread> readers;
  for (std::size_t number = 0; number <= 20; ++number) {
    readers.emplace_back([&, is_long = number < 20] {
      ASSERT_TRUE(turns.take(Turns::Clock::now(), std::chrono::hours(1), is_long));
      were_long.push_back(is_long);
      turns.give_back();
    });
    while (turns.waiting() <= number) std::this_thread::yield();
  }
  turns.give_back();
  readers.clear();
  EXPECT_LE(std::ranges::find(were_long, false) - were_long.begin(), 1);
}

TEST(Turns, ALongReaderGetsOnThoughShortOnesAlwaysWait) {
  Turns turns([] { return 1; });
  std::vector<std::jthread> readers(4);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        ASSERT_TRUE(turns.take({}, std::chrono::hours(1)));
        while (turns.waiting() < 2 && !stop.stop_requested()) std::this_thread::yield();
        turns.give_back();
      }
    });
  }
  for (int turn = 0; turn < 5; ++turn) {
    ASSERT_TRUE(turns.take(Turns::Clock::now(), std::chrono::hours(1), /*is_long=*/true));
    turns.give_back();
  }
  for (std::jthread& reader : readers) reader.request_stop();
}

TEST(Turns, AReaderThatWaitsKeepsItsClientAndCanLeave) {
  Turns turns([] { return 1; });
  ASSERT_TRUE(turns.take_spare());
  const std::stop_source client;
  int signs_of_life = 0;
  Pace pace(turns, client.get_token(), [&] {
    if (++signs_of_life == 3) client.request_stop();
  });
  EXPECT_THROW(pace.step(), Cancelled);
  EXPECT_EQ(signs_of_life, 3);
}

}  // namespace
}  // namespace grove
