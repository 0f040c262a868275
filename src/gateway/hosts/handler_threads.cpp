#include "gateway/hosts/handler_threads.h"

namespace grove::gateway {
namespace {

constexpr std::chrono::seconds idle_patience{2};

}  // namespace

HandlerThreads::~HandlerThreads() {
  {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
  }
  changed_.notify_all();
  threads_.clear();
}

void HandlerThreads::run(std::packaged_task<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  const bool has_thread = tasks_.size() <= idle_count_;
  lock.unlock();
  if (has_thread) return changed_.notify_one();
  threads_.remove_if(
      [](const auto& one) { return one.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
  threads_.push_back(std::async(std::launch::async, [this] { serve(); }));
}

void HandlerThreads::serve() {
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_count_;
    changed_.wait_for(lock, idle_patience, [&] { return !tasks_.empty() || is_ending_; });
    --idle_count_;
    if (tasks_.empty()) return;
    std::packaged_task<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace grove::gateway
