#pragma once

#include <filesystem>

#include "model/settings/wide_path.h"

// The file `wide-links.json` beside a relay's settings, which only `grove bench --wide-links` writes.
namespace grove {

// Empty if there is no such file. Throws UserError.
WidePaths read_wide_paths(const std::filesystem::path& settings_file);
void write_wide_paths(const std::filesystem::path& settings_file, const WidePaths& paths);

}  // namespace grove
