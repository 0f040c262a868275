#pragma once

#include "base/bytes.h"
#include "model/campus/campus.h"
#include "results/totals.h"

// The frames of /v1/sums, which docs/dev/results.md describes.
namespace grove {

inline constexpr std::size_t max_sums_frame_bytes = std::size_t{256} << 20;

void append_sums_frame(const RoundTable& table, Bytes& out);

// As JSON: the series of each cell, and what its steps are worth.
std::string sums_legend(const Campus& campus);

// Takes the stream in pieces of any size.
class SumsFrameReader {
 public:
  void feed(ByteView bytes);
  // The next whole frame, valid until the next call, or null. Throws MalformedInput.
  const RoundTable* next();

 private:
  Bytes buffer_;
  std::size_t taken_ = 0;
  RoundTable table_;
};

}  // namespace grove
