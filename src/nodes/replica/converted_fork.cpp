#include "nodes/replica/converted_fork.h"

#include <spdlog/spdlog.h>

#include "io/deploy/files.h"
#include "io/process/upgrade.h"
#include "io/storage/backup.h"
#include "io/storage/disk_log.h"

namespace grove {

bool set_aside_converted_fork(const std::filesystem::path& data_dir) {
  const storage::File lock = DiskLog::lock_directory(data_dir);
  const std::filesystem::path mark = data_dir / converted_mark_name;
  if (!exists(mark) || read_first_line(mark) != std::to_string(end_of_log(data_dir).index)) return false;
  const std::filesystem::path aside = data_dir / "never-committed";
  create_directories(aside);
  // Without its checkpoint a log counts as empty, so the blocks must be gone by then.
  for (const std::string_view name :
       std::initializer_list<std::string_view>{"blocks", "checkpoints", "log", storage::SyncedFile::name,
                                               storage::StateFile::name, converted_mark_name}) {
    remove_all(aside / name);
    rename(data_dir / name, aside / name);
    storage::sync_folder(data_dir);
  }
  spdlog::info(
      "the converted log ends in entries that were never committed, so this replica copies the leader. {} "
      "can then be deleted",
      aside.string());
  return true;
}

}  // namespace grove
