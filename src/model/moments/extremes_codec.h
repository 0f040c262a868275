#pragma once

#include "model/moments/partial.h"
#include "model/moments/series_models.h"

// partial.extremes, coded against its records. Nothing is learnt from earlier partials, so a stream keeps no
// state for them.
namespace grove {

// The bytes last until the thread calls it again.
ByteView encode_extremes(const Partial& partial, RecordOrder order);
// Fills partial.extremes, for its records. Throws MalformedInput.
void decode_extremes(ByteReader& in, Partial& partial, RecordOrder order);

}  // namespace grove
