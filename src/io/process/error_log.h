#pragma once

#include <string>

namespace grove {

// Sends spdlog's lines to standard error, whose reader then cannot hold up the process.
void log_to_standard_error(const std::string& name);
// Call it now and then, for a reader that has fallen behind.
void catch_up_log();

}  // namespace grove
