#include "clients/client/segment_feed.h"

namespace grove {

static_assert(Feed::skip == no_reading);

SegmentFeed::SegmentFeed(EventLoop& loop, NetworkSettings network, SourceConfig config,
                         std::vector<std::size_t> places, const Report& report)
    : places_(std::move(places)),
      sensors_(config.sensors),
      report_(report),
      row_(places_.size()),
      awaited_(places_.size()),
      transport_(loop, std::move(network)),
      source_(std::move(config), transport_, [this](const VerdictRun& run) { this->report(run); }) {
  transport_.on_note([this](std::string_view line) { last_problem_ = line; });
  transport_.drive(source_);
}

bool SegmentFeed::submit(Round round, std::span<const std::uint64_t> feed_row) {
  for (std::size_t sensor = 0; sensor < row_.size(); ++sensor) {
    row_[sensor] = feed_row[places_[sensor]];
    if (row_[sensor] > sensors_[sensor].steps && row_[sensor] != no_reading) [[unlikely]] {
      row_[sensor] = no_reading;
      report_(round, places_[sensor], Verdict::out_of_range);
    }
  }
  if (const std::optional<Verdict> refusal = source_.submit(round, row_)) {
    for (std::size_t sensor = 0; sensor < row_.size(); ++sensor) {
      if (row_[sensor] != no_reading) report_(round, places_[sensor], *refusal);
    }
    return false;
  }
  awaited_.add(round, row_);
  transport_.wake();
  return true;
}

void SegmentFeed::skip_to(Round round) {
  source_.skip_to(round);
  transport_.wake();
}

void SegmentFeed::say_goodbye() {
  source_.say_goodbye();
  transport_.wake();
}

void SegmentFeed::report(const VerdictRun& run) {
  awaited_.answer(run.rounds, run.first_sensor, run.end_sensor,
                  [&](Round round, std::size_t sensor) { report_(round, places_[sensor], run.verdict); });
}

}  // namespace grove
