#include "results/chore.h"

#include <spdlog/spdlog.h>

#include "base/cancellation.h"

namespace grove {

Chore::Chore(std::string name, Micros pause, Work work)
    : name_(std::move(name)),
      pause_(pause),
      work_(std::move(work)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Chore::wake() {
  const std::lock_guard lock(mutex_);
  is_woken_ = true;
  woken_.notify_one();
}

std::string Chore::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Chore::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (true) {
    woken_.wait_for(lock, stop, pause_, [&] { return is_woken_; });
    if (stop.stop_requested()) return;
    is_woken_ = false;
    lock.unlock();
    std::string failure;
    try {
      work_(stop);
    } catch (const Cancelled&) {
      failure.clear();
    } catch (const std::exception& error) {
      failure = fmt::format("cannot {}: {}", name_, error.what());
    }
    lock.lock();
    if (!failure.empty() && trouble_.empty()) spdlog::warn("{}", failure);
    trouble_ = failure;
  }
}

}  // namespace grove
