#include "admin/bundle/rollout.h"

#include <fmt/format.h>

#include <deque>
#include <future>
#include <set>

#include "admin/bundle/bundle.h"
#include "base/errors.h"
#include "io/deploy/files.h"
#include "io/process/tool.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t machines_at_once = 32;

fs::path receipt_of(fs::path bundle_file) { return bundle_file.replace_extension(".installed"); }

std::string install_over_ssh(const fs::path& file, const std::string& host) {
  // Debian has no sudo where root has a password.
  const std::string command = "$([ $(id -u) = 0 ] || echo sudo -n) grove install -";
  std::string lines = run_tools({{{"ssh", "-oBatchMode=yes", "-oConnectTimeout=15", "--", host, command},
                                  read_text_file(file)}})
                          .front();
  replace_file(receipt_of(file), "");
  return lines;
}

}  // namespace

void mark_as_due(const fs::path& bundle_file) { fs::remove(receipt_of(bundle_file)); }

bool is_due(const fs::path& bundle_file) { return !fs::exists(receipt_of(bundle_file)); }

std::size_t roll_out(const fs::path& bundles_folder,
                     const std::function<void(const std::string& host, const std::string& lines)>& report) {
  if (!fs::exists(bundles_folder))
    throw UserError(fmt::format(R"({} is missing: `grove init` writes it for a campus with "addresses")",
                                bundles_folder.string()));
  std::deque<std::pair<std::string, std::future<std::string>>> running;
  std::size_t failures = 0;
  const auto finish_oldest = [&] {
    auto& [host, lines] = running.front();
    try {
      report(host, lines.get());
    } catch (const UserError& error) {
      report(host, error.what());
      ++failures;
    }
    running.pop_front();
  };
  for (const fs::path& file : std::set<fs::path>(fs::directory_iterator(bundles_folder), {})) {
    if (file.extension() != bundle_extension || fs::exists(receipt_of(file))) continue;
    if (running.size() == machines_at_once) finish_oldest();
    const std::string host = read_bundle(file).host;
    running.emplace_back(host, std::async(std::launch::async, install_over_ssh, file, host));
  }
  while (!running.empty()) finish_oldest();
  return failures;
}

}  // namespace grove::admin
