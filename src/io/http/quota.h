#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/cancellation.h"

namespace grove {

// An amount that threads share. Those who wait are served in turn, or small takers would starve a large one.
class Quota {
 public:
  // Holds a part of it until destroyed.
  class Share {
   public:
    explicit Share(Quota& quota) : quota_(quota) {}
    Share(const Share&) = delete;
    ~Share() {
      if (held_ == 0) return;
      const std::lock_guard lock(quota_.mutex_);
      quota_.free_ += held_;
      if (party_) quota_.held_by_[*party_] -= held_;
      if (party_ && quota_.held_by_[*party_] == 0) quota_.held_by_.erase(*party_);
      quota_.freed_.notify_all();
    }

    bool try_take(std::size_t amount) {
      const std::lock_guard lock(quota_.mutex_);
      return quota_.queue_.empty() && take_if_free(amount);
    }
    // A share must take all for the same party. One of several parties that distrust each other
    // gets more only while it has less than is free, so that it cannot shut the others out.
    bool try_take_for(std::optional<std::string> party, std::size_t amount) {
      if (!party) return try_take(amount);
      const std::lock_guard lock(quota_.mutex_);
      const auto own = quota_.held_by_.find(*party);
      if (own != quota_.held_by_.end() && own->second + amount > quota_.free_) return false;
      if (!quota_.queue_.empty() || !take_if_free(amount)) return false;
      quota_.held_by_[*party] += amount;
      party_ = std::move(party);
      return true;
    }
    // Waits for it. Parties take turns, so one with many waiting delays another by one. Throws Cancelled.
    void take(std::size_t amount, const std::stop_token& cancellation,
              const std::optional<std::string>& party = {}) {
      std::unique_lock lock(quota_.mutex_);
      const auto place = quota_.enqueue(party);
      quota_.freed_.wait(lock, cancellation,
                         [&] { return quota_.queue_.begin() == place && take_if_free(amount); });
      quota_.queue_.erase(place);
      if (!quota_.queue_.empty()) quota_.freed_.notify_all();
      throw_if_cancelled(cancellation);
    }

   private:
    bool take_if_free(std::size_t amount) {
      if (amount > quota_.free_) return false;
      quota_.free_ -= amount;
      held_ += amount;
      return true;
    }

    Quota& quota_;
    std::size_t held_ = 0;
    std::optional<std::string> party_;
  };

  explicit Quota(std::size_t amount) : free_(amount) {}

  std::size_t waiting() {
    const std::lock_guard lock(mutex_);
    return queue_.size();
  }

 private:
  // Each waiter's party, by its turn.
  using Queue = std::multimap<std::uint64_t, std::optional<std::string>>;

  Queue::iterator enqueue(const std::optional<std::string>& party) {
    std::uint64_t last = queue_.empty() ? 0 : queue_.begin()->first;
    for (const auto& [turn, other] : queue_) last = other == party ? turn : last;
    return queue_.emplace(last + 1, party);
  }

  std::mutex mutex_;
  std::condition_variable_any freed_;
  Queue queue_;
  std::size_t free_;
  std::map<std::string, std::size_t> held_by_;
};

}  // namespace grove
