#pragma once

#include <filesystem>
#include <optional>
#include <span>

namespace grove::lab {

// For the command line `grove-lab-relays SETTINGS LOG [SETTINGS LOG]...`: makes a process for each pair.
// Each of them gets its settings file back, appends its output to its log, and has the command line
// `grove-relay SETTINGS`. The caller prints their pids, one a line, and gets nothing.
// Throws UserError, and leaves no process behind, if one cannot be made.
//
// Forked relays have their code at the same addresses, so a core's branch predictor serves them all.
std::optional<std::filesystem::path> fork_relays(std::span<char*> arguments);

}  // namespace grove::lab
