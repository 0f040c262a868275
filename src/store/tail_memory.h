#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

namespace grove::store {

// Passes the memory of tails that are gone to those that grow, so that the system need not clear it again.
// The pieces are mapped, and not on the heap, where other data would wander through them and keep them all
// resident: see journal/level-memory.md. For any thread.
class PiecePool {
 public:
  static constexpr std::size_t piece_bytes = 2 << 20;

  // What it is given beyond that many spare bytes goes back to the system.
  explicit PiecePool(std::size_t max_spare_bytes);
  PiecePool(const PiecePool&) = delete;
  ~PiecePool();

  // A huge page saves 512 page faults, but all of it is resident from the first byte on.
  std::uint8_t* take(bool wants_huge_page);
  void give_back(std::uint8_t* piece) noexcept;

 private:
  const std::size_t max_spare_pieces_;
  std::mutex mutex_;
  std::vector<std::uint8_t*> spare_;
};

// The bytes of one tail, which never move. One thread adds to them, and others may read what it has
// published.
class TailMemory {
 public:
  // Every offset is a multiple of this, so that 32 bits can name one.
  static constexpr std::size_t alignment = 4;
  static constexpr std::size_t max_pieces = (alignment << 32) / PiecePool::piece_bytes;

  explicit TailMemory(std::shared_ptr<PiecePool> pool) : pool_(std::move(pool)) {}
  TailMemory(const TailMemory&) = delete;
  ~TailMemory();

  // The first offset from `end` on at which so many bytes lie in one piece. `end` follows all that is in use.
  std::size_t room_from(std::size_t end, std::size_t bytes) {
    return end + bytes <= piece_count_ * PiecePool::piece_bytes ? end : add_piece();
  }
  std::uint8_t* at(std::size_t offset) const {
    return pieces_[offset / PiecePool::piece_bytes] + offset % PiecePool::piece_bytes;
  }

 private:
  std::size_t add_piece();

  std::shared_ptr<PiecePool> pool_;
  std::size_t piece_count_ = 0;
  std::array<std::uint8_t*, max_pieces> pieces_;
};

}  // namespace grove::store
