#pragma once

#include "io/storage/disk_log.h"

namespace grove::upgrade {

// Fills `folder` with the blocks of the data directory and the cells of all later entries. Returns the state
// at the last entry, as a checkpoint of today. If the log cannot continue the blocks, peers must replace
// those.
Bytes fold_format_8(const std::filesystem::path& data_dir, DiskLog& log, bool has_peers,
                    const std::filesystem::path& folder);

}  // namespace grove::upgrade
