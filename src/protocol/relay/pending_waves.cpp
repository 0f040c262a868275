#include "protocol/relay/pending_waves.h"

#include "protocol/relay/wave_sums.h"

namespace grove {

void PendingWaves::add(const Partial& partial) {
  for (const Partial& wave : partial.waves) {
    by_shift_[wave.shift].push_back({wave});
    size_bytes_ += wave.size_bytes();
  }
}

std::size_t PendingWaves::bytes_in_row(Round row, const Cover& cover) const {
  std::size_t bytes = 0;
  for (const auto& [shift, pieces] : by_shift_) {
    std::size_t unmerged = 0;
    for (const Piece& piece : pieces)
      unmerged += piece.wave.rounds.first + shift <= row ? piece.wave.cover->plain_bytes_per_round() : 0;
    bytes += std::min(unmerged, cover.plain_bytes_per_round());
  }
  return bytes;
}

void PendingWaves::take(Partial& partial) {
  partial.waves.clear();
  thread_local WaveSums sums;
  for (auto& [shift, pieces] : by_shift_) {
    const RoundRange rounds = wave_rounds(partial.rounds, shift);
    sums.begin(partial, shift);
    for (Piece& piece : pieces) {
      sums.add(piece.wave, piece.taken_below);
      piece.taken_below = std::max(piece.taken_below, rounds.end);
    }
    sums.finish(partial);
    std::erase_if(pieces, [&](const Piece& piece) {
      const bool is_spent = piece.wave.rounds.end <= piece.taken_below;
      if (is_spent) size_bytes_ -= piece.wave.size_bytes();
      return is_spent;
    });
  }
  std::erase_if(by_shift_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace grove
