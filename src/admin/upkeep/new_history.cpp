#include "admin/upkeep/new_history.h"

#include <fmt/format.h>

#include "io/storage/disk_log.h"
#include "nodes/replica/override.h"
#include "store/manifest.h"

namespace grove {

std::string begin_new_history(const ReplicaSettings& founder, std::span<const ReplicaSettings> replicas) {
  for (const ReplicaSettings& replica : replicas) {
    if (is_empty(storage::SyncedFile::load(replica.data_dir))) continue;
    throw UserError(fmt::format(
        "{} already holds a log. Start the replicas, and `grove status` says what they need", replica.name));
  }
  Term known = 0;
  for (const ReplicaSettings& replica : replicas) {
    known = std::max(known, storage::StateFile::term_in(replica.data_dir));
    const auto blocks = replica.data_dir / store::folder_name;
    if (exists(blocks / store::manifest_name))
      throw UserError(
          fmt::format("{} keeps results of the earlier history: move it away first", blocks.string()));
  }
  // Relays that are still running have seen the terms of the lost history.
  bootstrap_replica(founder.data_dir, term_above_any_earlier(known));
  return fmt::format("{} can now be started. Relays may keep running. Restart every source.", founder.name);
}

}  // namespace grove
