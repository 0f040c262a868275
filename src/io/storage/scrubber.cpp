#include "io/storage/scrubber.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace grove {
namespace {

using namespace std::chrono_literals;

constexpr auto pass_interval = 24h;
constexpr auto retry_delay = 500ms;
constexpr LogIndex entries_per_read = 256;
// About 16 MiB a second.
constexpr std::size_t bytes_between_pauses = std::size_t{1} << 20;
constexpr auto pacing_pause = 60ms;

}  // namespace

Scrubber::Scrubber(const LogReader& log)
    : log_(log), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Scrubber::pause(std::chrono::milliseconds duration, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  stopped_.wait_for(lock, stop, duration, [] { return false; });
}

void Scrubber::run(const std::stop_token& stop) {
  for (pause(retry_delay, stop); !stop.stop_requested(); pause(pass_interval, stop))
    read_through(applied_, stop);
}

void Scrubber::read_through(LogIndex last, const std::stop_token& stop) {
  std::size_t bytes = 0;
  std::string last_failure;
  const auto pace = [&](LogIndex, ByteView entry) {
    for (bytes += entry.size(); bytes >= bytes_between_pauses; bytes -= bytes_between_pauses)
      pause(pacing_pause, stop);
  };
  for (LogIndex next = 0; next <= last && !stop.stop_requested();) {
    next = std::max(next, log_.first_index());
    const LogIndex end = std::min(next + entries_per_read, last + 1);
    try {
      log_.read(next, end, pace);
      next = std::max(next, end);
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_failure, error.what()) != error.what())
        spdlog::warn("checking the log: {}", error.what());
      // The log has taken note of the damage, and is being mended.
      pause(retry_delay, stop);
    }
  }
}

}  // namespace grove
