#include "results/disk_estimate.h"

#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "io/storage/format.h"
#include "protocol/ledger/log_entry.h"
#include "protocol/tuning.h"
#include "results/summaries.h"

namespace grove {
namespace {

constexpr double entry_header_bytes = storage::record_header_bytes + 14;
constexpr double partial_header_bytes = 8;
constexpr double seal_bytes = entry_header_bytes + 24;
// A chapter describes each series of a partial once, and has no forecast of its first record.
constexpr double series_bytes_per_chapter = 3.5;
constexpr double partial_bytes_per_chapter = 12;
// It remembers so many partials. With more in a round, it describes each every time.
constexpr double remembered_partials = 64;
// Its length is limited by what a reader holds.
constexpr double decoded_record_bytes = 20;
constexpr double decoded_extremes_bytes = 24;
// Longer rounds have no waves, so each late reading can take an entry.
constexpr Micros longest_round_with_waves = second;
constexpr double supplement_bytes = seal_bytes + 24;
// At most, for each sensor in each round.
constexpr double skip_bytes = 0.25;
// A record's count, and its series' place in the list of a wave.
constexpr double wave_record_bytes = 1;
constexpr double summary_row_bytes = 40;
constexpr auto day = static_cast<double>(summary_lengths.back());
// The parts of a round that arrive together share an entry.
constexpr double max_entries_per_round = 4;

// A sum and a sum of squares of so many readings, each in the bits of its whole range.
double sums_bytes(double count, std::uint64_t steps) {
  const auto range = static_cast<double>(steps);
  return (std::log2(count * range + 1) + (count > 1 ? std::log2(count * range * range + 1) : 0)) / 8;
}

std::uint64_t steps_of(const Campus& campus, SeriesId series) {
  return campus.metrics[campus.series[series].metric].steps;
}

// Two readings and two sensors. A lone reading is its own extremes, and only its sensor is named.
double extremes_bytes(const Campus& campus, SeriesId series, double count) {
  if (!campus.metrics[campus.series[series].metric].has_extremes) return 0;
  if (count <= 1) return 1;
  const auto range = static_cast<double>(steps_of(campus, series));
  return 2 * (std::log2(range + 1) + std::log2(static_cast<double>(campus.sensors.size()))) / 8;
}

double record_bytes(const Campus& campus, SeriesId series, double count) {
  return sums_bytes(count, steps_of(campus, series)) + extremes_bytes(campus, series, count);
}

// Count, sum, sum of squares and extremes, each in whole bytes.
using Widths = std::array<double, 4>;

Widths widths_of(const Campus& campus, SeriesId series, double count) {
  const auto range = static_cast<double>(steps_of(campus, series));
  const auto width = [](double most) { return std::ceil(std::log2(most + 1) / 8); };
  return {width(count), width(count * range), width(count * range * range),
          std::ceil(extremes_bytes(campus, series, std::max(count, 2.0)))};
}

// The log holds a partial from each of the collector's children, with a record for each series behind it.
struct Partials {
  Partials(const Campus& campus, const Plan& plan, const Tree& tree) {
    for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
      NodeId child = plan.home[segment];
      while (child != no_node && tree.parent[child] != collector_node) child = tree.parent[child];
      if (child == no_node) continue;
      children.insert(child);
      ++segments;
      for (const SensorId sensor : campus.segments[segment].sensors)
        ++counts[{child, campus.sensors[sensor].series}];
    }
  }

  std::set<NodeId> children;
  double segments = 0;
  std::map<std::pair<NodeId, SeriesId>, double> counts;
};

// A round's readings come in so many waves, and each wave has records of its own.
double log_bytes_per_round(const Campus& campus, const Partials& partials, double waves) {
  const auto children = static_cast<double>(partials.children.size());
  double coded =
      std::min(children, max_entries_per_round) * entry_header_bytes + children * partial_header_bytes;
  double decoded = 0;
  for (const auto& [part, count] : partials.counts) {
    // A lone reading needs no sum of squares, so pairs cost most.
    const double records = std::clamp(count / 2, 1.0, waves);
    coded += records * record_bytes(campus, part.second, count / records);
    if (waves > 1) coded += std::min(count, waves) * wave_record_bytes + count * skip_bytes;
    decoded += std::min(count + 1, waves) *
               (decoded_record_bytes +
                (extremes_bytes(campus, part.second, count) > 0 ? decoded_extremes_bytes : 0));
  }
  const double chapters =
      children > remembered_partials ? 1 : std::min(1.0, (coded + decoded) / EntryWriter::max_chapter_bytes);
  return coded + chapters * (children * partial_bytes_per_chapter +
                             series_bytes_per_chapter * static_cast<double>(partials.counts.size()));
}

// Each series takes the room of the widest.
double summary_bytes(const Campus& campus, double rounds) {
  Widths widest{};
  double extremes = 0;
  for (SeriesId series = 0; series < campus.series.size(); ++series) {
    Widths own = widths_of(campus, series, rounds * campus.series[series].sensor_count);
    extremes += std::exchange(own.back(), 0);
    std::ranges::transform(widest, own, widest.begin(), std::ranges::max);
  }
  return summary_row_bytes +
         static_cast<double>(campus.series.size()) * std::reduce(widest.begin(), widest.end()) + extremes;
}

double summaries_bytes_per_day(const Campus& campus, Micros shortest) {
  double bytes = 0;
  for (const Micros length : summary_lengths) {
    const auto gap = static_cast<double>(std::max(length, campus.round_period));
    if (length >= shortest)
      bytes += day / gap * summary_bytes(campus, gap / static_cast<double>(campus.round_period));
  }
  return bytes;
}

}  // namespace

DiskEstimate estimate_disk(const Campus& campus, const Plan& plan) {
  const auto period = static_cast<double>(campus.round_period);
  const double rounds = day / period;
  const double seals = std::min(rounds, day / lone_seal_gap);
  const double waves = 1 + std::ceil(DiskEstimate::lateness / period);
  const double summaries =
      summaries_bytes_per_day(campus, Summaries::min_rounds_per_summary * campus.round_period);
  // The index also has the sums of each round that came in waves.
  DiskEstimate estimate{summaries, summaries + rounds * summary_bytes(campus, 1)};
  for (const Tree& tree : plan.trees) {
    const Partials partials(campus, plan, tree);
    estimate.tidy += tree.share * rounds * log_bytes_per_round(campus, partials, 1);
    estimate.untidy += tree.share * (rounds * log_bytes_per_round(campus, partials, waves) +
                                     seals * partials.segments * seal_bytes);
  }
  if (campus.round_period > longest_round_with_waves) {
    const auto sensors = static_cast<double>(std::ranges::count(campus.sensors, false, &Sensor::retired));
    // Devices that all read just before the round ends are all late.
    estimate.untidy += rounds * sensors * supplement_bytes;
  }
  if (campus.retention != 0) estimate.archived = summaries_bytes_per_day(campus, 60 * second);
  return estimate;
}

}  // namespace grove
