#pragma once

#include "store/manifest.h"
#include "store/tail.h"
#include "store/tuning.h"

namespace grove::store {

// The length of a level's new partitions.
Slot partition_slots(const Manifest& manifest, std::size_t level, const Retention& retention,
                     const Tuning& tuning = {});

// Adds the series of summaries that go into the same blocks.
using Summarize = absl::FunctionRef<void(Summarizer::Add)>;
inline constexpr auto no_summaries = [](Summarizer::Add) {};

// Writes a tail as one block for each partition of each level that it touches and retention has left.
// The tail has the entries after `after`, and `manifest` is that of the store with them, but for the blocks.
std::vector<BlockInfo> write_blocks(Folder& folder, const Tail& tail, LogIndex after,
                                    const Manifest& manifest, const Retention& retention,
                                    const Tuning& tuning, Summarize summarize = no_summaries);

}  // namespace grove::store
