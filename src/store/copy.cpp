#include "store/copy.h"

#include <fmt/format.h>

namespace grove::store {
namespace {

void copy_block(const Block& block, Store& copy, std::span<const std::unique_ptr<Folder>> spares) try {
  copy.receive(block.info(), [&](absl::FunctionRef<void(ByteView)> take) { block.read_all(take); });
} catch (const DamagedBlock&) {
  for (; !spares.empty(); spares = spares.subspan(1)) {
    if (const Block spare(*spares.front(), block.info()); !spare.is_damaged())
      return copy_block(spare, copy, spares.subspan(1));
  }
  throw;
}

// False if it is damaged.
bool copy_as_it_is(const Block& block, Folder& to) {
  Draft draft(to);
  bool is_sound = true;
  try {
    block.read_all([&](ByteView piece) { draft.append(piece); });
  } catch (const DamagedBlock&) {
    is_sound = false;
  }
  draft.publish(block.info().name());
  return is_sound;
}

}  // namespace

std::uint64_t copy_store(const Snapshot& source, Folder& to, std::span<const std::unique_ptr<Folder>> spares,
                         std::vector<BlockInfo>* lost) {
  const Manifest& manifest = source.manifest();
  Store copy(to);
  if (manifest.flushed < copy.flushed()) {
    throw UserError(fmt::format("the copy has results up to log entry {}, and the original only up to {}",
                                copy.flushed(), manifest.flushed));
  }
  copy.scrub();
  std::uint64_t bytes = 0;
  for (const BlockInfo& block : copy.lacking(manifest)) {
    const Block& original = *source.flushed().find(block);
    try {
      copy_block(original, copy, spares);
    } catch (const DamagedBlock&) {
      const bool is_known = copy.snapshot().flushed().find(block) != nullptr;
      if (lost == nullptr || (!is_known && block.scope.after < copy.flushed())) throw;
      if (!is_known) copy_as_it_is(original, to);
      lost->push_back(block);
    }
    bytes += block.bytes;
  }
  if (!copy.install(manifest, lost != nullptr ? *lost : std::vector<BlockInfo>()))
    throw UserError("something else changed the copy while it was made");
  return bytes;
}

std::vector<BlockInfo> salvage_store(const Snapshot& source, Folder& to) {
  std::vector<BlockInfo> damaged;
  for (const auto& block : source.flushed().blocks) {
    if (!copy_as_it_is(*block, to)) damaged.push_back(block->info());
  }
  write_manifest(to, source.manifest());
  return damaged;
}

}  // namespace grove::store
