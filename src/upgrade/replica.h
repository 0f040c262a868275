#pragma once

#include <filesystem>

namespace grove::upgrade {

struct ReplicaOptions {
  bool has_peers = false;     // They have what this one lacks.
  bool accepts_gaps = false;  // A person gives up the results before any missing minute.
};

// Turns the log of a data directory or a backup into blocks and a checkpoint, unless it is of the present
// format. Throws UserError.
void convert_replica(const std::filesystem::path& data_dir, const ReplicaOptions& options);

}  // namespace grove::upgrade
