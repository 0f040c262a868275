#include "io/net/byte_queue.h"

#include <utility>
#include <vector>

namespace grove {
namespace {

constexpr std::size_t max_pooled_buffers = 64;
constexpr std::size_t max_pooled_bytes = std::size_t{2} << 20;

struct Pool {
  std::vector<Bytes> buffers;
  std::size_t bytes = 0;
};

thread_local Pool pool;

}  // namespace

Bytes& ByteQueue::tail() {
  if (buffer_.capacity() == 0 && !pool.buffers.empty()) {
    buffer_ = std::move(pool.buffers.back());
    pool.buffers.pop_back();
    pool.bytes -= buffer_.capacity();
  }
  return buffer_;
}

void ByteQueue::consume(std::size_t count) {
  start_ += count;
  if (start_ < size()) return;  // Moving the rest only once it is the smaller half keeps the cost linear.
  buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(start_));
  start_ = 0;
  if (!buffer_.empty() || buffer_.capacity() == 0) return;
  Bytes spare = std::exchange(buffer_, {});
  if (pool.buffers.size() < max_pooled_buffers && pool.bytes + spare.capacity() <= max_pooled_bytes) {
    pool.bytes += spare.capacity();
    pool.buffers.push_back(std::move(spare));
  }
}

}  // namespace grove
