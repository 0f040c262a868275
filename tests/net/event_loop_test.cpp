#include "io/net/event_loop.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <optional>
#include <random>
#include <thread>

#include "io/net/turn_times.h"

namespace grove {
namespace {

TEST(TurnTimes, KeepsTheLongestOfEachSecondUntilItIsTooOld) {
  TurnTimes times;
  times.note(100 * second, 100 * second + 7);
  times.note(100 * second + 10, 100 * second + 13);
  times.note(101 * second, 102 * second + 5);
  std::vector<Micros> expected(TurnTimes::seconds_kept);
  expected[1] = second + 5;
  expected[3] = 7;
  EXPECT_EQ(times.longest_by_second(103 * second), expected);

  times.note(120 * second, 120 * second + 2);
  expected.assign(TurnTimes::seconds_kept, 0);
  expected[2] = 2;
  EXPECT_EQ(times.longest_by_second(122 * second), expected);
}

TEST(EventLoop, TimesTheWorkOfATurn) {
  EventLoop loop;
  TurnTimes times;
  loop.time_turns(times);
  loop.post([] { std::this_thread::sleep_for(std::chrono::milliseconds(5)); });
  loop.run_once(never);
  EXPECT_GE(std::ranges::max(times.longest_by_second(EventLoop::now())), 5 * millisecond);
}

TEST(EventLoop, FiresMovedAndCancelledTimersInOrder) {
  EventLoop loop;
  std::mt19937 random(1);
  std::deque<Timer> timers;
  std::vector<Micros> due(500, never);
  std::vector<Micros> fired;
  for (const Micros& own : due) timers.emplace_back(loop, [&] { fired.push_back(own); });
  for (int step = 0; step < 5000; ++step) {
    const std::size_t index = random() % due.size();
    due[index] = random() % 4 == 0 ? never : static_cast<Micros>(random() % 1000);
    timers[index].set(due[index]);
  }
  loop.run_once(0);
  std::erase(due, never);
  std::ranges::sort(due);
  EXPECT_EQ(fired, due);
}

TEST(EventLoop, FiresTimersWithOneTimeInTheOrderOfTheirMaking) {
  EventLoop loop;
  std::deque<Timer> timers;
  int next = 0;
  for (int number = 0; number < 100; ++number)
    timers.emplace_back(loop, [&, number] { EXPECT_EQ(number, next++); });
  for (std::size_t index = 0; index < timers.size(); ++index) timers[index * 37 % timers.size()].set(1);
  loop.run_once(0);
  EXPECT_EQ(next, 100);
}

TEST(EventLoop, NeverFiresEarly) {
  EventLoop loop;
  Timer timer(loop, [&] { loop.stop(); });
  const Micros due = EventLoop::now() + 300;
  timer.set(due);
  loop.run();
  EXPECT_GE(EventLoop::now(), due);
}

TEST(EventLoop, ATimerMayDestroyAnotherThatIsDue) {
  EventLoop loop;
  std::optional<Timer> later(std::in_place, loop, [] { FAIL(); });
  Timer earlier(loop, [&] { later.reset(); });
  earlier.set(1);
  later->set(2);
  loop.run_once(0);
  EXPECT_FALSE(later);
}

TEST(EventLoop, ATimerThatIsAlwaysDueFiresOnceATurn) {
  EventLoop loop;
  int calls = 0;
  Timer timer(loop, [&] {
    ++calls;
    timer.set(0);
  });
  timer.set(0);
  loop.run_once(never);
  loop.run_once(never);
  EXPECT_EQ(calls, 2);
}

TEST(EventLoop, AnExceptionLosesNoOtherTimer) {
  EventLoop loop;
  bool fired = false;
  Timer throwing(loop, [] { throw std::runtime_error("failed"); });
  Timer other(loop, [&] { fired = true; });
  throwing.set(1);
  other.set(2);
  EXPECT_THROW(loop.run_once(never), std::runtime_error);
  loop.run_once(never);
  EXPECT_TRUE(fired);
}

TEST(EventLoop, ADozeHoldsOtherEventsUntilItsDescriptorItsTimeOrATimer) {
  EventLoop loop;
  const Descriptor awaited(eventfd(0, 0));
  int handled = 0;
  const auto turn_with_work = [&] {
    loop.post([&] { ++handled; });
    loop.run_once(never);
  };
  const Micros until = EventLoop::now() + 2 * millisecond;
  loop.doze(awaited.get(), until);
  turn_with_work();
  EXPECT_GE(EventLoop::now(), until);

  Timer timer(loop, [&] { ++handled; });
  timer.set(EventLoop::now() + millisecond);
  loop.doze(awaited.get(), never);
  turn_with_work();
  turn_with_work();  // It lasts one turn.

  eventfd_write(awaited.get(), 1);
  loop.doze(awaited.get(), never);
  turn_with_work();
  EXPECT_EQ(handled, 5);
}

TEST(EventLoop, RunsWorkPostedByOtherThreadsInOrder) {
  EventLoop loop;
  int next = 0;
  const std::jthread poster([&] {
    for (int number = 0; number < 10'000; ++number) loop.post([&, number] { EXPECT_EQ(number, next++); });
    loop.post([&] { loop.stop(); });
  });
  loop.run();
  EXPECT_EQ(next, 10'000);
}

TEST(EventLoop, HandlesASignalOnItsOwnThread) {
  EventLoop loop;
  std::thread::id handled_on;
  loop.on_signal(SIGUSR1, [&] {
    handled_on = std::this_thread::get_id();
    loop.stop();
  });
  const std::jthread other([] { raise(SIGUSR1); });
  loop.run();
  EXPECT_EQ(handled_on, std::this_thread::get_id());
}

}  // namespace
}  // namespace grove
