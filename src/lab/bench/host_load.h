#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "lab/bench/rate.h"
#include "lab/bench/run.h"
#include "lab/check/figures.h"

namespace grove::bench {

struct HostLoadOptions {
  std::filesystem::path dir;
  Rate rate;
  RunOptions run;  // Its load's rate and first round come from here.
  std::optional<Round> first_round;
  std::optional<std::pair<unsigned, unsigned>>
      share;  // An index and a count, in place of this host's segments.
  std::filesystem::path record_file;
  std::filesystem::path finals_file;
};

// Loads this host's segments of a running cluster. Returns figures if it saw the whole run.
std::optional<check::Figures> run_host_load(const HostLoadOptions& options);

// The figures of a run, from the files that its hosts wrote.
check::Figures check_files(const std::filesystem::path& campus_file,
                           std::span<const std::filesystem::path> files);

}  // namespace grove::bench
