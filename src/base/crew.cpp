#include "base/crew.h"

#include <utility>

#include "base/assert.h"

namespace grove {
namespace {

thread_local Crew* own_crew = nullptr;

}  // namespace

Crew::Crew(std::size_t helpers) {
  GROVE_ASSERT(own_crew == nullptr);
  for (; helpers > 0; --helpers) helpers_.emplace_back([this](const std::stop_token& stop) { help(stop); });
  own_crew = this;
}

Crew::~Crew() { own_crew = nullptr; }

void Crew::share(std::size_t count, const std::function<void(std::size_t)>& work) {
  if (own_crew == nullptr) {
    for (std::size_t task = 0; task < count; ++task) work(task);
    return;
  }
  Crew& crew = *own_crew;
  std::unique_lock lock(crew.mutex_);
  crew.work_ = &work;
  crew.next_ = 0;
  crew.end_ = count;
  crew.has_tasks_.notify_all();
  crew.do_tasks(lock);
  crew.is_done_.wait(lock, [&] { return crew.running_ == 0; });
  if (crew.failure_) std::rethrow_exception(std::exchange(crew.failure_, nullptr));
}

void Crew::help(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (has_tasks_.wait(lock, stop, [&] { return next_ < end_; })) {
    do_tasks(lock);
    if (running_ == 0) is_done_.notify_one();
  }
}

void Crew::do_tasks(std::unique_lock<std::mutex>& lock) {
  while (next_ < end_) {
    const std::size_t task = next_++;
    ++running_;
    lock.unlock();
    std::exception_ptr failure;
    try {
      (*work_)(task);
    } catch (...) {
      failure = std::current_exception();
    }
    lock.lock();
    --running_;
    if (!failure) continue;
    failure_ = std::move(failure);
    next_ = end_;
  }
}

}  // namespace grove
