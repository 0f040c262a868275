#include "admin/upkeep/replaced_log.h"

#include "admin/upkeep/stored_ledger.h"
#include "io/storage/backup.h"
#include "nodes/replica/lost_log_file.h"
#include "protocol/ledger/edit_kinds.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

LogPosition end_of_logs_put_aside(const fs::path& data_dir) {
  LogPosition end;
  for (const fs::path& folder : fs::directory_iterator(data_dir)) {
    try {
      if (folder.filename().native().starts_with(aside_prefix)) end = std::max(end, end_of_log(folder));
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  return end;
}

}  // namespace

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
    if (const Ledger ledger = stored_ledger(copy); ledger.campus()) {
      const std::optional<LostLog> note = read_lost_log(data_dir, ledger.roll_call().history());
      found = {note ? std::max(end, end_of_logs_put_aside(data_dir)) : end, ledger.founded_unix(),
               note.value_or(ledger.as_lost()), ledger.campus()};
    }
  } catch (const std::runtime_error&) {
    found.reset();  // A restore is the remedy for a log that cannot be read.
  }
  remove_all(copy);
  return found;
}

void ReplacedLog::leave_note_in(const fs::path& restored, const Campus& installed) const {
  const Ledger backup = stored_ledger(restored);
  LostLog lost{.is_of_restore = true};
  if (newest_ && newest_->founded_unix == backup.founded_unix() && newest_->end >= end_of_log(restored))
    lost = newest_->lost;
  lost.is_whole &= has_every_replica_;
  // Only a bundle makes rounds wait for such an edit. Without that they wait for a person.
  if (lost.is_whole && has_changed_hands(*backup.campus(), *newest_->campus))
    lost.is_whole = has_changed_hands(*backup.campus(), installed);
  write_lost_log(restored, backup.roll_call().history(), lost);
}

}  // namespace grove
