#include <fmt/format.h>

#include "admin/bundle/install.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

struct InstallArguments {
  std::string bundle;
  bool restart = false;
};

void run_install(const InstallArguments& arguments) {
  const std::vector<std::string> changes =
      admin::install_bundle(admin::read_bundle(arguments.bundle == "-" ? "/dev/stdin" : arguments.bundle),
                            arguments.restart ? admin::Restart::always : admin::Restart::if_needed);
  if (changes.empty()) fmt::print("Nothing changed.\n");
  for (const std::string& change : changes) fmt::print("{}\n", change);
}

const Command install_command([](CLI::App& grove) {
  const auto arguments = std::make_shared<InstallArguments>();
  CLI::App& command = *grove.add_subcommand("install", "Install this machine's bundle, and run its units");
  command.add_option("bundle", arguments->bundle, "From `grove init`, or - for standard input")->required();
  command.add_flag("--restart", arguments->restart, "Restart the units that run, as after an upgrade");
  command.footer("Example:\n  ssh 10.0.1.5 sudo grove install - < site/bundles/10.0.1.5.bundle");
  command.callback([arguments] { run_install(*arguments); });
});

}  // namespace
}  // namespace grove::cli
