#pragma once

#include "base/bytes.h"
#include "model/campus/campus.h"
#include "results/packed_sums.h"

// The frames of /v1/sums, which docs/dev/results.md describes.
namespace grove {

inline constexpr std::size_t max_sums_frame_bytes = std::size_t{256} << 20;

// The sums of every series in consecutive rounds.
struct SumsFrame {
  RoundRange rounds;
  std::size_t series_count = 0;
  std::span<const store::Sums> cells;

  // By SeriesId.
  std::span<const store::Sums> row(Round round) const {
    return cells.subspan((round - rounds.first) * series_count, series_count);
  }
};

// The rounds are the table's rows from `first_row` on.
void append_sums_frame(RoundRange rounds, const PackedSums& table, std::size_t first_row, Bytes& out);

// As JSON: the series of each cell, and what its steps are worth.
std::string sums_legend(const Campus& campus);

// Takes the stream in pieces of any size.
class SumsFrameReader {
 public:
  void feed(ByteView bytes);
  // The next whole frame, valid until the next call, or null. Throws MalformedInput.
  const SumsFrame* next();

 private:
  Bytes buffer_;
  std::size_t taken_ = 0;
  std::vector<store::Sums> cells_;
  SumsFrame frame_;
};

}  // namespace grove
