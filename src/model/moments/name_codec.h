#pragma once

#include "model/moments/partial.h"

// Sets of sensors and of skipped cells, as runs in adaptive Rice codes. That comes near the entropy at any
// density, so a bitmap is never needed.
namespace grove {

// Writes how `after` differs from `before`, which it must.
void encode_changes(ByteWriter& out, const SensorSet& before, const SensorSet& after);
// Returns `after`. Throws MalformedInput.
SensorSet decode_changes(ByteReader& in, const SensorSet& before);

// partial.skips. The bytes last until the thread calls it again.
ByteView encode_single_skips(const Partial& partial);
// Fills partial.skips, for its rounds, cover and silent sensors. Throws MalformedInput.
void decode_single_skips(ByteReader& in, Partial& partial);

}  // namespace grove
