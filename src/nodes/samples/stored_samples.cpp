#include "nodes/samples/stored_samples.h"

#include "nodes/samples/batch_reader.h"
#include "nodes/samples/summed_lines.h"
#include "results/kept_rounds.h"

namespace grove {
namespace {

using promql::Budget;
using promql::Read;
using Line = SeriesCatalog::Line;
using Way = ReadPlan::Way;

// As long as Prometheus's. Here it is what an alert may be late by, on top of what the campus explains.
constexpr Micros spare_lookback = 300 * second;
constexpr std::size_t most_batched_series = 4096;
constexpr Round most_rows_at_once = 1 << 18;
constexpr double work_per_series = 256;

bool has_round_among(const Line& line, RoundRange rounds) {
  return line.left_out.size() < line.series.size() ||
         std::ranges::any_of(
             line.left_out, [&](const auto& own) { return !own.second.first_gap_in(rounds).empty(); });
}

bool is_summed(const Read& read, std::span<const SeriesCatalog::Pick> picks) {
  return read.summed_by != nullptr && !picks.empty() && adds_up(read.need, picks.front().figure());
}

// `kept` holds the result if that differs from `stretches`.
std::span<const RoundRange> cut_at(Round end, std::span<const RoundRange> stretches,
                                   std::vector<RoundRange>& kept) {
  if (stretches.empty() || stretches.back().end <= end) return stretches;
  kept.assign(stretches.begin(), std::ranges::lower_bound(stretches, end, {}, &RoundRange::first));
  if (!kept.empty()) kept.back().end = std::min(kept.back().end, end);
  return kept;
}

}  // namespace

promql::Millis StoredSamples::usual_lookback(const View& view) {
  constexpr Micros longest_wait = 366 * store::day;
  const Micros wait = std::min(longest_wait, std::max(view.longest_lateness, view.campus().grace));
  // A round ends one period after its time, and is the newest for one more.
  return (2 * view.timeline->period + wait + spare_lookback) / millisecond;
}

void StoredSamples::require_own(const Read& read, std::span<const Pick> picks, RoundRange rounds) const try {
  const VisibleSeries& visible = catalog_.visible();
  if (!visible.is_limited || rounds.empty()) return;
  std::vector<SeriesId> series = catalog_.only_mixed(*read.matchers);
  for (std::size_t i = 0; i < picks.size() && !visible.mixed.empty(); ++i)
    series.insert(series.end(), picks[i].line->series.begin(), picks[i].line->series.end());
  visible.require(rounds);
  visible.require_whole(view_, rounds, series);
} catch (const UserError& error) {
  throw promql::Unanswerable(error.what());
}

std::vector<StoredSamples::Pick> StoredSamples::select(const Read& read, Budget::Hold& hold) const {
  const RoundRange rounds = SampleRounds(view_).of_all_steps(read);
  if (rounds.empty()) return {};
  std::vector<Pick> picks = catalog_.select(*read.matchers, budget_, hold);
  require_own(read, picks, rounds);
  std::erase_if(picks, [&](const Pick& pick) { return !has_round_among(*pick.line, rounds); });
  return picks;
}

bool StoredSamples::is_final(const Read& read) const {
  return read.ends.last() * millisecond + millisecond <=
         view_.timeline->start_of(edge_until(view_, view_.final_below));
}

StoredSamples::Cost StoredSamples::cost_of(const Read& read) const {
  Budget::Hold hold(budget_);
  const std::vector<Pick> picks = select(read, hold);
  Cost cost{picks.size(), picks.size()};
  if (is_summed(read, picks))
    cost.given_series = std::min(picks.size(), catalog_.likely_groups(*read.summed_by));
  if (picks.empty()) return cost;
  ReadPlan plan(read, view_, catalog_.campus_labels(), budget_);
  for (const Pick& pick : picks) {
    const ReadPlan::Stretches& own = plan.stretches(plan.way_for(pick));
    cost.rows = std::max(cost.rows, own.rows);
    cost.cells += own.cells * static_cast<double>(pick.line->series.size());
    cost.work += work_per_series + own.uses + static_cast<double>(read.ends.count);
  }
  cost.work += cost.cells * FigureTable::work_per_cell;
  return cost;
}

std::size_t StoredSamples::steps_at_once(const Read& read) {
  const SampleRounds samples(view_);
  if (samples.sample_count(samples.of_all_steps(read)) <= most_rows_at_once ||
      cost_of(read).rows <= most_rows_at_once)
    return read.ends.count;
  // Each part reads one range again, which is thus at most half of it.
  const auto length = static_cast<promql::Millis>(most_rows_at_once) * view_.timeline->period / millisecond;
  return 1 + std::max(length, read.range) / read.ends.length;
}

void StoredSamples::read(const Read& read, promql::SampleSink sink) {
  Budget::Hold hold(budget_);
  std::vector<Pick> picks = select(read, hold);
  if (!is_summed(read, picks) || read.ends.count == 1) catalog_.sort(picks, budget_);
  std::optional<SummedLines> summed;
  if (is_summed(read, picks)) {
    summed.emplace(read, picks, SampleRounds(view_).of_all_steps(read).end, view_, catalog_, budget_);
    picks.assign(summed->picks().begin(), summed->picks().end());
  }
  promql::Labels labels;
  read_picks(read, picks, [&](std::size_t place, std::span<const promql::Sample> samples) {
    catalog_.labels_of(picks[place], labels);
    sink(labels, samples);
  });
}

void StoredSamples::read_picks(const Read& read, std::span<const Pick> picks,
                               absl::FunctionRef<void(std::size_t, std::span<const promql::Sample>)> visit) {
  if (picks.empty()) return;
  ReadPlan plan(read, view_, catalog_.campus_labels(), budget_);
  BatchReader reader(view_, table_, budget_);
  std::vector<BatchReader::Samples> samples(std::min(picks.size(), most_batched_series));
  std::vector<RoundRange> kept;
  for (std::size_t first = 0, count = 0; first < picks.size(); first += count) {
    // Sites complete their rounds at different times.
    std::map<std::pair<Way, Round>, std::vector<BatchReader::Job>> alike;
    std::size_t rows = 0;
    for (count = 0; first + count < picks.size() && count < samples.size(); ++count) {
      const Pick& pick = picks[first + count];
      const Way way = plan.way_for(pick);
      rows += plan.stretches(way).rows;
      if (count != 0 && rows > BatchReader::table_cells) break;
      samples[count].clear();
      alike[{way, std::min(plan.span().end, complete_end(view_, *pick.line))}].emplace_back(pick,
                                                                                            &samples[count]);
    }
    for (const auto& [kind, jobs] : alike)
      reader.read(kind.first, cut_at(kind.second, plan.stretches(kind.first).rounds, kept), jobs);
    for (std::size_t i = 0; i < count; ++i) {
      if (!samples[i].empty()) visit(first + i, samples[i]);
    }
  }
}

}  // namespace grove
