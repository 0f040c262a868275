#include "admin/bundle/rollout.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <future>
#include <set>

#include "base/errors.h"
#include "io/deploy/files.h"
#include "io/process/tool.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t machines_at_once = 32;
constexpr const char* founded_name = "founded";

fs::path receipt_of(fs::path bundle_file) { return bundle_file.replace_extension(".installed"); }

std::string install_over_ssh(const fs::path& file, const std::string& host, IsNew is_new) {
  // Debian has no sudo where root has a password.
  const std::string command = fmt::format("$([ $(id -u) = 0 ] || echo sudo -n) grove install {}-",
                                          is_new == IsNew::yes ? "--new " : "");
  std::string lines = run_tools({{{"ssh", "-oBatchMode=yes", "-oConnectTimeout=15", "--", host, command},
                                  read_text_file(file)}})
                          .front();
  replace_file(receipt_of(file), "");
  return lines;
}

bool has_replica(const fs::path& file) {
  return std::ranges::count(read_bundle(file).units, "collector", &Unit::program) != 0;
}

}  // namespace

void mark_as_due(const fs::path& bundle_file) { fs::remove(receipt_of(bundle_file)); }

std::size_t roll_out(const fs::path& bundles_folder, IsNew is_new,
                     const std::function<void(const std::string& host, const std::string& lines)>& report) {
  if (!fs::exists(bundles_folder))
    throw UserError(fmt::format(R"({} is missing: `grove init` writes it for a campus with "addresses")",
                                bundles_folder.string()));
  std::set<fs::path> files(fs::directory_iterator(bundles_folder), {});
  std::erase_if(files, [](const fs::path& file) { return file.extension() != bundle_extension; });
  std::set<fs::path> founders;
  if (is_new == IsNew::yes && !fs::exists(bundles_folder / founded_name))
    std::ranges::copy_if(files, std::inserter(founders, founders.end()), has_replica);
  std::ranges::for_each(founders, mark_as_due);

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
  for (const fs::path& file : files) {
    if (fs::exists(receipt_of(file))) continue;
    if (running.size() == machines_at_once) finish_oldest();
    const std::string host = read_bundle(file).host;
    running.emplace_back(
        host, std::async(std::launch::async, install_over_ssh, file, host, IsNew{founders.contains(file)}));
  }
  while (!running.empty()) finish_oldest();
  const auto is_installed = [](const fs::path& file) { return fs::exists(receipt_of(file)); };
  if (!founders.empty() && std::ranges::all_of(founders, is_installed))
    replace_file(bundles_folder / founded_name, "", Sync::yes);
  return failures;
}

}  // namespace grove::admin
