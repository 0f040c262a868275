#pragma once

#include <filesystem>

namespace grove {

// Runs one relay until SIGTERM or SIGINT, and reads its settings again on SIGHUP.
// Throws UserError if it cannot start.
void run_relay(const std::filesystem::path& settings_file);

}  // namespace grove
