#pragma once

#include <filesystem>
#include <functional>

namespace grove {

// Runs one relay until SIGTERM or SIGINT, and reads its settings again on SIGHUP.
// It calls `once_listening` between listening and dialling. Throws UserError if it cannot start.
void run_relay(
    const std::filesystem::path& settings_file, const std::function<void()>& once_listening = [] {});

}  // namespace grove
