#include <cstdio>
#include <exception>

#include "lab/forked_relays/fork_relays.h"
#include "lab/forked_relays/starting_line.h"
#include "nodes/relay_process/relay_process.h"

int main(int argc, char** argv) try {
  if (argc < 3 || argc % 2 == 0) {
    std::fputs("Forks relays for `grove up`.\nUsage: grove-lab-relays SETTINGS LOG [SETTINGS LOG]...\n",
               stderr);
    return 2;
  }
  grove::lab::StartingLine starting_line;
  if (const auto settings = grove::lab::fork_relays(std::span(argv, argc))) {
    grove::run_relay(*settings, [&] { starting_line.wait(); });
  } else {
    starting_line.wait();
  }
} catch (const std::exception& error) {
  std::fprintf(stderr, "grove-relay: %s\n", error.what());
  return 1;
}
