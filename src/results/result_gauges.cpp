#include "results/result_gauges.h"

#include "io/net/event_loop.h"
#include "results/entry_cells.h"

namespace grove {
namespace {

constexpr Micros min_rate_span = 3 * second;
constexpr Micros rate_span_rounds = 4;
constexpr std::size_t max_counted_rounds = 1 << 20;

// The recent rate of rounds with readings, after these were passed.
double pass(RoundRange rounds, const View& view, RateMeter& meter) {
  const RoundSet occupied = view.snapshot->occupied(rounds, max_counted_rounds);
  std::uint64_t count = 0;
  for (const RoundRange part : occupied.ranges()) count += part.size();
  meter.add(EventLoop::now(), count, std::max(min_rate_span, rate_span_rounds * view.timeline->period));
  return meter.per_s();
}

}  // namespace

ResultGauges::ResultGauges(std::filesystem::path data_dir, const ViewBoard& views, Micros period)
    : data_dir_(std::move(data_dir)),
      views_(views),
      outlook_{measure_disk(data_dir_)},
      chore_("measure results", period, [this](const std::stop_token&) {
        gauge_disk();
        measure_progress();
      }) {}

void ResultGauges::start_at(const View& view) {
  RateMeter meter;
  meter.add(EventLoop::now(), 0, min_rate_span);
  const std::lock_guard lock(fronts_mutex_);
  fronts_ = {view.final_below, view.present_end, meter, meter};
}

void ResultGauges::measure_progress() {
  const std::lock_guard lock(fronts_mutex_);
  const bool is_current = views_.is_current();
  const View view = views_.view();
  if (!is_current || !view.timeline) return;
  final_per_s_ =
      pass({std::exchange(fronts_.final_below, view.final_below), view.final_below}, view, fronts_.finality);
  begun_per_s_ =
      pass({std::exchange(fronts_.present_end, view.present_end), view.present_end}, view, fronts_.present);
}

void ResultGauges::gauge_disk() {
  const View view = views_.view();
  if (!disk_.is_due(EventLoop::now())) return;
  // What a replica copies before it has a campus is no growth.
  const DiskOutlook found =
      !view.timeline ? DiskOutlook{measure_disk(data_dir_)}
                     : disk_.add(EventLoop::now(), measure_disk(data_dir_, view.snapshot->manifest()),
                                 retention_of(view.campus()));
  const std::lock_guard lock(outlook_mutex_);
  outlook_ = found;
}

DiskOutlook ResultGauges::disk_outlook() const {
  const std::lock_guard lock(outlook_mutex_);
  return outlook_;
}

}  // namespace grove
