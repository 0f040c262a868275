#include <cstdio>
#include <exception>
#include <string_view>

#include "nodes/relay_process/fork_relays.h"
#include "nodes/relay_process/relay_process.h"

namespace {

constexpr const char* usage = R"(Runs one relay. SIGHUP makes it read its settings again.
Usage: grove-relay SETTINGS | --fork SETTINGS LOG [SETTINGS LOG]... | --help | --version

--fork starts a relay in the background for each pair, and prints their pids. Many relays on one host take
less processor time when they are started together.

Example:
  grove-relay /var/lib/grove/relays/f1/settings.json
)";

}  // namespace

int main(int argc, char** argv) {
  const std::string_view argument = argc == 2 ? argv[1] : "";
  if (argument == "--help" || argument == "-h") {
    std::fputs(usage, stdout);
    return 0;
  }
  if (argument == "--version") {
    std::puts("grove-relay " GROVE_VERSION);
    return 0;
  }
  const bool forks = argc > 2 && argc % 2 == 0 && std::string_view(argv[1]) == "--fork";
  if (!forks && (argument.empty() || argument.starts_with('-'))) {
    std::fputs(usage, stderr);
    return 2;
  }
  try {
    grove::StartingLine starting_line;
    const auto settings = forks ? grove::fork_relays(std::span(argv, argc)) : argument;
    if (settings) {
      grove::run_relay(*settings, starting_line);
    } else {
      starting_line.wait();
    }
  } catch (const std::exception& error) {
    std::fprintf(stderr, "grove-relay: %s\n", error.what());
    return 1;
  }
  return 0;
}
