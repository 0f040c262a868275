#include "results/meter_figures.h"

#include "results/meter_summaries.h"
#include "results/series_index.h"

namespace grove {
namespace {

// These bound the memory.
constexpr std::size_t max_figures = 1 << 17;
constexpr std::size_t max_series_rows = 1 << 24;
constexpr std::size_t max_groups_at_once = 128;

constexpr std::string_view peak_is_dropped =
    "retention has dropped the rounds that give the peak of this grouping: ask for a demand of whole "
    "minutes, "
    "or of whole hours where only those are kept";
constexpr std::string_view total_is_dropped =
    "retention has dropped the rounds that give the total of this grouping or demand: group by the campus's "
    "group_by, or ask for a demand of whole minutes or hours";
constexpr std::string_view rises_are_unknown = "some of its readings have no known rise";

std::uint64_t readings_in(std::span<const store::Sums> sums) {
  std::uint64_t count = 0;
  for (const store::Sums& one : sums) count += one.count;
  return count;
}

}  // namespace

std::optional<double> MeterFigures::coverage(std::uint64_t count, std::uint64_t expected) const {
  if (kind != MetricKind::additive) return heard_share;
  return count >= expected ? 1 : static_cast<double>(count) / static_cast<double>(expected);
}

std::unique_ptr<MeterTable> MeterTable::of(const Selection& selection, const Demand& demand) {
  const Campus& campus = *selection.timeline().campus;
  if (!campus.has_meters()) return nullptr;
  const MeterLayout& layout = selection.timeline().index->meters(campus);
  auto table = std::make_unique<MeterTable>();
  table->demand_ = demand;
  for (const Selection::Group& group : selection.groups()) {
    for (const MetricId metric : group.definitions) {
      table->has_additive_ |=
          campus.metrics[metric].kind == MetricKind::additive || layout.is_additive_now(metric);
      table->has_counter_ |= campus.metrics[metric].kind == MetricKind::counter;
    }
  }
  return table->has_additive_ || table->has_counter_ ? std::move(table) : nullptr;
}

bool MeterTable::has(const View& view, std::span<const std::uint32_t> places, const Item& item) const {
  const std::size_t row = item.row - first_row_;
  // A stream also makes up empty rows, to withdraw provisional ones.
  return item.row >= first_row_ && row < windows_.size() && windows_[row] == item.rounds &&
         applied_ == view.applied && readings_[row] == readings_in(item.table->sums(item.row)) &&
         std::ranges::equal(places, places_);
}

std::span<const MeterFigures> MeterTable::figures(const View& view, Selection& selection,
                                                  std::span<const std::uint32_t> places, const Item& item) {
  if (!has(view, places, item)) {
    places_.assign(places.begin(), places.end());
    applied_ = 0;
    read(view, selection, item);
    applied_ = view.applied;
  }
  return std::span(figures_).subspan((item.row - first_row_) * places.size(), places.size());
}

// A row goes by the definitions that its readings have.
MetricKind MeterTable::kind_of(Selection& selection, const Slot& slot, std::span<const store::Sums> sums,
                               Round last) const {
  const Campus& campus = *selection.timeline().campus;
  const std::span<const MetricId> definitions = slot.group->definitions;
  if (definitions.size() == 1) return campus.metrics[definitions.front()].kind;
  if (readings_in(sums) == 0) return campus.metrics[selection.definition_in(*slot.group, last)].kind;
  MetricKind kind = MetricKind::plain;
  for (std::size_t i = 0; i < definitions.size(); ++i) {
    if (sums[i].count != 0) kind = std::max(kind, campus.metrics[definitions[i]].kind);
  }
  return kind;
}

void MeterTable::read(const View& view, Selection& selection, const Item& item) {
  const Campus& campus = *selection.timeline().campus;
  const MeterLayout& layout = selection.timeline().index->meters(campus);
  const std::size_t count =
      std::min({item.table->rows.size() - item.row, 1 + max_figures / (1 + places_.size()),
                1 + max_series_rows / (1 + selection.series().size())});
  first_row_ = item.row;
  const auto windows = std::span(item.table->rows).subspan(first_row_, count);
  windows_.assign(windows.begin(), windows.end());
  readings_.clear();
  for (std::size_t row = 0; row < count; ++row)
    readings_.push_back(readings_in(item.table->sums(first_row_ + row)));
  figures_.assign(count * places_.size(), {});

  std::vector<Slot> additive;
  std::vector<Slot> counters;
  for (Slot slot; slot.index < places_.size(); ++slot.index, slot.column += slot.group->definitions.size()) {
    slot.group = &selection.groups()[places_[slot.index]];
    bool adds_up = layout.is_additive_now(slot.group->metric);
    bool counts_up = false;
    for (std::size_t row = 0; row < count; ++row) {
      const auto sums =
          item.table->sums(first_row_ + row).subspan(slot.column, slot.group->definitions.size());
      const MetricKind kind = at(row, slot).kind = kind_of(selection, slot, sums, windows_[row].end - 1);
      adds_up |= kind == MetricKind::additive;
      counts_up |= kind == MetricKind::counter;
    }
    if (adds_up) additive.push_back(slot);
    if (counts_up) counters.push_back(slot);
  }
  for (std::span<const Slot> rest = additive, some; !rest.empty(); rest = rest.subspan(some.size()))
    add_loads(view, selection, item, some = rest.first(std::min(rest.size(), max_groups_at_once)));
  if (!counters.empty()) add_increases(view, selection, item, counters);
}

void MeterTable::add_loads(const View& view, const Selection& selection, const Item& item,
                           std::span<const Slot> slots) {
  const Campus& campus = *selection.timeline().campus;
  const MeterLayout& layout = selection.timeline().index->meters(campus);
  std::vector<const Selection::Group*> groups;
  for (const Slot& slot : slots) groups.push_back(slot.group);
  const bool has_windows = std::ranges::any_of(windows_, [](RoundRange rounds) { return rounds.size() > 1; });
  const std::vector<Load> loads =
      has_windows ? read_loads(MeterRows(view, selection, groups, windows_), demand_) : std::vector<Load>();
  for (std::size_t place = 0; place < slots.size(); ++place) {
    const Slot& slot = slots[place];
    const LoadScale scale(campus, slot.group->series);
    for (std::size_t row = 0; row < windows_.size(); ++row) {
      Load own{.rounds = 1};
      for (const store::Sums* sums = &item.table->sums(first_row_ + row)[slot.column];
           const MetricId metric : slot.group->definitions) {
        own.units += scale.units(metric, sums->count, sums->sum);
        own.readings += sums++->count;
      }
      own.peak = scale.value(own.units);
      const Load& load = has_windows && own.readings != 0 ? loads[row * slots.size() + place] : own;
      const bool lacks_total = load.lacks_rounds || load.readings != own.readings;
      MeterFigures& figures = at(row, slot);
      // Rows from before the metric became additive have the figures where those are known, and stay
      // readable.
      if (figures.kind == MetricKind::plain && layout.is_additive_now(slot.group->metric) && !lacks_total &&
          !load.lacks_peak)
        figures.kind = MetricKind::additive;
      if (figures.kind != MetricKind::additive || own.readings == 0) continue;
      if (lacks_total || load.lacks_peak) {
        figures.refusal = lacks_total ? total_is_dropped : peak_is_dropped;
        continue;
      }
      figures.total = scale.mean(own.units, load.rounds);
      figures.peak = load.peak;
      figures.integral = scale.value(own.units * selection.timeline().period / store::hour);
    }
  }
}

void MeterTable::add_increases(const View& view, Selection& selection, const Item& item,
                               std::span<const Slot> slots) {
  const Campus& campus = *selection.timeline().campus;
  std::vector<const Selection::Group*> groups;
  for (const Slot& slot : slots) groups.push_back(slot.group);
  const std::vector<Increase> increases = increases_.read(MeterRows(view, selection, groups, windows_));
  const auto decimals_of = [&](MetricId metric) {
    return std::max(campus.metrics[metric].min.scale, campus.metrics[metric].resolution.scale);
  };
  for (std::size_t cell = 0; cell < increases.size(); ++cell) {
    const std::size_t row = cell / slots.size();
    const Slot& slot = slots[cell % slots.size()];
    MeterFigures& figures = at(row, slot);
    if (figures.kind != MetricKind::counter) continue;
    std::uint64_t readings = 0;
    std::uint32_t decimals = 0;
    bool is_all_counted = true;
    for (const store::Sums* sums = &item.table->sums(first_row_ + row)[slot.column];
         const MetricId metric : slot.group->definitions) {
      if (sums->count != 0) {
        decimals = std::max(decimals, decimals_of(metric));
        is_all_counted &= campus.metrics[metric].kind == MetricKind::counter;
      }
      readings += sums++->count;
    }
    const Increase& increase = increases[cell];
    if (readings == 0) {
      figures.increase = Decimal{0, decimals_of(selection.definition_in(*slot.group, windows_[row].end - 1))};
      figures.heard_share = 0;
    } else if (is_all_counted && increase.readings != readings) {
      figures.refusal = rises_are_unknown;
    } else if (is_all_counted) {
      figures.increase = shortened(increase.amount, decimals);
      figures.heard_share =
          static_cast<double>(increase.heard_meters) / (increase.heard_meters + increase.silent_meters);
    }
  }
}

}  // namespace grove
