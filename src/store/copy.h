#pragma once

#include "store/store.h"

namespace grove::store {

// Makes `to` hold what is flushed in the source, and returns how many bytes that took. Blocks that `to` has
// are checked and kept, and a damaged one is looked for in the spare folders. If it is cut short, `to` holds
// what it held, or the new copy. Throws UserError, as it does if `to` is ahead of the source.
// With `lost`, a block that is damaged everywhere is taken as it is and listed, unless it would replace a
// sound one.
std::uint64_t copy_store(const Snapshot& source, Folder& to,
                         std::span<const std::unique_ptr<Folder>> spares = {},
                         std::vector<BlockInfo>* lost = nullptr);

// `from` may be in use.
inline std::uint64_t copy_store(const Folder& from, Folder& to) {
  return copy_store(Snapshot::of_folder(from), to);
}

// The same into an empty folder, but damaged blocks are taken as they are, for their sound pages. Returns
// them.
std::vector<BlockInfo> salvage_store(const Snapshot& source, Folder& to);

}  // namespace grove::store
