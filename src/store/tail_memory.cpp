#include "store/tail_memory.h"

#include <sys/mman.h>

#include "base/assert.h"

namespace grove::store {
namespace {

constexpr std::size_t piece_bytes = PiecePool::piece_bytes;

// A huge page must start at a multiple of its size, so this maps twice as much and trims both ends.
std::uint8_t* map_piece() {
  void* const start =
      mmap(nullptr, 2 * piece_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (start == MAP_FAILED) throw std::bad_alloc();
  const std::size_t lead = -reinterpret_cast<std::uintptr_t>(start) % piece_bytes;
  std::uint8_t* const piece = static_cast<std::uint8_t*>(start) + lead;
  if (lead != 0) munmap(start, lead);
  munmap(piece + piece_bytes, piece_bytes - lead);
  return piece;
}

}  // namespace

PiecePool::PiecePool(std::size_t max_spare_bytes)
    : max_spare_pieces_(std::min(max_spare_bytes / piece_bytes, TailMemory::max_pieces)) {
  spare_.reserve(max_spare_pieces_);
}

PiecePool::~PiecePool() {
  for (std::uint8_t* piece : spare_) munmap(piece, piece_bytes);
}

std::uint8_t* PiecePool::take(bool wants_huge_page) {
  if (const std::lock_guard lock(mutex_); !spare_.empty()) {
    std::uint8_t* const piece = spare_.back();
    spare_.pop_back();
    return piece;
  }
  std::uint8_t* const piece = map_piece();
  if (wants_huge_page) madvise(piece, piece_bytes, MADV_HUGEPAGE);
  return piece;
}

void PiecePool::give_back(std::uint8_t* piece) noexcept {
  if (const std::lock_guard lock(mutex_); spare_.size() < max_spare_pieces_) return spare_.push_back(piece);
  munmap(piece, piece_bytes);
}

TailMemory::~TailMemory() {
  while (piece_count_ > 0) pool_->give_back(pieces_[--piece_count_]);
}

std::size_t TailMemory::add_piece() {
  GROVE_ASSERT(piece_count_ < max_pieces);
  pieces_[piece_count_] = pool_->take(/*wants_huge_page=*/piece_count_ > 0);
  return piece_count_++ * piece_bytes;
}

}  // namespace grove::store
