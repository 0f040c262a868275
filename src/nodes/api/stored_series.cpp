#include "nodes/api/stored_series.h"

#include "model/moments/bands.h"
#include "results/kept_rounds.h"

namespace grove {
namespace {

using remote_read::Labels;
using remote_read::name_label;
using remote_read::Sample;

constexpr std::size_t steps_at_once = 512;
constexpr std::size_t groups_at_once = 64;
constexpr std::size_t samples_for_labels = 32;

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
      steps_(query, lookback),
      stored_{std::max(first_kept(view, store::hour), edge_from(view, selection.first_visible())),
              newest_end(view)},
      converters_(view.campus().metrics.begin(), view.campus().metrics.end()),
      wants_bands_(query.admits(name_label, SeriesFigures::bands_name)) {
  steps_.narrow(view.timeline->start_of(std::min(stored_.first, stored_.end)),
                view.timeline->start_of(stored_.end));
  for (const SeriesFigures::Kind& kind : SeriesFigures::kinds) {
    if (query.admits(name_label, kind.name)) kinds_.push_back(kind);
  }
  find_units();
  for (const std::uint32_t place : selection.places()) {
    view.step();
    if (wants(selection.groups()[place])) places_.push_back(place);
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
  return lines * (std::min<std::size_t>(steps_.count, UINT32_MAX) + samples_for_labels);
}

std::vector<remote_read::TimeSeries> StoredSeries::read() {
  for (std::size_t first = 0; first < places_.size(); first += groups_at_once)
    read_groups(std::span(places_).subspan(first, std::min(groups_at_once, places_.size() - first)));
  add_units();
  return std::move(found_);
}

// Where retention has left only whole minutes or hours, a step has those that end in it.
void StoredSeries::find_windows(std::size_t first) {
  const auto edge_at = [&](std::size_t step) {
    return edge_until(view_, view_.timeline->first_round_at(steps_.start_of(step)));
  };
  rounds_.clear();
  windows_.clear();
  for (std::size_t step = first; step < std::min(steps_.count, first + steps_at_once); ++step) {
    const RoundRange whole{edge_at(step), edge_at(step + 1)};
    if (intersection(whole, stored_).empty()) continue;
    rounds_.push_back(intersection(whole, stored_));
    windows_.push_back({steps_.time_of_point(step), whole.end});
  }
}

void StoredSeries::read_groups(std::span<const std::uint32_t> places) {
  const store::Columns columns = selection_.columns(places);
  std::vector<Lines> all(places.size(), {.of_kinds = std::vector<std::vector<Sample>>(kinds_.size())});
  store::Table table;
  for (std::size_t first = 0; first < steps_.count; first += steps_at_once) {
    find_windows(first);
    if (!rounds_.empty())
      selection_.require_whole(view_, {rounds_.front().first, rounds_.back().end}, places);
    read_windows(view_, columns, rounds_, table);
    for (std::size_t row = 0; row < windows_.size(); ++row) {
      view_.step();
      const Item item{.table = &table, .row = row, .closes_at = windows_[row].closes_at};
      const std::vector<std::uint64_t> expected = selection_.expected(item.rounds, places);
      for (std::size_t i = 0, column = 0; i < places.size(); ++i) {
        const Selection::Group& group = selection_.groups()[places[i]];
        add_point(
            windows_[row].time,
            {view_, group, item, add_up_group(selection_, group, item, column), expected[i], converters_},
            all[i]);
        column += group.definitions.size();
      }
    }
  }
  for (std::size_t i = 0; i < places.size(); ++i) {
    const Labels own = labels(selection_.groups()[places[i]]);
    for (std::size_t kind = 0; kind < kinds_.size(); ++kind)
      offer(kinds_[kind].name, own, all[i].of_kinds[kind]);
    for (const auto& [band, points] : all[i].of_bands)
      offer(SeriesFigures::bands_name, with_band(own, band), points);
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
  for (const auto& [labels, rounds] : rounds_of_units_) {
    std::vector<Sample> points;
    for (std::size_t step = 0; step < steps_.count; ++step) {
      const Round end = view_.timeline->first_round_at(steps_.start_of(step + 1));
      if (rounds.contains(end - std::min<Round>(end, 1))) points.push_back({steps_.time_of_point(step), 1});
    }
    offer(SeriesFigures::units_name, labels, points);
  }
}

void StoredSeries::offer(const char* name, Labels labels, std::span<const Sample> points) {
  labels.emplace_back(name_label, name);
  if (points.empty() || !query_.admits_apart_from({}, labels)) return;
  std::vector<Sample>& samples = found_.emplace_back(remote_read::TimeSeries{std::move(labels)}).samples;
  samples.reserve(points.size() + 1);
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Micros next = samples.emplace_back(points[i]).time + steps_.length;
    if (i + 1 < points.size() ? points[i + 1].time != next : next <= query_.end)
      samples.push_back({next, remote_read::stale});
  }
}

}  // namespace grove
