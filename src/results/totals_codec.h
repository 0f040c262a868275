#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "results/totals.h"

namespace grove {

// The form of the binary stream, which docs/dev/results.md describes.
void encode_sums(std::span<const Sums> sums, Bytes& out);
// The form of stored summaries: the same, and then the extremes if there are any.
void encode_totals(std::span<const Totals> totals, Bytes& out);

// These replace the cells. They throw MalformedInput.
void decode_sums(ByteReader& in, std::vector<Sums>& sums);
void decode_totals(ByteReader& in, std::vector<Totals>& totals);

}  // namespace grove
