// Reads a study's options from the environment before main runs, so that the product's programs need no
// change and `grove bench` passes them on to every node.

#include <CLI/CLI.hpp>
#include <cstdlib>

#include "study/design.h"
#include "study/real/stragglers.h"

namespace grove::study {
namespace {

bool read_options() noexcept try {
  const char* options = std::getenv("GROVE_STUDY");
  if (options == nullptr) return false;
  CLI::App app;
  add_design_options(app);
  app.add_option("--spread-ms", stragglers.spread_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--stall-s", stragglers.stall_s);
  app.parse(options);
  return true;
} catch (const std::exception& error) {
  std::fprintf(stderr, "GROVE_STUDY: %s\n", error.what());
  std::_Exit(2);
}

[[maybe_unused]] const bool has_options = read_options();

}  // namespace
}  // namespace grove::study
