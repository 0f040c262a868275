#pragma once

#include "model/moments/partial.h"

// partial.band_counts, coded against its records. A cover without bands has no byte of them, and a stream
// keeps no state for them.
namespace grove {

// The bytes last until the thread calls it again.
ByteView encode_bands(const Partial& partial);
// Fills partial.band_counts, for its records. Throws MalformedInput.
void decode_bands(ByteReader& in, Partial& partial);

}  // namespace grove
