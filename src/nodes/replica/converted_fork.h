#pragma once

#include <filesystem>

namespace grove {

// A conversion folds a whole log into a checkpoint, though its last entries may never have been committed.
// If a leader lacks them, they were not. This then moves the stopped replica's data aside, so that it copies
// the leader's. False, with nothing changed, if the log has gained an entry since a conversion or had none.
bool set_aside_converted_fork(const std::filesystem::path& data_dir);

}  // namespace grove
