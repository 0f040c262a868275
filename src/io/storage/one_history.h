#pragma once

#include <filesystem>

#include "io/storage/state_files.h"

// A data directory holds one replica's history. Copying another over it leaves a mixture, which a repair of
// the log would take for a short history, or for none.
namespace grove::storage {

// Whether a replica has ever been started on this directory.
bool was_used(const std::filesystem::path& data_dir);
// Gives it a mark with a name of its own, which a copy of another directory cannot overwrite.
void mark_as_used(const std::filesystem::path& data_dir);

// Throws UserError if the files are those of two directories.
void require_one_history(const std::filesystem::path& data_dir, const StateFile& state_file);

}  // namespace grove::storage
