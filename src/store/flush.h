#pragma once

#include "store/manifest.h"
#include "store/tail.h"
#include "store/tuning.h"

namespace grove::store {

// Writes a tail as one block for each partition of each level that it touches and retention has left.
// The tail has the entries after `after`, and `manifest` is that of the store with them, but for the blocks.
std::vector<BlockInfo> write_blocks(Folder& folder, const Tail& tail, LogIndex after,
                                    const Manifest& manifest, const Retention& retention,
                                    const Tuning& tuning);

}  // namespace grove::store
