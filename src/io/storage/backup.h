#pragma once

#include <filesystem>
#include <functional>
#include <span>

#include "protocol/consensus/log_storage.h"

namespace grove {

inline constexpr std::string_view unfinished_extension = ".unfinished";

// It changes nothing. After a power loss this may be far past what the file `synced` says.
LogPosition end_of_log(const std::filesystem::path& data_dir);

struct CopiedLog {
  LogPosition base;
  LogPosition last;
};

// Copies a log that may be in use. With a `term`, the copy is for a restore, in at least that term. Each of
// its files and folders comes from the first of `from` that has it. The copy has every entry that the log had
// synced and not dropped during the last call of `meanwhile`, which returns the last entry that the blocks
// have. The copy is cut past damage that those have made needless. It is checked entry by entry and synced
// before it gets its name, which must be free. Throws UserError.
CopiedLog copy_log(
    std::span<const std::filesystem::path> from, const std::filesystem::path& to, Term term = 0,
    const std::function<LogIndex()>& meanwhile = [] { return 0; });

// Copies and syncs one file, unchecked. A backup may be write-protected, and a replica must write to its
// copy.
void copy_writable(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace grove
