#include "nodes/api/stored_series.h"

#include <fmt/format.h>

#include "model/moments/bands.h"
#include "results/kept_rounds.h"
#include "results/meter_figures.h"

namespace grove {
namespace {

using remote_read::Labels;
using remote_read::name_label;
using remote_read::Sample;
using remote_read::Steps;

constexpr std::size_t steps_at_once = 512;
constexpr std::size_t groups_at_once = 64;
constexpr std::size_t samples_for_labels = 32;

// Whether a function over a range gives the same for one point of several rounds as for a point of each.
bool ignores_steps(std::string_view function, std::string_view name) {
  static const std::set<std::pair<std::string_view, std::string_view>> exact{
      {"sum_over_time", "grove_readings"},      {"sum_over_time", "grove_expected_readings"},
      {"sum_over_time", "grove_band_readings"}, {"sum_over_time", "grove_window_seconds"},
      {"max_over_time", "grove_max"},           {"max_over_time", "grove_provisional"},
      {"min_over_time", "grove_min"},           {"min_over_time", "grove_complete"},
      {"sum_over_time", "grove_integral"},      {"sum_over_time", "grove_increase"},
      {"max_over_time", "grove_peak"}};
  return function == "present_over_time" || function == "absent_over_time" ||
         exact.contains({function, name});
}

}  // namespace

bool StoredSeries::may_answer(const remote_read::ReadQuery& query) {
  if (!query.admits("job", "")) return false;
  const auto admits = [&](const char* name) { return query.admits(name_label, name); };
  return admits(SeriesFigures::bands_name) || admits(SeriesFigures::units_name) ||
         std::ranges::any_of(SeriesFigures::kinds, admits, &SeriesFigures::Kind::name);
}

StoredSeries::StoredSeries(const remote_read::ReadQuery& query, Micros lookback, const View& view,
                           Selection& selection)
    : query_(query),
      view_(view),
      selection_(selection),
      steps_(remote_read::steps_of(query, lookback)),
      stored_{std::max(first_kept(view, store::hour), edge_from(view, selection.first_visible())),
              newest_end(view)},
      converters_(view.campus().metrics.begin(), view.campus().metrics.end()),
      wants_bands_(query.admits(name_label, SeriesFigures::bands_name)) {
  for (Steps& steps : steps_) {
    steps.narrow(view.timeline->start_of(std::min(stored_.first, stored_.end)),
                 view.timeline->start_of(stored_.end));
  }
  for (const SeriesFigures::Kind& kind : SeriesFigures::kinds) {
    if (query.admits(name_label, kind.name) && (!kind.needs_meters || view.campus().has_meters()))
      kinds_.push_back(kind);
  }
  if (std::ranges::any_of(kinds_, &SeriesFigures::Kind::needs_meters))
    meters_ = MeterTable::of(selection, {});
  find_units();
  for (const std::uint32_t place : selection.places()) {
    view.step();
    if (wants(selection.groups()[place])) places_.push_back(place);
  }
  is_by_round_ = needs_each_round();
  if (is_by_round_ && !places_.empty()) require_single_rounds();
}

bool StoredSeries::needs_each_round() const {
  const auto needs = [&](const char* name) {
    return query_.admits(name_label, name) && !ignores_steps(query_.function, name);
  };
  return query_.range != 0 && (needs(SeriesFigures::bands_name) || needs(SeriesFigures::units_name) ||
                               std::ranges::any_of(kinds_, needs, &SeriesFigures::Kind::name));
}

void StoredSeries::require_single_rounds() const {
  const Timeline& timeline = *view_.timeline;
  if (timeline.period < 2 * millisecond)
    throw UserError(fmt::format("Prometheus cannot tell rounds of under 2 ms apart. {}", other_ways));
  for (const Steps& steps : steps_) {
    if (steps.count == 0 ||
        std::max(stored_.first, timeline.first_round_at(steps.first_start)) >= first_kept(view_, 0))
      continue;
    throw UserError(
        fmt::format("this function needs each round, and retention has left only minutes or hours "
                    "of those before round {}. {}",
                    first_kept(view_, 0), other_ways));
  }
}

void StoredSeries::find_units() {
  const Campus& campus = view_.campus();
  std::vector<bool> is_chosen(campus.series.size());
  for (const SeriesId id : selection_.series()) is_chosen[id] = true;
  for (const bool is_in_service : {false, true}) {
    for (SeriesId id = 0; id < campus.series.size(); ++id) {
      const Metric& metric = campus.metrics[campus.series[id].metric];
      if (is_chosen[id] && (campus.series[id].sensor_count != 0) == is_in_service)
        newest_units_[metric.name] = metric.unit;
    }
  }
  if (!query_.admits(name_label, SeriesFigures::units_name)) return;
  std::map<MetricId, RoundSet> served;
  for (const Sensor& sensor : campus.sensors) {
    if (is_chosen[sensor.series])
      served[campus.series[sensor.series].metric].add(service_of(sensor, view_.timeline->version_starts));
  }
  for (const auto& [id, rounds] : served)
    rounds_of_units_[{{"metric", campus.metrics[id].name}, {"unit", campus.metrics[id].unit}}].add_all(
        rounds);
}

// Values in two units must not share a line. To Prometheus an empty label is none.
Labels StoredSeries::labels(const Selection::Group& group) const {
  const Metric& metric = view_.campus().metrics[group.metric];
  Labels labels = labels_of(view_.campus(), group);
  if (metric.unit != newest_units_.at(metric.name))
    labels.emplace_back("former_unit", metric.unit.empty() ? "(none)" : metric.unit);
  return labels;
}

bool StoredSeries::wants(const Selection::Group& group) const {
  const auto has_bands = [&](MetricId metric) { return !view_.campus().metrics[metric].bands.empty(); };
  return (!kinds_.empty() || (wants_bands_ && std::ranges::any_of(group.definitions, has_bands))) &&
         query_.admits_apart_from({name_label, "from", "below"}, labels(group));
}

std::size_t StoredSeries::sample_count() const {
  const Campus& campus = view_.campus();
  std::size_t lines = places_.size() * kinds_.size() + rounds_of_units_.size();
  for (const std::uint32_t place : places_) {
    for (const MetricId metric : selection_.groups()[place].definitions)
      lines += wants_bands_ ? band_count(campus.metrics[metric].band_edges) : 0;
  }
  Int128 points = 0;
  for (const Steps& steps : steps_) {
    const Round in_step = std::min<Round>((steps.length - 1) / view_.timeline->period + 1, stored_.size());
    points += Int128{steps.count} * (is_by_round_ ? in_step : 1);
  }
  return lines * (static_cast<std::size_t>(std::min<Int128>(points, UINT32_MAX)) + samples_for_labels);
}

std::vector<remote_read::TimeSeries> StoredSeries::read() {
  for (std::size_t first = 0; first < places_.size(); first += groups_at_once)
    read_groups(std::span(places_).subspan(first, std::min(groups_at_once, places_.size() - first)));
  add_units();
  return std::move(found_);
}

// Where retention has left only whole minutes or hours, a step has those that end in it.
RoundRange StoredSeries::rounds_of(const Steps& steps, std::size_t index) const {
  const auto edge_at = [&](Micros time) { return edge_until(view_, view_.timeline->first_round_at(time)); };
  return {edge_at(steps.start_of(index)), edge_at(steps.end_of(index))};
}

void StoredSeries::for_each_table(const std::function<void()>& read) {
  const auto finish_table = [&] {
    if (!rounds_.empty()) read();
    rounds_.clear();
    windows_.clear();
  };
  const auto add = [&](RoundRange rounds, Window window) {
    rounds_.push_back(rounds);
    windows_.push_back(window);
    if (rounds_.size() == steps_at_once) finish_table();
  };
  // A range of Prometheus 2 includes both its ends, so the points of a range's steps lie strictly inside
  // them.
  const Micros lead = query_.range != 0 ? millisecond : 0;
  for (const Steps& steps : steps_) {
    for (std::size_t index = 0; index < steps.count; ++index) {
      const RoundRange whole = rounds_of(steps, index);
      const RoundRange kept = intersection(whole, stored_);
      const Micros latest = steps.end_of(index) - lead;
      if (!is_by_round_ && !kept.empty()) add(kept, {latest, whole.end});
      for (Round round = kept.first; is_by_round_ && round < kept.end; ++round) {
        const Micros start = view_.timeline->start_of(round) / millisecond * millisecond;
        add({round, round + 1}, {std::min(start + lead, latest), round + 1});
      }
    }
    finish_table();
  }
}

void StoredSeries::read_table(std::span<const std::uint32_t> places, const ChosenColumns& columns,
                              std::span<Lines> lines) {
  selection_.require_whole(view_, {rounds_.front().first, rounds_.back().end}, places);
  store::Table table;
  read_windows(view_, columns, rounds_, table);
  for (std::size_t row = 0; row < windows_.size(); ++row) {
    view_.step();
    const Item item{.table = &table, .row = row, .closes_at = windows_[row].closes_at};
    const std::vector<std::uint64_t> expected = selection_.expected(item.rounds, places);
    const auto meters =
        meters_ ? meters_->figures(view_, selection_, places, item) : std::span<const MeterFigures>();
    for (std::size_t i = 0, column = 0; i < places.size(); ++i) {
      const Selection::Group& group = selection_.groups()[places[i]];
      SeriesFigures figures(view_, group, item, add_up_group(selection_, group, item, column), expected[i],
                            converters_);
      if (meters_ && !meters[i].refusal.empty()) throw UserError(std::string(meters[i].refusal));
      if (meters_) figures.add(meters[i]);
      add_point(windows_[row].time, figures, lines[i]);
      column += group.definitions.size();
    }
  }
}

void StoredSeries::read_groups(std::span<const std::uint32_t> places) {
  const ChosenColumns columns = selection_.columns(places);
  std::vector<Lines> all(places.size(), {.of_kinds = std::vector<std::vector<Sample>>(kinds_.size())});
  for_each_table([&] { read_table(places, columns, all); });
  for (std::size_t i = 0; i < places.size(); ++i) {
    const Labels own = labels(selection_.groups()[places[i]]);
    for (std::size_t kind = 0; kind < kinds_.size(); ++kind)
      offer(kinds_[kind].name, own, std::move(all[i].of_kinds[kind]));
    for (auto& [band, points] : all[i].of_bands)
      offer(SeriesFigures::bands_name, with_band(own, band), std::move(points));
  }
}

void StoredSeries::add_point(Micros time, const SeriesFigures& figures, Lines& lines) const {
  if (figures.count == 0 && figures.expected == 0) return;
  for (std::size_t kind = 0; kind < kinds_.size(); ++kind) {
    if (const std::optional<double> value = figures.*kinds_[kind].field)
      lines.of_kinds[kind].push_back({time, *value});
  }
  for (std::size_t index = 0; wants_bands_ && index < figures.bands.counts.size(); ++index) {
    const RowBands::Band band = figures.bands.band(index);
    auto line = std::ranges::find(lines.of_bands, band, &BandLine::band);
    if (line == lines.of_bands.end()) line = lines.of_bands.insert(line, {band});
    line->points.push_back({time, static_cast<double>(figures.bands.counts[index])});
  }
}

void StoredSeries::add_units() {
  for (const auto& unit : rounds_of_units_) {
    std::vector<Sample> points;
    for_each_table([&] {
      for (const Window& window : windows_) {
        if (unit.second.contains(window.closes_at - 1)) points.push_back({window.time, 1});
      }
    });
    offer(SeriesFigures::units_name, unit.first, std::move(points));
  }
}

void StoredSeries::offer(const char* name, Labels labels, std::vector<Sample> points) {
  labels.emplace_back(name_label, name);
  if (points.empty() || !query_.admits_apart_from({}, labels)) return;
  std::ranges::sort(points, {}, &Sample::time);
  std::vector<Sample>& samples = found_.emplace_back(remote_read::TimeSeries{std::move(labels)}).samples;
  if (query_.range != 0) {
    samples = std::move(points);
    return;
  }
  samples.reserve(points.size() + 1);
  for (std::size_t i = 0; i < points.size(); ++i) {
    samples.push_back(points[i]);
    Micros next = never;
    for (const Steps& steps : steps_) next = std::min(next, steps.end_after(points[i].time));
    if (i + 1 < points.size() ? points[i + 1].time != next : next <= query_.end)
      samples.push_back({next, remote_read::stale});
  }
}

}  // namespace grove
