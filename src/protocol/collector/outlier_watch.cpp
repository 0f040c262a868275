#include "protocol/collector/outlier_watch.h"

#include <cmath>

namespace grove {
namespace {

constexpr std::size_t sensors_in_turn = 4096;
constexpr std::size_t least_peers = 3;
constexpr Micros recent_time = 3600 * second;
constexpr Micros recent_rounds = 4;

// Six standard deviations of a normal distribution, in its median absolute deviations.
constexpr double tolerated_deviations = 6 * 1.4826;
// Peers that agree exactly must not make a small difference far. The smaller share serves, since a range may
// be far too wide, and a scale such as kelvin starts far below its values.
constexpr double tolerated_share_of_range = 0.02;
constexpr double tolerated_share_of_value = 0.15;
constexpr double tolerated_steps = 3;

bool is_recent(const SampleBoard::Entry& entry, const Campus& campus, Micros now) {
  return entry.has_sample() &&
         now - entry.heard_at <= std::max(recent_time, recent_rounds * campus.round_period);
}

std::uint64_t difference(std::uint64_t one, std::uint64_t other) {
  return std::max(one, other) - std::min(one, other);
}

std::uint64_t median_of(std::vector<std::uint64_t>& values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double size_in_steps(const Metric& metric, std::uint64_t steps) {
  return std::abs(to_double(metric.min) / to_double(metric.resolution) + static_cast<double>(steps));
}

}  // namespace

std::optional<Peers> Peers::of(std::span<const SensorId> sensors, const SampleBoard& board,
                               const Campus& campus, Micros now) {
  std::vector<std::uint64_t> values;
  for (const SensorId sensor : sensors) {
    if (is_recent(board.of(sensor), campus, now)) values.push_back(board.of(sensor).steps);
  }
  if (values.size() < least_peers) return std::nullopt;
  const Metric& metric = campus.metric_of(sensors.front());
  const std::uint64_t median = median_of(values);
  for (std::uint64_t& value : values) value = difference(value, median);
  const double small = std::min(tolerated_share_of_range * static_cast<double>(metric.steps),
                                tolerated_share_of_value * size_in_steps(metric, median));
  return Peers{median, std::max({tolerated_deviations * static_cast<double>(median_of(values)), small,
                                 tolerated_steps})};
}

double Peers::distance(std::uint64_t steps) const {
  return static_cast<double>(difference(steps, median)) / tolerance;
}

std::vector<std::vector<SensorId>> sensors_by_series(const Campus& campus) {
  std::vector<std::vector<SensorId>> series(campus.series.size());
  for (SensorId id = 0; id < campus.sensors.size(); ++id) {
    if (!campus.sensors[id].retired()) series[campus.sensors[id].series].push_back(id);
  }
  return series;
}

void OutlierWatch::advance(const PreparedCampus& prepared, const SampleBoard& board, Micros now) {
  const std::shared_ptr<const Campus>& campus = prepared.campus;
  if (campus != campus_) {
    campus_ = campus;
    const SeriesId next_series = next_run_ < runs_.size() ? runs_[next_run_].series : 0;
    runs_ = prepared.runs;
    std::ranges::sort(runs_, {}, &SeriesRun::series);
    next_run_ = std::ranges::lower_bound(runs_, next_series, {}, &SeriesRun::series) - runs_.begin();
    std::erase_if(far_, [&](const auto& item) {
      return item.first >= campus->sensors.size() || campus->sensors[item.first].retired();
    });
  }
  if (next_run_ >= runs_.size()) next_run_ = 0;
  std::vector<SensorId> sensors;
  for (std::size_t judged = 0; judged < sensors_in_turn && next_run_ < runs_.size();
       judged += sensors.size()) {
    sensors.clear();
    for (const SeriesId series = runs_[next_run_].series;
         next_run_ < runs_.size() && runs_[next_run_].series == series; ++next_run_) {
      for (SensorId id = runs_[next_run_].first; id < runs_[next_run_].end; ++id) sensors.push_back(id);
    }
    judge(sensors, board, now);
  }
}

void OutlierWatch::judge(std::span<const SensorId> sensors, const SampleBoard& board, Micros now) {
  const std::optional<Peers> peers = Peers::of(sensors, board, *campus_, now);
  for (const SensorId sensor : sensors) {
    const SampleBoard::Entry entry = board.of(sensor);
    if (!peers || !is_recent(entry, *campus_, now) || peers->distance(entry.steps) <= 1) {
      far_.erase(sensor);
      continue;
    }
    const Round since = far_.contains(sensor) ? std::min(far_.at(sensor).since, entry.round) : entry.round;
    far_[sensor] = {{sensor, entry.round, entry.steps}, peers->median, since, peers->distance(entry.steps)};
  }
}

// By the readings' own time, so that one bad reading of a sensor that seldom reports is not enough.
std::vector<Outlier> OutlierWatch::outliers() const {
  std::vector<Outlier> lasting;
  for (const auto& [sensor, far] : far_) {
    if (far.latest.round - far.since > static_cast<Round>((least_time - 1) / campus_->round_period))
      lasting.push_back(far);
  }
  std::ranges::sort(lasting, {},
                    [](const Outlier& one) { return std::pair(-one.distance, one.latest.sensor); });
  return lasting;
}

}  // namespace grove
