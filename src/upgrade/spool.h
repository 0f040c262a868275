#pragma once

#include <filesystem>

namespace grove::upgrade {

// Turns a gateway's spool into a journal with one copy, unless it is one. Throws UserError.
void convert_spool(const std::filesystem::path& folder, const std::filesystem::path& deployment_dir);

}  // namespace grove::upgrade
