// Grove's event loop beside libuv: the cost of an event, and how late a timer of 250 us fires.

#include <sys/socket.h>
#include <uv.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <deque>

#include "io/net/event_loop.h"

namespace grove {
namespace {

constexpr int pairs = 1000;
constexpr long events_to_time = 2'000'000;
constexpr Micros timer_delay = 250;

// One end of a socket pair, which sends back the byte that it gets.
struct Bouncer final : EventLoop::Watcher {
  Bouncer(int number, long& events) : socket(number), events(events) {}

  void on_ready(std::uint32_t /*epoll_events*/) override {
    char byte = 0;
    if (recv(socket.get(), &byte, 1, 0) == 1 && send(socket.get(), &byte, 1, 0) == 1) ++events;
  }

  Descriptor socket;
  long& events;
  uv_poll_t handle{};
};

// `watch` adds a socket to the loop, `turn` runs the loop once, and `sleep` waits on a timer.
template <class Watch, class Turn, class Sleep>
void measure(const char* name, Watch watch, Turn turn, Sleep sleep) {
  std::array<Micros, 501> lateness{};
  for (Micros& late : lateness) {
    const Micros due = EventLoop::now() + timer_delay;
    while (EventLoop::now() < due) sleep(due);
    late = EventLoop::now() - due;
  }
  std::ranges::sort(lateness);

  long events = 0;
  std::deque<Bouncer> bouncers;
  for (int pair = 0; pair < pairs; ++pair) {
    int ends[2];
    socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends);
    for (const int end : ends) watch(bouncers.emplace_back(end, events));
    send(ends[0], "!", 1, 0);
  }
  const Micros start = EventLoop::now();
  while (events < events_to_time) turn();
  std::printf("%s: %ld ns an event; median timer lateness %ld us\n", name,
              (EventLoop::now() - start) * 1000 / events, lateness[lateness.size() / 2]);
}

void measure_own_loop() {
  EventLoop loop;
  Timer timer(loop, [] {});
  measure(
      "EventLoop", [&](Bouncer& bouncer) { loop.watch(bouncer.socket.get(), EPOLLIN, bouncer); },
      [&] { loop.run_once(never); },
      [&](Micros due) {
        timer.set(due);
        loop.run_once(never);
      });
}

void measure_libuv() {
  uv_loop_t loop;
  uv_loop_init(&loop);
  uv_timer_t timer;
  uv_timer_init(&loop, &timer);
  measure(
      "libuv",
      [&](Bouncer& bouncer) {
        uv_poll_init(&loop, &bouncer.handle, bouncer.socket.get());
        bouncer.handle.data = &bouncer;
        uv_poll_start(&bouncer.handle, UV_READABLE,
                      [](uv_poll_t* handle, int, int) { static_cast<Bouncer*>(handle->data)->on_ready(0); });
      },
      [&] { uv_run(&loop, UV_RUN_ONCE); },
      [&](Micros /*due*/) {
        uv_timer_start(&timer, [](uv_timer_t*) {}, 1, 0);  // Its shortest wait.
        uv_run(&loop, UV_RUN_ONCE);
      });
}

}  // namespace
}  // namespace grove

int main() {
  grove::raise_descriptor_limit();
  grove::measure_own_loop();
  grove::measure_libuv();
}
