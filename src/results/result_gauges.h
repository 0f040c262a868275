#pragma once

#include <atomic>

#include "results/chore.h"
#include "results/disk_gauge.h"
#include "results/rate_meter.h"
#include "results/view_board.h"

namespace grove {

// Measures how fast a replica's rounds move on and its disk fills, on a thread of its own. For any thread.
class ResultGauges {
 public:
  // Keeps the reference.
  ResultGauges(std::filesystem::path data_dir, const ViewBoard& views, Micros period);

  // The rounds up to this view's are no progress.
  void start_at(const View& view);
  void measure_progress();

  double final_per_s() const { return final_per_s_; }
  double begun_per_s() const { return begun_per_s_; }
  DiskOutlook disk_outlook() const;

 private:
  struct Fronts {
    Round final_below = 0;
    Round present_end = 0;
    RateMeter finality;
    RateMeter present;
  };

  void gauge_disk();

  const std::filesystem::path data_dir_;
  const ViewBoard& views_;
  std::atomic<double> final_per_s_ = 0;
  std::atomic<double> begun_per_s_ = 0;
  std::mutex fronts_mutex_;
  Fronts fronts_;
  mutable std::mutex outlook_mutex_;
  DiskOutlook outlook_;
  DiskGauge disk_;
  Chore chore_;
};

}  // namespace grove
