#include <fmt/format.h>

#include "admin/upkeep/founding.h"
#include "cli/command.h"

namespace grove::cli {
namespace {

const Command found_command([](CLI::App& grove) {
  const auto dir = std::make_shared<std::string>();
  CLI::App* command = grove.add_subcommand("found", "Let the replicas of a new deployment begin its log");
  command->add_option("--dir", *dir, "The directory of `grove init`")->required();
  command->footer(
      "`grove install --dir` does this for you within a day of `grove init`, but not "
      "from\n"
      "a copy of its directory. Never run it for machines that replace lost ones: they need `grove "
      "restore`.\n\n"
      "Example:\n  grove found --dir site");
  command->callback([dir] { fmt::print("{}\n", admin::found_log(Deployment(*dir))); });
});

}  // namespace
}  // namespace grove::cli
