#pragma once

#include "model/moments/cover_slots.h"

// Each straggler makes new covers all the way up, which would cost more than their records if they were
// spelled out. So a series is given only by its id if it is as in the last cover that had it.
namespace grove {

void encode_new_cover(ByteWriter& out, const Cover& cover, const CoverSlots& slots);
// Throws MalformedInput.
CoverRef decode_new_cover(ByteReader& in, const CoverSlots& slots);

}  // namespace grove
