#pragma once

#include "store/store.h"

namespace grove::store {

// Makes `to` hold what is flushed in `from`, which may be in use, and returns how many bytes that took.
// Blocks that `to` has are checked and kept. If it is cut short, `to` holds what it held, or the new copy.
// Throws UserError, as it does if `to` is ahead of `from`.
std::uint64_t copy_store(const Folder& from, Folder& to, Step step = uninterrupted);

}  // namespace grove::store
