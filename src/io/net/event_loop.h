#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <vector>

#include "base/units.h"
#include "io/net/descriptor.h"
#include "io/net/timer.h"

namespace grove {

class TurnTimes;

// One thread's sockets and timers. Each turn delivers every ready event, then fires the due timers.
// It must outlive its timers and transports. An exception from a callback comes out of run().
class EventLoop {
 public:
  // Told when a descriptor is ready.
  class Watcher {
   public:
    virtual ~Watcher() = default;
    virtual void on_ready(std::uint32_t epoll_events) = 0;
  };

  EventLoop();
  ~EventLoop();

  // The monotonic clock that machines are given.
  static Micros now();
  static Micros unix_time();

  void run();
  // One turn. Waits for something to do until `deadline` at the latest, so 0 never blocks.
  void run_once(Micros deadline);

  // These two may be called from any thread. Callers bound what they post.
  void post(std::function<void()> work);
  void stop();

  // Calls `handler` on this loop, whichever thread got the signal. One loop for each signal.
  void on_signal(int signal, std::function<void()> handler);

  // Starts or changes a level-triggered watch.
  void watch(int descriptor, std::uint32_t epoll_events, Watcher& watcher);
  // Required before the descriptor is closed or its watcher destroyed.
  void unwatch(int descriptor);
  // The next turn begins only once this descriptor is readable, a timer is due, or `until` has come. Events
  // that come meanwhile then share one wake-up.
  void doze(int descriptor, Micros until) { doze_ = {descriptor, until}; }
  // Notes the length of every further turn there, without the wait before it. Keeps the reference.
  void time_turns(TurnTimes& times) { turn_times_ = &times; }

 private:
  friend class Timer;

  struct Watch {
    Watcher* watcher = nullptr;
    std::uint32_t generation = 0;  // Tells an event of a closed descriptor from one of its successor.
  };

  struct Doze {
    int descriptor = -1;
    Micros until = 0;
  };

  void finish_doze(Micros deadline);
  int wait_for_events(Micros deadline);
  void run_posted();

  Descriptor epoll_;
  Descriptor wake_up_;
  std::vector<Watch> watches_;  // By descriptor.
  std::vector<epoll_event> events_;
  TimerQueue timers_;
  Doze doze_;
  TurnTimes* turn_times_ = nullptr;
  std::map<int, std::function<void()>> signal_handlers_;
  std::atomic<bool> stopping_ = false;
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_;
};

// Lifts this process's limit on open files as far as it may, and returns the new limit.
std::size_t raise_descriptor_limit();

}  // namespace grove
