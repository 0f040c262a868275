#pragma once

#include <filesystem>
#include <functional>

#include "protocol/consensus/log_storage.h"

// Each copy is checked entry by entry and synced before it gets its name, which must be free.
// Both throw UserError.
namespace grove {

// It changes nothing. After a power loss this may be far past what the file `synced` says.
LogPosition end_of_log(const std::filesystem::path& data_dir);

// Copies a log that may be in use, with at least all that was synced when the call began.
// `complete` adds what belongs with it, before the copy has its name. Returns its last entry.
LogPosition back_up_log(const std::filesystem::path& data_dir, const std::filesystem::path& backup,
                        const std::function<void(const std::filesystem::path& copy)>& complete = {});

// Makes a data directory from a backup, in a term of at least `term`.
void restore_log(const std::filesystem::path& backup, const std::filesystem::path& data_dir, Term term);

// Copies one file, unchecked. A backup may be write-protected, and a replica must write to its copy.
void copy_writable(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace grove
