#pragma once

#include <CLI/CLI.hpp>
#include <vector>

namespace grove::cli {

// One of these at namespace scope adds a file's subcommands to `grove`. A command reports failure by
// throwing UserError, or CLI::RuntimeError for a bare exit code.
class Command {
 public:
  using Adder = void (*)(CLI::App& grove);

  explicit Command(Adder adder) { all().push_back(adder); }

  static std::vector<Adder>& all() {
    static std::vector<Adder> adders;
    return adders;
  }
};

}  // namespace grove::cli
