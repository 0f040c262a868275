#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace grove {

// Bytes on their way out. An empty queue holds no memory: its buffer goes back to a small pool of the
// thread, so thousands of connections share a few warm buffers and sending allocates nothing.
class ByteQueue {
 public:
  bool empty() const { return size() == 0; }
  std::size_t size() const { return buffer_.size() - start_; }
  ByteView bytes() const { return ByteView(buffer_).subspan(start_); }

  // To append to.
  Bytes& tail();
  void consume(std::size_t count);

 private:
  Bytes buffer_;
  std::size_t start_ = 0;
};

}  // namespace grove
