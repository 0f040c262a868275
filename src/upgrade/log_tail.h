#pragma once

#include "io/storage/disk_log.h"
#include "upgrade/format_9/replay.h"

namespace grove::upgrade {

// Each fills `folder` with the blocks of the data directory and the cells of all later entries, and returns
// the state at the last entry. If the log cannot continue the blocks, peers must replace those.
format_9::Replay fold_format_8(const std::filesystem::path& data_dir, DiskLog& log, bool has_peers,
                               const std::filesystem::path& folder);
format_9::Replay fold_format_9(const std::filesystem::path& data_dir, DiskLog& log, bool has_peers,
                               const std::filesystem::path& folder);

}  // namespace grove::upgrade
