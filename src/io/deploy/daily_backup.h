#pragma once

#include "io/deploy/settings.h"

namespace grove {

// How a replica's daily backup last went. `grove backup` notes that in the replica's folder, so the replica
// never touches the backup's disk, which may hang.
class DailyBackup {
 public:
  explicit DailyBackup(const ReplicaSettings& replica);

  bool goes_to(const std::filesystem::path& backup) const;
  // Empty for a success.
  void note_outcome(std::string_view failure) const;
  // For a campus that has a backup_folder. It continues "The daily backup of replica 1 ", or is empty.
  std::string trouble() const;
  // If none has been tried since the replica's log was converted, it writes a file that systemd watches.
  void request_after_conversion() const;

 private:
  unsigned number_;
  std::filesystem::path setting_;  // The installed bundle's backup_folder.
  std::filesystem::path outcome_;
  std::filesystem::path data_dir_;
};

}  // namespace grove
