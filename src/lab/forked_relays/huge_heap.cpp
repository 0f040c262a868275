#include "lab/forked_relays/huge_heap.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <memory>

namespace grove::lab {
namespace {

constexpr std::size_t piece_bytes = std::size_t{64} << 10;  // Too small for a mapping of its own.
constexpr std::size_t pieces_beyond = 4;                    // Some fit in the heap as it was.

}  // namespace

// Not by mallopt, which would also change how a busy relay gives memory back.
void start_heap_in_a_huge_page() {
  const std::size_t gap = huge_page_bytes - reinterpret_cast<std::uintptr_t>(sbrk(0)) % huge_page_bytes;
  sbrk(static_cast<std::intptr_t>(gap));
  void* const start = sbrk(0);
  std::array<std::unique_ptr<char[]>, huge_page_bytes / piece_bytes + pieces_beyond> pieces;
  for (auto& piece : pieces) piece = std::make_unique_for_overwrite<char[]>(piece_bytes);
  madvise(start, huge_page_bytes, MADV_COLLAPSE);
  // Keeps the heap from shrinking when the other pieces are freed.
  static const auto last_piece = std::move(pieces.back());
}

}  // namespace grove::lab
