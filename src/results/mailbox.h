#pragma once

#include <condition_variable>
#include <deque>
#include <optional>

#include "base/units.h"

namespace grove {

// Passes messages from one thread to another, and drops those that do not fit.
template <class Message>
class Mailbox {
 public:
  explicit Mailbox(std::size_t capacity) : capacity_(capacity) {}

  void post(Message message) {
    const std::lock_guard lock(mutex_);
    if (messages_.size() < capacity_) messages_.push_back(std::move(message));
    posted_.notify_one();
  }

  std::optional<Message> take(const std::stop_token& stop, Micros timeout = 0) {
    std::unique_lock lock(mutex_);
    if (!posted_.wait_for(lock, stop, std::chrono::microseconds(timeout), [&] { return !messages_.empty(); }))
      return std::nullopt;
    Message first = std::move(messages_.front());
    messages_.pop_front();
    return first;
  }

 private:
  const std::size_t capacity_;
  std::mutex mutex_;
  std::condition_variable_any posted_;
  std::deque<Message> messages_;
};

}  // namespace grove
