// Preloaded by bench/long_turns.py. It samples the stack of a collector's loop, and writes the samples of
// each long turn to a file. Unlike a profiler, it also sees waits for a lock or the disk.
#include <dlfcn.h>
#include <execinfo.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <span>
#include <string>
#include <utility>

namespace {

using namespace std::chrono_literals;

constexpr std::chrono::nanoseconds sample_gap = 1ms;
constexpr std::chrono::nanoseconds shortest_written = 8ms;
constexpr int frames_of_the_handler = 2;

struct Sample {
  int gaps = 0;
  int depth = 0;
  std::array<void*, 64> frames{};
};

std::array<Sample, 8192> samples;
volatile std::sig_atomic_t sample_count = 0;

void take_sample(int /*signal*/, siginfo_t* info, void* /*context*/) {
  if (sample_count == std::ssize(samples)) return;
  Sample& sample = samples[sample_count];
  sample.gaps = 1 + info->si_overrun;
  sample.depth = backtrace(sample.frames.data(), std::ssize(sample.frames));
  sample_count = sample_count + 1;
}

std::chrono::nanoseconds read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

class Sampler {
 public:
  explicit Sampler(const std::filesystem::path& folder) : out_(folder / std::to_string(getpid())) {
    // The first call loads a library, which a handler must not.
    backtrace(samples[0].frames.data(), 1);
    struct sigaction action{};
    action.sa_sigaction = take_sample;
    action.sa_flags = SA_RESTART | SA_SIGINFO;
    sigaction(SIGPROF, &action, nullptr);
    sigevent event{};
    event.sigev_notify = SIGEV_THREAD_ID;
    event.sigev_signo = SIGPROF;
    event._sigev_un._tid = gettid();
    timer_create(clock_, &event, &timer_);
  }

  void begin_turn() {
    sample_count = 0;
    began_ = read_clock(clock_);
    set_timer(sample_gap);
  }

  void end_turn() {
    set_timer(0ms);
    const auto length = read_clock(clock_) - began_;
    if (length < shortest_written || sample_count == 0) return;
    out_ << "turn " << std::dec << read_clock(CLOCK_REALTIME) / 1ms << ' ' << length / 1ms << '\n';
    for (const Sample& sample : std::span(samples).first(sample_count)) {
      out_ << std::dec << sample.gaps << std::hex;
      for (void* frame : std::span(sample.frames).first(sample.depth).subspan(frames_of_the_handler))
        out_ << ' ' << reinterpret_cast<std::uintptr_t>(frame);
      out_ << '\n';
    }
    if (!std::exchange(has_written_maps_, true)) write_maps();
    out_.flush();
  }

 private:
  void set_timer(std::chrono::nanoseconds gap) {
    const itimerspec period{{0, gap.count()}, {0, gap.count()}};
    timer_settime(timer_, 0, &period, nullptr);
  }

  void write_maps() {
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) out_ << "map " << line << '\n';
  }

  std::ofstream out_;
  clockid_t clock_ = std::getenv("GROVE_TURNS_BY_CPU") != nullptr ? CLOCK_THREAD_CPUTIME_ID : CLOCK_MONOTONIC;
  timer_t timer_{};
  std::chrono::nanoseconds began_{};
  bool has_written_maps_ = false;
};

Sampler* sampler_of_this_thread() {
  const char* const folder = std::getenv("GROVE_TURNS_FOLDER");
  if (folder == nullptr || gettid() != getpid() ||
      std::string_view(program_invocation_short_name) != "grove-collector")
    return nullptr;
  return new Sampler(folder);
}

}  // namespace

// The loop's only wait, so a turn lasts from one call to the next.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_pwait2(int epoll, epoll_event* events, int capacity, const timespec* timeout,
                            const sigset_t* mask) {
  static const auto wait = reinterpret_cast<decltype(&epoll_pwait2)>(dlsym(RTLD_NEXT, "epoll_pwait2"));
  thread_local Sampler* const sampler = sampler_of_this_thread();
  if (sampler == nullptr) return wait(epoll, events, capacity, timeout, mask);
  sampler->end_turn();
  const int ready = wait(epoll, events, capacity, timeout, mask);
  sampler->begin_turn();
  return ready;
}
