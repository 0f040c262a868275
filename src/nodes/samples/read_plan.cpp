#include "nodes/samples/read_plan.h"

#include "results/cell_reader.h"
#include "store/snapshot.h"

namespace grove {
namespace {

using promql::Need;

// A step's range, its edges, and its stretches in each way.
constexpr std::size_t bytes_per_step = 8 * sizeof(RoundRange);
constexpr std::size_t work_per_step = 32;
// A round that is read by itself costs as much as so many in a row, since its chunk is decoded.
constexpr Round cells_per_lone_round = 64;
// Up to so many samples, an empty round costs too little to look for.
constexpr std::size_t most_unprobed_rows = 1 << 16;
constexpr std::size_t probes = 256;

}  // namespace

bool adds_up(Need need, Figure figure) {
  if (need == Need::sum) return figure == Figure::count || figure == Figure::sum || figure == Figure::band;
  return need == Need::presence || (need == Need::min && figure == Figure::min) ||
         (need == Need::max && figure == Figure::max);
}

ReadPlan::ReadPlan(const promql::Read& read, const View& view, const CampusLabels& labels,
                   promql::Budget& budget)
    : read_(read),
      view_(view),
      labels_(labels),
      samples_(view),
      span_(samples_.of_all_steps(read)),
      hold_(budget, read.ends.count * bytes_per_step) {
  for (std::size_t step = 0; step < read.ends.count && !span_.empty(); ++step) {
    budget.spend(work_per_step);
    if (const RoundRange rounds = samples_.of_step(read, step); !rounds.empty()) ranges_.push_back(rounds);
  }
}

ReadPlan::Way ReadPlan::way_for(const SeriesCatalog::Pick& pick) const {
  const auto& definitions = pick.line->definitions;
  // If the definitions differ in the figure, a stretch may lack it although one of its samples has it.
  for (std::size_t i = 1; i < definitions.size() && pick.figure() >= Figure::min; ++i) {
    const Metric& one = labels_.campus->metrics[definitions[0]];
    const Metric& other = labels_.campus->metrics[definitions[i]];
    if (pick.figure() == Figure::band ? one.bands != other.bands : one.has_extremes != other.has_extremes)
      return Way::each_sample;
  }
  if (read_.need == Need::latest) return Way::latest;
  if (adds_up(read_.need, pick.figure())) return Way::totals;
  if ((read_.need == Need::sum || read_.need == Need::mean) && pick.figure() == Figure::mean &&
      has_one_sensor(*pick.line))
    return read_.need == Need::sum ? Way::sums_of_one_sensor : Way::means_of_one_sensor;
  return Way::each_sample;
}

bool ReadPlan::has_one_sensor(const SeriesCatalog::Line& line) const {
  return (line.series.size() == 1 && labels_.has_one_sensor[line.series.front()]) ||
         std::ranges::all_of(line.definitions,
                             [&](MetricId id) { return labels_.campus->metrics[id].per_sensor; });
}

const ReadPlan::Stretches& ReadPlan::stretches(Way way) {
  std::optional<Stretches>& own = by_way_[static_cast<std::size_t>(way)];
  if (own) return *own;
  if (way == Way::each_sample) return own.emplace(all_samples());
  if (way == Way::latest) return own.emplace(since_step_before());
  return own.emplace(way == Way::totals ? between_edges() : between_edges_of_rounds());
}

double ReadPlan::cells_at(Round edge, Round edge_before) const {
  const store::Levels& levels = view_.snapshot->levels();
  const bool starts_slot = levels.count() > 1 && levels.first_round(1, levels.slot_of(1, edge)) == edge;
  if (edge <= view_.first_round || starts_slot) return 1;
  return static_cast<double>(std::min(edge - edge_before, cells_per_lone_round));
}

ReadPlan::Stretches ReadPlan::all_samples() const {
  RoundSet all;
  for (const RoundRange rounds : ranges_) all.add(rounds);
  Stretches found{{all.ranges().begin(), all.ranges().end()}};
  const auto count_rows = [&] {
    std::size_t rows = 0;
    for (const RoundRange rounds : found.rounds) rows += samples_.sample_count(rounds);
    return rows;
  };
  found.rows = count_rows();
  if (found.rows > most_unprobed_rows) {
    const RoundSet busy = intersection(all, busy_rounds());
    found.rounds.assign(busy.ranges().begin(), busy.ranges().end());
    found.rows = count_rows();
  }
  found.cells = static_cast<double>(found.rows);
  for (const RoundRange rounds : ranges_)
    found.uses += static_cast<double>(std::min<Round>(samples_.sample_count(rounds), found.rows));
  return found;
}

// A campus may have been idle for years of rounds. Each pass leaves out the empty windows of those that are
// left.
RoundSet ReadPlan::busy_rounds() const {
  RoundSet busy(span_);
  const ChosenColumns columns(store::Columns::sum_of(occupying_series(view_)));
  store::Table counts;
  for (Round before = no_round; !busy.empty() && busy.size() < before / 2;) {
    before = busy.size();
    std::vector<RoundRange> windows;
    for (const RoundRange rounds : busy.ranges())
      samples_.divide(rounds, 2 + rounds.size() / (before / probes + 1), windows);
    read_windows(view_, columns, windows, counts);
    busy.clear();
    for (std::size_t row = 0; row < windows.size(); ++row) {
      if (counts.sums(row).front().count != 0) busy.add(windows[row]);
    }
  }
  return busy;
}

// No range starts or ends within one of these stretches.
ReadPlan::Stretches ReadPlan::between_edges() const {
  Stretches found;
  Round edge = 0;
  // The ranges from `open` to before `next` have begun, and not ended.
  for (std::size_t open = 0, next = 0; open < ranges_.size();) {
    const Round later = std::min(ranges_[open].end, next < ranges_.size() ? ranges_[next].first : no_round);
    if (open < next && later > edge) {
      found.rounds.push_back({edge, later});
      found.uses += static_cast<double>(next - open);
    }
    found.cells += cells_at(later, edge);
    edge = later;
    ++(later == ranges_[open].end ? open : next);
  }
  found.rows = found.rounds.size();
  return found;
}

ReadPlan::Stretches ReadPlan::between_edges_of_rounds() const {
  Stretches found = between_edges();
  const auto coarse_samples = [&](RoundRange rounds) {
    return samples_.sample_count({rounds.first, samples_.single_rounds(rounds).first});
  };
  for (const RoundRange rounds : found.rounds) {
    found.rows += coarse_samples(rounds);
    found.cells += static_cast<double>(coarse_samples(rounds));
  }
  for (const RoundRange rounds : ranges_) found.uses += static_cast<double>(coarse_samples(rounds));
  return found;
}

// If a step's own stretch has no sample, that of an earlier step serves it or is too old.
ReadPlan::Stretches ReadPlan::since_step_before() const {
  Stretches found;
  for (Round before = 0; const RoundRange rounds : ranges_) {
    if (rounds.end == before) continue;
    found.rounds.push_back({std::max(rounds.first, before), rounds.end});
    const bool is_one_round = rounds.end > view_.first_round;
    found.cells +=
        static_cast<double>(is_one_round ? std::min(rounds.end - before, cells_per_lone_round) : 1);
    before = rounds.end;
  }
  found.rows = found.rounds.size();
  return found;
}

}  // namespace grove
