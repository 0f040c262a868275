#include <cstdio>
#include <exception>
#include <string_view>

#include "nodes/relay_process/relay_process.h"

namespace {

constexpr const char* usage = R"(Runs one relay. SIGHUP makes it read its settings again.
Usage: grove-relay SETTINGS | --help | --version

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
  if (argument.empty() || argument.starts_with('-')) {
    std::fputs(usage, stderr);
    return 2;
  }
  try {
    grove::run_relay(argument);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "grove-relay: %s\n", error.what());
    return 1;
  }
  return 0;
}
