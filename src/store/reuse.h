#pragma once

#include <cstddef>
#include <cstdint>

namespace grove::store {

class SumCache;

// Processors that no other reader needs at the moment. For any thread.
class SpareProcessors {
 public:
  virtual ~SpareProcessors() = default;

  // False if there is none.
  virtual bool take_spare() = 0;
  // Whether another reader waits for one.
  virtual bool is_wanted() const = 0;
  virtual void give_back() = 0;
};

// How a read shares its work with others. It never changes the answer.
struct Reuse {
  SumCache* cache = nullptr;
  std::size_t cell_bytes = 0;  // The most that a cell takes, with its extremes and bands.
  // The cache forgets what it had of these columns before its SumCache::clock() came to this.
  std::uint64_t forget_before = 0;
  std::size_t rows_ahead = 0;  // The reader will probably want so many more rows, like its last.
  SpareProcessors* spare = nullptr;
};

}  // namespace grove::store
