#pragma once

#include <deque>
#include <utility>

#include "base/units.h"

namespace grove::journal {

// Counts the bytes of records that wait for an answer.
class ByteWindow {
 public:
  explicit ByteWindow(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  std::size_t bytes() const { return bytes_; }
  // One more of any size may then follow.
  bool has_room() const { return bytes_ < max_bytes_; }
  void add(LogIndex last_index, std::size_t bytes) {
    waiting_.emplace_back(last_index, bytes);
    bytes_ += bytes;
  }
  void release_through(LogIndex index) {
    for (; !waiting_.empty() && waiting_.front().first <= index; waiting_.pop_front())
      bytes_ -= waiting_.front().second;
  }

 private:
  std::size_t max_bytes_;
  std::size_t bytes_ = 0;
  std::deque<std::pair<LogIndex, std::size_t>> waiting_;
};

}  // namespace grove::journal
