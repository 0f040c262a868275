#pragma once

#include <cstdint>
#include <deque>

#include "base/units.h"

namespace grove {

// Tracks which reads may be answered. A read's ticket is the number of the first probe sent after it began.
class ReadBarrier {
 public:
  void begin(std::uint64_t ticket) { wanted_ = ticket; }
  bool needs_confirmation() const { return confirmed_ < wanted_; }
  std::uint64_t passed() const { return passed_; }

  // Nothing past `commit_index` had been committed when this probe was sent.
  void confirm(std::uint64_t probe_number, LogIndex commit_index) {
    if (!needs_confirmation() || probe_number <= confirmed_) return;
    confirmed_ = probe_number;
    if (waiting_.size() == max_waiting) waiting_.pop_back();
    waiting_.push_back({probe_number, commit_index});
  }

  void on_applied(LogIndex index) {
    for (; !waiting_.empty() && waiting_.front().commit_index <= index; waiting_.pop_front()) {
      passed_ = waiting_.front().ticket;
    }
  }

 private:
  struct Confirmation {
    std::uint64_t ticket;
    LogIndex commit_index;
  };
  // A later confirmation serves earlier reads too.
  static constexpr std::size_t max_waiting = 64;

  std::uint64_t wanted_ = 0;
  std::uint64_t confirmed_ = 0;
  std::uint64_t passed_ = 0;
  std::deque<Confirmation> waiting_;
};

}  // namespace grove
