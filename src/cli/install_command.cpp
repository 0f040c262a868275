#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <chrono>

#include "admin/bundle/install.h"
#include "admin/bundle/rollout.h"
#include "admin/provision/provision.h"
#include "admin/upkeep/founding.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

constexpr std::chrono::seconds progress_period{2};
constexpr std::size_t max_named_failures = 10;

struct InstallArguments {
  std::string bundle;
  std::string dir;
  bool restart = false;
  std::size_t machines_at_once = 64;
};

admin::RolloutProgress roll_out_aloud(const Deployment& deployment, std::size_t machines_at_once) {
  auto told_at = std::chrono::steady_clock::now();
  const auto report = [&](const admin::Installation& one, const admin::RolloutProgress& all) {
    for (const auto line : absl::StrSplit(one.lines, '\n', absl::SkipWhitespace()))
      fmt::print("{}: {}\n", one.host, std::string(line));
    std::fflush(stdout);
    if (std::chrono::steady_clock::now() - told_at < progress_period) return;
    told_at = std::chrono::steady_clock::now();
    fmt::print(stderr, "{} of {} machines are installed, and {} failed\n", all.installed, all.due,
               all.failed_hosts.size());
  };
  return admin::roll_out(deployment.bundles_folder(), machines_at_once, report);
}

void install_everywhere(const Deployment& deployment, std::size_t machines_at_once) {
  const Descriptor lock = admin::lock_directory(deployment);
  const admin::RolloutProgress done = roll_out_aloud(deployment, machines_at_once);
  const std::span failed(done.failed_hosts);
  if (failed.empty()) {
    fmt::print("Every machine has its bundle.\n");
    std::fflush(stdout);
    admin::await_new_replicas(deployment);
  }
  if (const std::string line = admin::review_founding(deployment, admin::MayFound::if_first); !line.empty())
    fmt::print(stderr, "{}\n", line);
  if (failed.empty()) return;
  throw UserError(fmt::format(
      "it failed on {} of the machines, and {} were installed. Run this again for {}{}", failed.size(),
      done.installed, fmt::join(failed.first(std::min(failed.size(), max_named_failures)), ", "),
      failed.size() > max_named_failures ? " and the others" : ""));
}

void run_install(const InstallArguments& arguments) {
  if (!arguments.dir.empty())
    return install_everywhere(Deployment(arguments.dir), arguments.machines_at_once);
  if (arguments.bundle.empty()) throw UserError("give a bundle, or --dir for all of a deployment's");
  const std::vector<std::string> changes =
      admin::install_bundle(admin::read_bundle(arguments.bundle == "-" ? "/dev/stdin" : arguments.bundle),
                            arguments.restart ? admin::Restart::always : admin::Restart::if_needed);
  if (changes.empty()) fmt::print("Nothing changed.\n");
  for (const std::string& change : changes) fmt::print("{}\n", change);
}

const Command install_command([](CLI::App& grove) {
  const auto arguments = std::make_shared<InstallArguments>();
  CLI::App& command =
      *grove.add_subcommand("install", "Install bundles on their machines, and run their units");
  CLI::Option* bundle =
      command.add_option("bundle", arguments->bundle, "From `grove init`, or - for standard input");
  CLI::Option* restart =
      command.add_flag("--restart", arguments->restart, "Restart the units that run, as after an upgrade");
  command
      .add_option("--dir", arguments->dir,
                  "Or install each of this deployment's bundles that is due, over ssh")
      ->excludes(bundle, restart);
  command
      .add_option("--parallel", arguments->machines_at_once,
                  "With --dir: on how many machines at once; 64 unless given")
      ->check(CLI::Range(1, 256))
      ->excludes(bundle);
  command.footer(
      "Within a day of `grove init`, --dir also founds the log if every replica is empty.\n\n"
      "Examples:\n  grove install --dir site\n  ssh 10.0.1.5 sudo grove install - < "
      "site/bundles/10.0.1.5.bundle");
  command.callback([arguments] { run_install(*arguments); });
});

}  // namespace
}  // namespace grove::cli
