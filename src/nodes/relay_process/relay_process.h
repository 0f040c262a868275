#pragma once

#include <filesystem>

#include "nodes/relay_process/starting_line.h"

namespace grove {

// Runs one relay until SIGTERM or SIGINT, and reads its settings again on SIGHUP.
// It waits at the line between listening and dialling. Throws UserError if it cannot start.
void run_relay(const std::filesystem::path& settings_file, StartingLine& starting_line);

}  // namespace grove
