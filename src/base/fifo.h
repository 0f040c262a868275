#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/assert.h"

namespace grove {

// A queue whose items are contiguous, and which allocates nothing while it is empty or steady.
template <class T>
class Fifo {
 public:
  void push(T item) { items_.push_back(std::move(item)); }
  // Appends value-initialized items.
  std::span<T> grow(std::size_t count) {
    items_.resize(items_.size() + count);
    return std::span<T>(items_).last(count);
  }
  void pop(std::size_t count = 1) {
    GROVE_ASSERT(count <= size());
    first_ += count;
    if (first_ < size()) return;
    items_.erase(items_.begin(), items_.begin() + static_cast<std::ptrdiff_t>(first_));
    first_ = 0;
  }
  void pop_back(std::size_t count) {
    GROVE_ASSERT(count <= size());
    items_.resize(items_.size() - count);
  }
  void clear() { pop(size()); }

  std::span<const T> items() const { return std::span<const T>(items_).subspan(first_); }
  std::size_t size() const { return items_.size() - first_; }
  bool empty() const { return size() == 0; }
  T& operator[](std::size_t position) { return items_[first_ + position]; }
  T& front() { return items_[first_]; }
  const T& front() const { return items_[first_]; }
  T& back() { return items_.back(); }
  const T& back() const { return items_.back(); }

 private:
  std::vector<T> items_;
  std::size_t first_ = 0;
};

}  // namespace grove
