#pragma once

#include <filesystem>

#include "io/process/upgrade.h"

namespace grove::upgrade {

// Turns the log of a data directory or a backup into blocks and a checkpoint, unless it is of the present
// format. Throws UserError.
void convert_replica(const std::filesystem::path& data_dir, const ReplicaOptions& options);

}  // namespace grove::upgrade
