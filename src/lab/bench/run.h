#pragma once

#include <functional>
#include <optional>

#include "lab/bench/results_watcher.h"
#include "lab/bench/usage_meter.h"
#include "lab/load/load.h"

namespace grove::bench {

struct RunOptions {
  load::LoadOptions load;
  bool reads_results = true;
  bool shows_progress = true;
  Micros patience = 30 * second;  // With no source attaching, no verdict or no final round.
};

// One run of this host's load, from attaching its sources to reading the results back.
// Progress goes to standard error. Ctrl-C throws Interrupted, but only ends a load that has no set length.
class Run {
 public:
  // Keeps the reference. Forks, so call it before starting any thread.
  Run(const lab::Lab& lab, std::span<const SegmentId> segments, const RunOptions& options);

  // Calls `on_turn` every few milliseconds from the start until the sources stop offering.
  void offer(const std::function<void()>& on_turn = [] {});
  // Waits for the last verdicts and results. The load's record comes first.
  std::vector<check::Record> finish();

  load::Load& load() { return load_; }
  const UsageMeter& meter() const { return meter_; }

 private:
  void attach();
  void turn();
  // Returns false if `progress` stood still for the patience before `done` held.
  bool wait_until(const std::function<bool()>& done, const std::function<std::uint64_t()>& progress);
  void show_progress();

  const lab::Lab& lab_;
  const RunOptions options_;
  load::Load load_;
  UsageMeter meter_;
  std::optional<ResultsWatcher> watcher_;

  struct {
    Micros at = 0;
    std::uint64_t saved = 0;
    Round final_below = 0;
  } shown_;
};

}  // namespace grove::bench
