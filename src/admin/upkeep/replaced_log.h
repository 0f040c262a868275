#pragma once

#include <filesystem>
#include <span>

#include "io/deploy/settings.h"
#include "protocol/ledger/replaced_logs.h"

namespace grove {

// Of the folders in a data directory that have what restores have replaced.
inline constexpr std::string_view aside_prefix = "before-restore-";

// Reads the logs that a restore is about to put aside, and leaves what they knew for the restored one.
class ReplacedLog {
 public:
  // Call it before any of them is restored.
  explicit ReplacedLog(std::span<const ReplicaSettings> replicas);

  // `restored` has the backup's log, and `installed` is the campus of the replica's bundle.
  void leave_note_in(const std::filesystem::path& restored, const Campus& installed) const;

 private:
  ReplacedLogs logs_;
};

}  // namespace grove
