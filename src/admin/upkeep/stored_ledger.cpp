#include "admin/upkeep/stored_ledger.h"

#include "io/process/upgrade.h"
#include "io/storage/content_format.h"
#include "io/storage/disk_log.h"
#include "protocol/collector/collector_state.h"

namespace grove {

Ledger stored_ledger(const std::filesystem::path& data_dir,
                     const std::function<bool(const Ledger&)>& is_enough) {
  // The copy may have no blocks, which the converter allows of a replica that has peers.
  if (storage::content_format(data_dir) == last_converted_format)
    upgrade_replica(data_dir, {.has_peers = true});
  DiskLog log(data_dir, storage::OnLoss::refuse);
  CollectorState state;
  LogIndex first = log.first_index();
  if (const std::optional<Checkpoint> checkpoint = log.load_checkpoint(log.last().index)) {
    state.load(checkpoint->state);
    first = checkpoint->position.index + 1;
  }
  log.read(first, log.last().index + 1, [&](LogIndex index, ByteView entry) {
    if (!is_enough || !is_enough(state.ledger())) state.apply_entry(index, entry);
  });
  return state.ledger();
}

}  // namespace grove
