#pragma once

#include "store/block.h"
#include "store/block_writer.h"

namespace grove::store {

// Gives the writer the sum of the blocks. It copies a full chunk that overlaps no other, and codes the rest
// anew, so that short ones are joined. It holds a few megabytes of them at a time. Only the caller's thread
// takes steps.
void merge_chunks(std::span<const std::shared_ptr<const Block>> blocks, const Tuning& tuning, Step step,
                  BlockWriter& writer);

}  // namespace grove::store
