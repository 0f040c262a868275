#include "results/meter_summaries.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <utility>

#include "results/cell_reader.h"
#include "results/counter_states.h"
#include "results/repeat_cells.h"
#include "results/series_index.h"
#include "results/sparse_reader.h"

namespace grove {
namespace {

// These bound the memory and the time of a flush. They are more than a tail holds, so flushes catch up.
constexpr std::size_t max_rounds_at_once = 5 << 18;
constexpr std::size_t max_cells_at_once = 1 << 28;
constexpr std::uint64_t sign_bit = std::uint64_t{1} << 63;

// The sum of squares is that of a single reading, which takes no room in a block.
store::Cell cell_of_rise(Int128 units) {
  const auto low = static_cast<std::uint64_t>(units);
  return {{.sum = static_cast<Uint128>(units), .sum_squares = Uint128{low * low}, .count = 1}};
}

// Makes the summaries of some rounds, one series after the other.
class Pass {
 public:
  Pass(const View& view, const MeterLayout& layout, RoundRange rounds)
      : view_(view), layout_(layout), rounds_(rounds), reader_(view, rounds) {
    for (const Metric& metric : view.campus().metrics) scales_.emplace_back(metric);
  }

  Bytes run(store::Summarizer::Add add) {
    std::vector<CounterState> states = stored_counter_states(view_, layout_);
    auto circuit = layout_.circuits().begin();
    view_.campus().series.for_each([&](SeriesId id, const Series& series) {
      for (; circuit != layout_.circuits().end() && circuit->series.front() == id; ++circuit)
        add(circuit->summary, loads_of(circuit->series));
      if (view_.campus().metrics[series.metric].kind != MetricKind::counter) return;
      const std::uint32_t counter = layout_.counter_of(id);
      if (layout_.counters()[counter].front() == id) work_out_rises(counter, states[counter]);
      for (const SeriesId summary : {MeterLayout::rises_of(id), MeterLayout::remainders_of(id)}) {
        if (const auto made = rises_.extract(summary)) add(summary, made.mapped());
      }
    });
    return encode_counter_states(states);
  }

 private:
  struct RoundSum {
    long double units = 0;
    std::uint64_t readings = 0;
  };

  void work_out_rises(std::uint32_t counter, CounterState& state) {
    reader_.read(layout_.counters()[counter], rounds_, cells_);
    for (auto cell = cells_.begin(); cell != cells_.end();) {
      const SeriesId series = cell->series;
      const MeterScale& scale = scales_[view_.campus().series[series].metric];
      store::Run& rises = rises_[MeterLayout::rises_of(series)];
      for (; cell != cells_.end() && cell->series == series; ++cell) {
        // Two sensors that have had one name. Queries find that the readings have no rise, and refuse.
        if (cell->count != 1) continue;
        Decimal rise = take_reading(state, layout_, series, scale.reading(cell->sum));
        if (rise.scale != scale.scale) {
          const Int128 finer = power_of_ten(rise.scale - scale.scale);
          const Int128 remainder = rise.units % finer * power_of_ten(remainder_scale - rise.scale);
          if (remainder != 0)
            rises_[MeterLayout::remainders_of(series)].add(cell->round, cell_of_rise(remainder));
          rise.units /= finer;
        }
        rises.add(cell->round, cell_of_rise(rise.units));
      }
    }
  }

  // In order of round.
  std::vector<std::pair<Round, RoundSum>> round_sums(std::span<const SeriesId> series,
                                                     const LoadScale& scale) {
    std::vector<std::pair<Round, RoundSum>> sums;
    absl::flat_hash_map<Round, std::size_t> places;
    for (const SeriesId id : series) {
      const MetricId metric = view_.campus().series[id].metric;
      reader_.read({&id, 1}, rounds_, cells_);
      // Most series have their readings in the same rounds.
      std::size_t place = 0;
      for (const SparseReader::Cell& cell : cells_) {
        if (place == sums.size() || sums[place].first != cell.round) {
          place = series.size() == 1 ? place : places.try_emplace(cell.round, sums.size()).first->second;
          if (place == sums.size()) sums.emplace_back(cell.round, RoundSum());
        }
        RoundSum& sum = sums[place++].second;
        sum.units += scale.units(metric, cell.count, cell.sum);
        sum.readings += cell.count;
      }
    }
    if (series.size() > 1) std::ranges::sort(sums, {}, &std::pair<Round, RoundSum>::first);
    return sums;
  }

  const store::Run& loads_of(std::span<const SeriesId> series) {
    if (std::ranges::equal(std::exchange(loaded_series_, series), series)) return loads_;
    const store::Levels& levels = view_.snapshot->levels();
    const LoadScale scale(view_.campus(), series);
    const std::vector<std::pair<Round, RoundSum>> sums = round_sums(series, scale);
    loads_.clear();
    for (auto next = sums.begin(); next != sums.end();) {
      const Round first = next->first;
      const Round end = levels.first_round(1, levels.slot_of(1, first) + 1);
      LoadSummary summary;
      long double peak = next->second.units;
      for (; next != sums.end() && next->first < end; ++next) {
        ++summary.rounds;
        summary.readings += next->second.readings;
        peak = std::max(peak, next->second.units);
      }
      summary.peak = scale.value(peak);
      loads_.add(first, summary.cell());
    }
    return loads_;
  }

  const View& view_;
  const MeterLayout& layout_;
  RoundRange rounds_;
  SparseReader reader_;
  std::vector<MeterScale> scales_;  // By metric.
  std::vector<SparseReader::Cell> cells_;
  std::map<SeriesId, store::Run> rises_;  // Those whose turn has not come.
  std::span<const SeriesId> loaded_series_;
  store::Run loads_;  // Of those series.
};

class MeterSummarizer : public store::Summarizer {
 public:
  explicit MeterSummarizer(View view) : view_(std::move(view)) {}

  store::SummaryProgress summarize(const store::Snapshot& snapshot, Add add) const override {
    View view = view_;
    view.snapshot = std::make_shared<store::Snapshot>(snapshot);
    const MeterLayout& layout = view.timeline->index->meters(view.campus());
    const Round first = summaries_end(view);
    const std::size_t most_rounds =
        std::min(max_rounds_at_once,
                 1 + max_cells_at_once / (1 + layout.circuits().size() + layout.counters().size()));
    const RoundRange rounds =
        first_busy_rounds(view, {first, std::max(first, view.final_below)}, most_rounds);
    return {rounds.end, Pass(view, layout, rounds).run(add)};
  }

 private:
  View view_;
};

}  // namespace

std::shared_ptr<const store::Summarizer> meter_summarizer(View view) {
  return std::make_shared<MeterSummarizer>(std::move(view));
}

MeterScale::MeterScale(const Metric& metric)
    : scale(std::max(metric.min.scale, metric.resolution.scale)),
      min(units_at(metric.min, scale).value()),
      step(units_at(metric.resolution, scale).value()) {}

LoadScale::LoadScale(const Campus& campus, std::span<const SeriesId> series) {
  std::vector<MetricId> metrics;
  std::uint32_t finest = 0;
  for (const SeriesId id : series) {
    const MetricId metric = campus.series[id].metric;
    if (std::ranges::find(metrics, metric) != metrics.end()) continue;
    metrics.push_back(metric);
    finest = std::max(finest, MeterScale(campus.metrics[metric]).scale);
  }
  units_in_one_ = static_cast<long double>(power_of_ten(finest));
  for (const MetricId metric : metrics) {
    const MeterScale own(campus.metrics[metric]);
    const auto finer = static_cast<long double>(power_of_ten(finest - own.scale));
    definitions_.push_back(
        {metric, static_cast<long double>(own.min) * finer, static_cast<long double>(own.step) * finer});
  }
}

// The peak is the cell's maximum, in bits that sort as the numbers do.
store::Cell LoadSummary::cell() const {
  const auto bits = std::bit_cast<std::uint64_t>(peak);
  return {
      {.sum = readings, .count = rounds},
      {.min = 0, .max = (bits & sign_bit) != 0 ? ~bits : bits | sign_bit, .min_sensor = 0, .max_sensor = 0}};
}

LoadSummary LoadSummary::of(const store::Cell& cell) {
  const std::uint64_t bits = cell.extremes.max;
  return {cell.sums.count, static_cast<std::uint64_t>(cell.sums.sum),
          std::bit_cast<double>((bits & sign_bit) != 0 ? bits ^ sign_bit : ~bits)};
}

std::vector<CounterState> stored_counter_states(const View& view, const MeterLayout& layout) {
  const auto& progress = view.snapshot->manifest().summaries;
  return decode_counter_states(progress ? ByteView(progress->state) : ByteView(), layout);
}

Round summaries_end(const View& view) {
  const store::Snapshot& snapshot = *view.snapshot;
  if (const auto& progress = snapshot.manifest().summaries) return progress->end;
  // No flush has met a meter yet, and the campus may have had a long life without any.
  RoundRange unread{snapshot.kept_from(), std::max(snapshot.kept_from(), view.final_below)};
  const Campus& campus = view.campus();
  campus.series.for_each([&](SeriesId id, const Series& series) {
    if (campus.metrics[series.metric].kind != MetricKind::plain && !unread.empty())
      unread.end = snapshot.first_occupied(unread, id).value_or(unread.end);
  });
  const RoundSet repeated = previewed(whole_view(view), unread);
  return repeated.empty() ? unread.end : repeated.ranges().front().first;
}

}  // namespace grove
