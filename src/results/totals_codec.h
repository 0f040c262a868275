#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"
#include "results/totals.h"

namespace grove {

// The form of stored summaries and of the binary stream, which docs/http-api.md describes.
void encode_totals(std::span<const Totals> totals, Bytes& out);

// Replaces `totals`. Throws MalformedInput.
void decode_totals(ByteReader& in, std::vector<Totals>& totals);

}  // namespace grove
