#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <span>

#include "io/deploy/settings.h"
#include "model/campus/campus.h"
#include "protocol/consensus/log_storage.h"
#include "protocol/ledger/lost_log.h"

namespace grove {

// Of the folders in a data directory that have what restores have replaced.
inline constexpr std::string_view aside_prefix = "before-restore-";

// The newest of the logs that a restore is about to put aside. It knows which gateways the backup lacks.
class ReplacedLog {
 public:
  // Call it before any of them is restored.
  explicit ReplacedLog(std::span<const ReplicaSettings> replicas);

  // `restored` has the backup's log, and `installed` is the campus of the replica's bundle.
  void leave_note_in(const std::filesystem::path& restored, const Campus& installed) const;

 private:
  struct Findings {
    LogPosition end;
    Micros founded_unix = 0;
    LostLog lost;
    std::shared_ptr<const Campus> campus;
  };

  static std::optional<Findings> read(const std::filesystem::path& data_dir);

  std::optional<Findings> newest_;
  bool has_every_replica_ = false;
};

}  // namespace grove
