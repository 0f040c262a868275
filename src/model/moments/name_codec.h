#pragma once

#include "model/moments/partial.h"

// The names of sensors that skip, as runs in adaptive Rice codes. That comes near the entropy at any density,
// so a bitmap is never needed.
namespace grove {

// Writes how `silent` differs from `before`.
void encode_silent(ByteWriter& out, const SensorSet& before, const SensorSet& silent);
// Applies those changes. Throws MalformedInput if they leave the cover.
void decode_silent(ByteReader& in, const Cover& cover, SensorSet& silent);

// partial.skips. The bytes last until the thread calls it again.
ByteView encode_single_skips(const Partial& partial);
// Fills partial.skips, for its rounds, cover and silent sensors. Throws MalformedInput.
void decode_single_skips(ByteReader& in, Partial& partial);

}  // namespace grove
