#pragma once

#include "store/block_format.h"
#include "store/folder.h"
#include "store/levels.h"

namespace grove::store {

inline constexpr const char* manifest_name = "manifest";

// What a store has on disk. Every change is one replacement of it.
struct Manifest {
  RoundClock clock;
  LogIndex flushed = 0;     // The blocks hold each entry up to this one once, and no later one.
  Micros flushed_unix = 0;  // When that entry was written.
  SeriesId series_end = 0;  // No series from it on has had a cell.
  // By level: retention has dropped the rounds before it. It never falls, and is no higher at a coarser
  // level.
  std::vector<Round> kept_from = std::vector<Round>(max_levels);
  std::vector<BlockInfo> blocks;  // In order of their scopes' keys.

  // Whether retention has dropped the whole partition.
  bool has_dropped(const BlockScope& scope) const;
  GROVE_FIELDS(clock, flushed, flushed_unix, series_end, kept_from, blocks)
};

// For the disk, or for a peer.
Bytes encode_manifest(const Manifest& manifest);
// Throws MalformedInput, or UserError for a version that it does not know.
Manifest decode_manifest(ByteView bytes);

// An empty one if the folder has none. Throws UserError.
Manifest read_manifest(const Folder& folder);
// Makes the names of its blocks durable, and then itself. After a failure either manifest may be on disk.
void write_manifest(Folder& folder, const Manifest& manifest);

}  // namespace grove::store
