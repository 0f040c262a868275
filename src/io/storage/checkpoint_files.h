#pragma once

#include <atomic>

#include "io/storage/file.h"
#include "protocol/consensus/log_storage.h"

namespace grove::storage {

// One file for each checkpoint. Any thread may call.
class CheckpointFiles {
 public:
  explicit CheckpointFiles(const std::filesystem::path& data_dir);

  const NumberedFiles& files() const { return files_; }
  void save(const Checkpoint& checkpoint) const;
  // Null if it is missing or damaged.
  std::optional<Checkpoint> load(LogIndex index) const;
  // The newest, or the oldest, sound one from `first` to `last`.
  std::optional<Checkpoint> newest(LogIndex first, LogIndex last) const;
  std::optional<Checkpoint> oldest(LogIndex first) const;
  void keep_only(LogIndex first, LogIndex last) const;
  LogIndex newest_index() const;  // 0 if there is none.

 private:
  NumberedFiles files_;
  mutable std::atomic<LogIndex> last_unusable_ = 0;
};

}  // namespace grove::storage
