#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "io/storage/file.h"
#include "protocol/consensus/log_storage.h"

// A backup is a data directory's log and blocks. Its log must begin within its blocks, so an update changes
// both in one step: the new log waits in the folder `log-for-N`, and is in force once the manifest ends at
// entry N. Everything here throws UserError.
namespace grove {

// A backup that is being made or updated. It keeps other writers out.
class BackupFolder {
 public:
  // Refuses a path that has something other than a backup.
  explicit BackupFolder(const std::filesystem::path& path);
  BackupFolder(const BackupFolder&) = delete;
  // Removes a first backup that failed, or a log that was refused.
  ~BackupFolder();

  bool is_new() const { return path_ != name_; }

  struct Update {
    LogIndex last = 0;
    std::uint64_t new_block_bytes = 0;
    std::string damaged_block;  // One of which there was no sound copy, if any.
  };
  // The replica may be running. The spare data directories stand in for its damaged blocks.
  Update update_from(const std::filesystem::path& data_dir, std::span<const std::filesystem::path> spares);

 private:
  void finish_update();

  std::filesystem::path name_;
  std::filesystem::path path_;  // Another, until the first backup is whole.
  storage::File lock_;
};

// It changes nothing, like the next.
LogPosition end_of_backup(const std::filesystem::path& backup);

// Makes a data directory of this release's format, in a term of at least `term`. Returns the damaged blocks'
// names.
std::vector<std::string> unpack_backup(const std::filesystem::path& backup,
                                       const std::filesystem::path& data_dir, Term term);

}  // namespace grove
