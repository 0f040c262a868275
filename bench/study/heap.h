#pragma once

#include <cstdint>
#include <utility>

namespace grove::study {

// The bytes that one node has asked of operator new and not freed. It must outlive them.
struct Heap {
  std::int64_t bytes = 0;
  std::int64_t peak_bytes = 0;
};

// While it lives, new memory is charged to this heap, or to nobody.
class ChargeTo {
 public:
  explicit ChargeTo(Heap* heap) : outer_(std::exchange(current, heap)) {}
  ChargeTo(const ChargeTo&) = delete;
  ChargeTo& operator=(const ChargeTo&) = delete;
  ~ChargeTo() { current = outer_; }

  static inline thread_local Heap* current = nullptr;

 private:
  Heap* outer_;
};

}  // namespace grove::study
