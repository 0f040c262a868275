#pragma once

#include <filesystem>

namespace grove::upgrade {

// Turns the log of a data directory or a backup into blocks and a checkpoint, unless it is of the present
// format. With `has_peers` a damaged end is cut off, since others have it. Throws UserError.
void convert_replica(const std::filesystem::path& data_dir, bool has_peers);

}  // namespace grove::upgrade
