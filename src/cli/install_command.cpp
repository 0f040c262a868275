#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/bundle/install.h"
#include "admin/bundle/rollout.h"
#include "admin/provision/provision.h"
#include "admin/upkeep/founding.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

struct InstallArguments {
  std::string bundle;
  std::string dir;
  bool restart = false;
};

void install_everywhere(const Deployment& deployment) {
  const Descriptor lock = admin::lock_directory(deployment);
  bool has_changed = false;
  const std::size_t failures =
      admin::roll_out(deployment.bundles_folder(), [&](const std::string& host, const std::string& lines) {
        has_changed = true;
        for (const auto line : absl::StrSplit(lines, '\n', absl::SkipWhitespace()))
          fmt::print("{}: {}\n", host, std::string(line));
      });
  if (!has_changed) fmt::print("Every machine has its bundle.\n");
  if (const std::string line = admin::found_log_if_first(deployment); !line.empty())
    fmt::print(stderr, "{}\n", line);
  if (failures != 0)
    throw UserError(fmt::format("it failed on {} of the machines: run this again for those", failures));
}

void run_install(const InstallArguments& arguments) {
  if (!arguments.dir.empty()) return install_everywhere(Deployment(arguments.dir));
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
  command.footer(
      "Examples:\n  grove install --dir site\n  ssh 10.0.1.5 sudo grove install - < "
      "site/bundles/10.0.1.5.bundle");
  command.callback([arguments] { run_install(*arguments); });
});

}  // namespace
}  // namespace grove::cli
