#include "admin/upkeep/replaced_log.h"

#include "admin/upkeep/stored_ledger.h"
#include "io/storage/backup.h"
#include "nodes/replica/lost_log_file.h"

namespace grove {

namespace fs = std::filesystem;

ReplacedLog::ReplacedLog(std::span<const ReplicaSettings> replicas)
    : has_every_replica_(replicas.size() == replicas.front().count) {
  for (const ReplicaSettings& replica : replicas) {
    std::optional<Findings> found = read(replica.data_dir);
    has_every_replica_ &= found.has_value();
    if (found && (!newest_ || found->end > newest_->end)) newest_ = std::move(found);
  }
}

std::optional<ReplacedLog::Findings> ReplacedLog::read(const fs::path& data_dir) {
  if (!exists(data_dir)) return std::nullopt;
  const fs::path copy = data_dir / "restored";
  std::optional<Findings> found;
  try {
    remove_all(copy);
    const LogPosition end = copy_log({&data_dir, 1}, copy).last;
    // A log that was restored and has not run since knows only what its own note says.
    if (const Ledger ledger = stored_ledger(copy); ledger.campus())
      found = {end, ledger.founded_unix(),
               read_lost_log(data_dir, ledger.roll_call().history()).value_or(ledger.as_lost())};
  } catch (const std::runtime_error&) {
    found.reset();  // A restore is the remedy for a log that cannot be read.
  }
  remove_all(copy);
  return found;
}

void ReplacedLog::leave_note_in(const fs::path& restored) const {
  const Ledger backup = stored_ledger(restored);
  LostLog lost;
  if (newest_ && newest_->founded_unix == backup.founded_unix() && newest_->end >= end_of_log(restored))
    lost = newest_->lost;
  lost.is_whole &= has_every_replica_;
  write_lost_log(restored, backup.roll_call().history(), lost);
}

}  // namespace grove
