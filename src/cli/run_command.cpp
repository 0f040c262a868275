#include "cli/run_command.h"

#include <cstdio>
#include <exception>

#include "cli/command.h"

namespace grove::cli {
namespace {

int run(int argc, char** argv) {
  CLI::App grove("Exact counts, means and variances from many sensors, merged on their way.", "grove");
  for (const auto add : Command::all()) add(grove);
  grove.set_version_flag("--version", "grove " GROVE_VERSION);
  for (CLI::App* command : grove.get_subcommands({})) {
    command->set_version_flag("--version", "grove " GROVE_VERSION);
  }
  grove.footer(
      "Each subcommand has its own --help.\n\nExample:\n"
      "  grove generate --relays 10 -o campus.json\n"
      "  grove up campus.json --dir run\n"
      "  grove load --dir run --plausible");
  grove.require_subcommand(1);
  try {
    grove.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return grove.exit(error);
  }
  return 0;
}

}  // namespace

int run_command(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "grove: %s\n", error.what());
    return 1;
  }
}

}  // namespace grove::cli
