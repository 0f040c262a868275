#include "store/copy.h"

#include <fmt/format.h>

namespace grove::store {

std::uint64_t copy_store(const Folder& from, Folder& to, Step step) {
  Store copy(to);
  copy.scrub(step);
  const Snapshot source = Snapshot::of_folder(from);
  if (source.applied() < copy.flushed()) {
    throw UserError(fmt::format("the copy has results up to log entry {}, and the original only up to {}",
                                copy.flushed(), source.applied()));
  }
  std::uint64_t bytes = 0;
  for (const BlockInfo& block : copy.lacking(source.manifest())) {
    copy.receive(block, [&](absl::FunctionRef<void(ByteView)> take) {
      source.flushed().find(block)->read_all([&](ByteView piece) {
        step();
        take(piece);
      });
    });
    bytes += block.bytes;
  }
  if (!copy.install(source.manifest())) throw UserError("something else changed the copy while it was made");
  return bytes;
}

}  // namespace grove::store
