#pragma once

#include "store/block.h"
#include "store/manifest.h"
#include "store/tuning.h"

namespace grove::store {

// The next merge of each partition that needs one, as neighbours in manifest.blocks, the smallest first.
// One that is larger than `free_bytes` must wait.
//
// It is the merge that would have come first had compaction kept up with every flush. So replicas that flush
// at the same entries end with the same blocks, however their threads were timed.
std::vector<std::span<const BlockInfo>> due_merges(const Manifest& manifest, const Tuning& tuning,
                                                   std::uint64_t free_bytes);

// Writes the sum of such neighbours as one block.
BlockInfo merge_blocks(Folder& folder, std::span<const std::shared_ptr<const Block>> blocks,
                       const Tuning& tuning, Step step);
// Writes the block's cells in these slots as another, if it has any.
std::optional<BlockInfo> trim_block(Folder& folder, const Block& block, const RoundSet& slots,
                                    const Tuning& tuning, Step step);

}  // namespace grove::store
