#include "sim/command.h"

#include <fmt/core.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace grove::sim {
namespace {

constexpr std::uint64_t max_reported_failures = 10;

int run_seeds(Scenario scenario, std::uint64_t first, std::uint64_t count) {
  std::atomic<std::uint64_t> next = first;
  std::atomic<std::uint64_t> passed = 0;
  std::atomic<std::uint64_t> failed = 0;
  std::atomic<std::uint64_t> saved = 0;
  const auto summarize = [&] {
    fmt::print("{} seeds held every promise over {} saved readings, and {} did not\n", passed.load(),
               saved.load(), failed.load());
  };
  std::vector<std::jthread> workers(std::min<std::uint64_t>(std::thread::hardware_concurrency(), count));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (std::uint64_t seed = next++; seed < first + count; seed = next++) {
        try {
          saved += scenario(seed, count == 1);
          ++passed;
        } catch (const std::exception& error) {
          fmt::print("seed {} failed: {}\n", seed, error.what());
          if (++failed < max_reported_failures) continue;
          // Under a planted bug, another thread's seed may take minutes to give up.
          summarize();
          std::fflush(stdout);
          std::_Exit(1);
        }
      }
    });
  }
  workers.clear();
  summarize();
  return failed == 0 ? 0 : 1;
}

}  // namespace

int run_command(Scenario scenario, int argc, char** argv) try {
  if (argc == 2 || argc == 3)
    return run_seeds(scenario, std::stoull(argv[1]), argc == 3 ? std::stoull(argv[2]) : 1);
  std::fputs("usage: grove-sim FIRST_SEED [COUNT]\nA single seed is replayed with its story.\n", stderr);
  return 2;
} catch (const std::exception& error) {
  std::fprintf(stderr, "grove-sim: %s\n", error.what());
  return 2;
}

}  // namespace grove::sim
