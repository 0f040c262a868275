#include "base/crew.h"

#include <gtest/gtest.h>

#include <latch>
#include <set>

namespace grove {
namespace {

void expect_each_task_once(std::size_t count) {
  std::vector<int> calls(count);
  Crew::share(count, [&](std::size_t task) { ++calls[task]; });
  EXPECT_EQ(calls, std::vector(count, 1));
}

TEST(Crew, EachTaskIsDoneOnceWithAnyNumberOfHelpers) {
  expect_each_task_once(5);
  for (const std::size_t helpers : {0, 1, 3}) {
    const Crew crew(helpers);
    for (std::size_t count = 0; count < 300; ++count) expect_each_task_once(count % 20);
  }
}

TEST(Crew, AllItsThreadsWorkAtOnce) {
  const Crew crew(3);
  std::latch all_begun(4);
  std::vector<std::thread::id> threads(4);
  Crew::share(4, [&](std::size_t task) {
    threads[task] = std::this_thread::get_id();
    all_begun.arrive_and_wait();
  });
  EXPECT_EQ(std::set(threads.begin(), threads.end()).size(), 4);
}

TEST(Crew, AFailureOnAnyThreadReachesTheOwnerAndLeavesTheCrewFit) {
  const Crew crew(3);
  for (std::size_t failing = 0; failing < 4; ++failing) {
    std::latch all_begun(4);
    const auto work = [&](std::size_t task) {
      all_begun.arrive_and_wait();
      if (task == failing) throw std::range_error("a task has failed");
    };
    EXPECT_THROW(Crew::share(4, work), std::range_error);
    expect_each_task_once(10);
  }
}

}  // namespace
}  // namespace grove
