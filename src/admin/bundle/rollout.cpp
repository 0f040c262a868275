#include "admin/bundle/rollout.h"

#include <fmt/format.h>

#include <mutex>

#include "admin/bundle/bundle.h"
#include "base/errors.h"
#include "base/parallel.h"
#include "io/deploy/files.h"
#include "io/process/tool.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

fs::path receipt_of(fs::path bundle_file) { return bundle_file.replace_extension(".installed"); }

std::vector<fs::path> due_bundles(const fs::path& folder) {
  std::vector<fs::path> files;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.extension() == bundle_extension && !fs::exists(receipt_of(file))) files.push_back(file);
  }
  std::ranges::sort(files);
  return files;
}

Installation install_over_ssh(const fs::path& file) {
  Installation outcome{file.stem()};
  try {
    outcome.host = read_bundle(file).host;
    // Debian has no sudo where root has a password.
    const std::string command = "$([ $(id -u) = 0 ] || echo sudo -n) grove install -";
    // Without probes, ssh waits for hours on a machine that goes away in the middle.
    const ToolCall ssh{{"ssh", "-oBatchMode=yes", "-oConnectTimeout=15", "-oServerAliveInterval=15", "--",
                        outcome.host, command},
                       read_text_file(file)};
    outcome.lines = run_tools({ssh}).front();
    replace_file(receipt_of(file), "");
  } catch (const UserError& error) {
    outcome.lines = error.what();
    outcome.has_failed = true;
  }
  return outcome;
}

}  // namespace

void mark_as_due(const fs::path& bundle_file) { fs::remove(receipt_of(bundle_file)); }

bool is_due(const fs::path& bundle_file) { return !exists(receipt_of(bundle_file)); }

RolloutProgress roll_out(const fs::path& bundles_folder, std::size_t machines_at_once,
                         const std::function<void(const Installation&, const RolloutProgress&)>& report) {
  if (!fs::exists(bundles_folder))
    throw UserError(fmt::format(R"({} is missing: `grove init` writes it for a campus with "addresses")",
                                bundles_folder.string()));
  const std::vector<fs::path> files = due_bundles(bundles_folder);
  RolloutProgress progress{files.size()};
  std::mutex mutex;
  const auto install = [&](const fs::path& file) {
    const Installation outcome = install_over_ssh(file);
    const std::scoped_lock lock(mutex);
    if (outcome.has_failed) {
      progress.failed_hosts.push_back(outcome.host);
    } else {
      ++progress.installed;
    }
    report(outcome, progress);
  };
  for_each_in_parallel(files, install, machines_at_once);
  std::ranges::sort(progress.failed_hosts);
  return progress;
}

}  // namespace grove::admin
