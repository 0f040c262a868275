#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace grove::admin {

inline constexpr const char* bundle_extension = ".bundle";

// The next rollout installs this bundle again.
void mark_as_due(const std::filesystem::path& bundle_file);
bool is_due(const std::filesystem::path& bundle_file);

// `grove install --dir`. Installs over ssh each bundle of the folder that it has not installed since it last
// fell due. Reports each machine's lines, and returns how many machines failed.
std::size_t roll_out(const std::filesystem::path& bundles_folder,
                     const std::function<void(const std::string& host, const std::string& lines)>& report);

}  // namespace grove::admin
