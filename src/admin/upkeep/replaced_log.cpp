#include "admin/upkeep/replaced_log.h"

#include <spdlog/spdlog.h>

#include "admin/upkeep/stored_ledger.h"
#include "io/process/upgrade.h"
#include "io/storage/backup.h"
#include "nodes/replica/lost_log_file.h"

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

void read_log(const fs::path& data_dir, ReplacedLogs& logs) {
  if (!exists(data_dir)) return;
  const fs::path copy = data_dir / "restored";
  try {
    remove_all(copy);
    const LogPosition end = copy_log({&data_dir, 1}, copy).last;
    // It is converted with the log, if that is of the last release.
    if (exists(data_dir / lost_log_name)) copy_writable(data_dir / lost_log_name, copy / lost_log_name);
    const Ledger ledger = stored_ledger(copy);
    logs.add(ledger, end, read_lost_log(copy, ledger.roll_call().history()), end_of_logs_put_aside(data_dir));
  } catch (const std::runtime_error& error) {
    // A restore is the remedy for a log that cannot be read.
    spdlog::debug("the log in {} cannot be read: {}", data_dir.string(), error.what());
  }
  remove_all(copy);
}

}  // namespace

ReplacedLog::ReplacedLog(std::span<const ReplicaSettings> replicas) : logs_(replicas.front().count) {
  for (const ReplicaSettings& replica : replicas) read_log(replica.data_dir, logs_);
}

void ReplacedLog::leave_note_in(const fs::path& restored, const Campus& installed) const {
  const Ledger backup = stored_ledger(restored);
  write_lost_log(restored, backup.roll_call().history(),
                 logs_.note_for(backup, end_of_log(restored), installed));
}

}  // namespace grove
