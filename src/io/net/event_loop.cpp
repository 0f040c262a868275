#include "io/net/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <span>
#include <system_error>
#include <utility>

#include "base/assert.h"
#include "io/net/turn_times.h"

namespace grove {
namespace {

constexpr std::size_t first_event_capacity = 64;

struct SignalRoute {
  std::atomic<int> wake_up = -1;
  std::atomic<bool> raised = false;
};

std::array<SignalRoute, NSIG> signal_routes;

void route_signal(int signal) {
  const int interrupted_errno = errno;
  signal_routes[signal].raised = true;
  eventfd_write(signal_routes[signal].wake_up, 1);
  errno = interrupted_errno;
}

int checked(int result, const char* call) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), call);
  return result;
}

template <class Clock>
Micros read_clock() {
  return std::chrono::duration_cast<std::chrono::microseconds>(Clock::now().time_since_epoch()).count();
}

timespec time_until(Micros deadline) {
  const Micros wait = std::max<Micros>(deadline - EventLoop::now(), 0);
  return {wait / second, wait % second * 1000};
}

}  // namespace

EventLoop::EventLoop()
    : epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wake_up_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      events_(first_event_capacity) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = static_cast<std::uint64_t>(wake_up_.get())}};
  checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, wake_up_.get(), &event), "epoll_ctl");
}

EventLoop::~EventLoop() {
  for (const auto& [signal, handler] : signal_handlers_) {
    std::signal(signal, SIG_DFL);
    signal_routes[signal].wake_up = -1;
  }
}

Micros EventLoop::now() { return read_clock<std::chrono::steady_clock>(); }

Micros EventLoop::unix_time() { return read_clock<std::chrono::system_clock>(); }

void EventLoop::run() {
  while (!stopping_.load(std::memory_order_acquire)) run_once(never);
  stopping_ = false;
}

void EventLoop::run_once(Micros deadline) {
  deadline = std::min(deadline, timers_.next_due());
  if (doze_.descriptor >= 0) finish_doze(deadline);
  const auto ready = static_cast<std::size_t>(wait_for_events(deadline));
  const Micros began = turn_times_ != nullptr ? now() : 0;
  for (const epoll_event& event : std::span(events_).first(ready)) {
    const auto descriptor = static_cast<int>(event.data.u64 & 0xffff'ffffU);
    if (descriptor == wake_up_.get()) {
      run_posted();
    } else if (const Watch watch = watches_[descriptor]; watch.generation == event.data.u64 >> 32) {
      watch.watcher->on_ready(event.events);
    }
  }
  timers_.fire_due(now());
  if (turn_times_ != nullptr) turn_times_->note(began, now());
}

void EventLoop::finish_doze(Micros deadline) {
  const Doze doze = std::exchange(doze_, {});
  pollfd awaited{.fd = doze.descriptor, .events = POLLIN};
  const timespec timeout = time_until(std::min(deadline, doze.until));
  ppoll(&awaited, 1, &timeout, nullptr);
}

// Gathers every ready event, so that no timer takes a peer for silent while its bytes wait to be read.
int EventLoop::wait_for_events(Micros deadline) {
  for (;; deadline = 0) {
    const timespec timeout = time_until(deadline);
    const int capacity = static_cast<int>(events_.size());
    const int ready =
        epoll_pwait2(epoll_.get(), events_.data(), capacity, deadline == never ? nullptr : &timeout, nullptr);
    if (ready == capacity) {
      events_.resize(2 * events_.size());
    } else if (ready >= 0 || errno != EINTR) {
      return checked(ready, "epoll_pwait2");
    }
  }
}

void EventLoop::post(std::function<void()> work) {
  const std::lock_guard lock(posted_mutex_);
  posted_.push_back(std::move(work));
  if (posted_.size() == 1) eventfd_write(wake_up_.get(), 1);
}

void EventLoop::stop() {
  stopping_ = true;
  eventfd_write(wake_up_.get(), 1);
}

void EventLoop::run_posted() {
  eventfd_t wake_ups = 0;
  eventfd_read(wake_up_.get(), &wake_ups);
  std::vector<std::function<void()>> posted;
  {
    const std::lock_guard lock(posted_mutex_);
    posted.swap(posted_);
  }
  for (const auto& work : posted) work();
  for (const auto& [signal, handler] : signal_handlers_) {
    if (signal_routes[signal].raised.exchange(false)) handler();
  }
}

void EventLoop::on_signal(int signal, std::function<void()> handler) {
  signal_routes.at(signal).wake_up = wake_up_.get();
  signal_handlers_[signal] = std::move(handler);
  struct sigaction action{};
  action.sa_handler = route_signal;
  action.sa_flags = SA_RESTART;
  checked(sigaction(signal, &action, nullptr), "sigaction");
}

void EventLoop::watch(int descriptor, std::uint32_t epoll_events, Watcher& watcher) {
  GROVE_ASSERT((epoll_events & (EPOLLET | EPOLLONESHOT)) == 0);  // wait_for_events may ask twice.
  if (static_cast<std::size_t>(descriptor) >= watches_.size()) watches_.resize(descriptor + 1);
  Watch& watch = watches_[descriptor];
  const std::uint64_t tag = std::uint64_t{watch.generation} << 32 | static_cast<std::uint32_t>(descriptor);
  epoll_event event{.events = epoll_events, .data = {.u64 = tag}};
  const int operation = watch.watcher == nullptr ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  checked(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
  watch.watcher = &watcher;
}

void EventLoop::unwatch(int descriptor) {
  if (static_cast<std::size_t>(descriptor) >= watches_.size()) return;
  Watch& watch = watches_[descriptor];
  if (watch.watcher == nullptr) return;
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  watch = {nullptr, watch.generation + 1};
}

std::size_t raise_descriptor_limit() {
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "getrlimit");
  limit.rlim_cur = limit.rlim_max;
  checked(setrlimit(RLIMIT_NOFILE, &limit), "setrlimit");
  return limit.rlim_cur;
}

}  // namespace grove
