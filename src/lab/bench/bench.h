#pragma once

#include <filesystem>
#include <optional>

#include "lab/bench/rate.h"
#include "lab/bench/run.h"
#include "lab/check/figures.h"

namespace grove::bench {

enum class PortfolioLoad : std::uint8_t { none, calm, troubled };

struct BenchOptions {
  std::filesystem::path campus_file;
  PortfolioLoad portfolio = PortfolioLoad::none;
  Rate rate;
  bool keeps_campus_rate = false;  // A round for each "round_ms", in place of `rate`.
  RunOptions run;                  // Its load's rate comes from `rate`.
  unsigned replicas = 3;
  unsigned replica_cores = 0;  // If any, nothing else runs on them.
  bool has_wide_links = false;
  bool starts_relays_singly = false;
  std::string faults;  // A schedule file, or the seed of a random schedule, or empty.
  Micros mean_fault_gap = 4 * second;
  std::optional<double> buffer_s;
  std::filesystem::path keep_dir;  // If empty, the cluster lives in a temporary folder.
};

// Starts a cluster, loads it, checks every result, and stops it, also when it throws.
check::Figures run_bench(const BenchOptions& options);

}  // namespace grove::bench
