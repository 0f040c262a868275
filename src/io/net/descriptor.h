#pragma once

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <utility>

namespace grove {

// Owns a file descriptor, or none.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {
    if (number_ >= 0) open_count_.fetch_add(1, std::memory_order_relaxed);
  }
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ < 0) return;
    ::close(number_);
    open_count_.fetch_sub(1, std::memory_order_relaxed);
  }

  int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

  // How many more this process may open, less the few that it has outside this class.
  static int free_count() { return getdtablesize() - open_count_.load(std::memory_order_relaxed); }
  // A new descriptor gets the lowest free number, so what keeps out of the highest ones leaves those to
  // others.
  bool spares(int highest) const {
    const int limit = getdtablesize();
    return number_ >= 0 && number_ < std::max(limit - highest, limit / 2);
  }

 private:
  static inline std::atomic<int> open_count_ = 0;
  int number_ = -1;
};

}  // namespace grove
