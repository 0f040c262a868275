#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace grove {

// Where a metric's second band and each later one begin, in steps. They rise. Without any it has no bands.
using BandEdges = std::span<const std::uint64_t>;

inline std::uint8_t band_count(BandEdges edges) {
  return static_cast<std::uint8_t>(edges.empty() ? 0 : edges.size() + 1);
}

inline std::size_t band_of(BandEdges edges, std::uint64_t steps) {
  return std::ranges::upper_bound(edges, steps) - edges.begin();
}

inline void add_band_counts(std::span<std::uint32_t> total, std::span<const std::uint32_t> more) {
  for (std::size_t band = 0; band < more.size(); ++band) total[band] += more[band];
}

// Covers and leases store the number of bands from this bit of a metric's steps on, so other metrics pay no
// byte.
inline constexpr unsigned band_count_shift = 56;

// Rows of band counts for cells that are numbered from 0. A cell takes no room until it is asked for.
class BandTable {
 public:
  // A cell always has the same number of bands. Valid until the next call.
  std::span<std::uint32_t> at(std::size_t cell, std::size_t bands) {
    if (cell >= ends_.size()) ends_.resize(cell + 1);
    if (ends_[cell] < bands) {
      counts_.resize(counts_.size() + bands);
      ends_[cell] = static_cast<std::uint32_t>(counts_.size());
    }
    return std::span(counts_).subspan(ends_[cell] - bands, bands);
  }

  void clear() {
    ends_.clear();
    counts_.clear();
  }
  std::size_t size_bytes() const { return (ends_.capacity() + counts_.capacity()) * sizeof(std::uint32_t); }

 private:
  std::vector<std::uint32_t> ends_;
  std::vector<std::uint32_t> counts_;
};

}  // namespace grove
