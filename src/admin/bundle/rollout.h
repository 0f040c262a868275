#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace grove::admin {

inline constexpr const char* bundle_extension = ".bundle";

// The next rollout installs this bundle again.
void mark_as_due(const std::filesystem::path& bundle_file);
// Also if it has only been installed by hand.
bool is_due(const std::filesystem::path& bundle_file);

struct Installation {
  std::string host;
  std::string lines;  // What the machine said, or why it failed.
  bool has_failed = false;
};

struct RolloutProgress {
  std::size_t due = 0;
  std::size_t installed = 0;
  std::vector<std::string> failed_hosts;
};

// `grove install --dir`. Installs over ssh each bundle of the folder that it has not installed since it last
// fell due. It reports on one machine at a time, as each ends. One that is slow or away holds up no other.
RolloutProgress roll_out(const std::filesystem::path& bundles_folder, std::size_t machines_at_once,
                         const std::function<void(const Installation&, const RolloutProgress&)>& report);

}  // namespace grove::admin
