#include "nodes/api/sensor_list.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/algorithm/string.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "model/campus/statistics.h"
#include "nodes/api/status_json.h"
#include "results/row_writer.h"

namespace grove {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_search_bytes = 256;
constexpr std::size_t max_outliers_listed = 100;

std::string value_text(const Metric& metric, std::uint64_t steps) {
  std::string text;
  UnitConverter(metric).append_sum(text, {.count = 1, .sum = steps});
  return text;
}

Json names_json(const Campus& campus, SensorId id) {
  const Sensor& sensor = campus.sensors[id];
  return {{"sensor", sensor.name},
          {"segment", campus.segments[sensor.segment].name},
          {"metric", campus.metric_of(id).name},
          {"unit", campus.metric_of(id).unit},
          {"group", campus.series[sensor.series].group}};
}

std::string cell_of(const Json& value) {
  if (!value.is_object())
    return value.is_null() ? "" : value.is_string() ? value.get<std::string>() : value.dump();
  std::vector<std::string> tags;
  for (const auto& [name, tag] : value.items()) tags.push_back(name + '=' + tag.get<std::string>());
  return fmt::to_string(fmt::join(tags, " "));
}

}  // namespace

SensorSearch::SensorSearch(std::string_view text) {
  if (text.size() > max_search_bytes)
    throw UserError(fmt::format("search is over {} bytes", max_search_bytes));
  boost::split(words_, boost::to_lower_copy(std::string(text)), boost::is_space(), boost::token_compress_on);
}

bool SensorSearch::finds(const Campus& campus, SensorId sensor) const {
  const std::string names = boost::to_lower_copy(campus.sensors[sensor].name + ' ' +
                                                 campus.segments[campus.sensors[sensor].segment].name);
  return std::ranges::all_of(words_, [&](const std::string& word) { return boost::contains(names, word); });
}

SensorList::SensorList(const Health& health, const SampleBoard& board, Micros now, const Choice& choice)
    : health_(health), now_(now) {
  const Campus& campus = health.view.campus();
  const std::vector<std::vector<SensorId>> members = sensors_by_series(campus);
  std::map<SensorId, Round> outlier_since;
  for (const Outlier& outlier : health.outliers) outlier_since[outlier.latest.sensor] = outlier.since;
  const Selection selection(health.view.timeline, choice.filter);
  selection.require_exact_now();
  for (const Selection::Group& group : selection.groups()) {
    for (const SeriesId series : group.series) {
      if (!group.has_now(series)) continue;
      // A sample may be from a former tenant's time.
      const auto is_shown = [&](SensorId sensor) {
        return selection.visible().has_in(board.of(sensor).round, series);
      };
      std::vector<SensorId> shown;
      std::ranges::copy_if(members[series], std::back_inserter(shown), is_shown);
      const std::optional<Peers> peers = Peers::of(shown, board, campus, now);
      for (const SensorId sensor : members[series]) {
        Row row{sensor, is_shown(sensor) ? board.of(sensor) : SampleBoard::Entry{}, peers};
        if (is_shown(sensor) && outlier_since.contains(sensor)) row.outlier_since = outlier_since.at(sensor);
        if ((row.outlier_since || !choice.only_outliers) && choice.search.finds(campus, sensor))
          rows_.push_back(row);
      }
    }
  }
  std::ranges::sort(rows_, {}, [](const Row& row) { return std::pair(-row.distance(), row.sensor); });
  count_ = rows_.size();
  rows_.resize(std::min(count_, choice.limit));
}

Json SensorList::json_of(const Row& row) const {
  const Timeline& timeline = *health_.view.timeline;
  const Metric& metric = timeline.campus->metric_of(row.sensor);
  Json one = names_json(*timeline.campus, row.sensor);
  for (const char* field : {"value", "round", "time", "age_s", "peers_median", "outlier_since"})
    one[field] = {};
  if (row.sample.has_sample()) {
    const Micros time = timeline.start_of(row.sample.round);
    one["value"] = value_text(metric, row.sample.steps);
    one["round"] = row.sample.round;
    one["time"] = time_text(time);
    // A round that is ahead of the clock makes no sample younger than its arrival.
    one["age_s"] = std::max(health_.now - time, now_ - row.sample.heard_at) / second;
  }
  if (row.peers) one["peers_median"] = value_text(metric, row.peers->median);
  if (row.outlier_since) one["outlier_since"] = time_text(timeline.start_of(*row.outlier_since));
  return one;
}

std::string SensorList::json() const {
  return list_answer_text({{"count", count_}}, "sensors", rows_.size(),
                          [&](std::size_t i) { return json_of(rows_[i]); });
}

void SensorList::for_each_line(const Line& columns, const std::function<void(Line)>& take) const {
  take(columns);
  for (const Row& row : rows_) {
    const Json one = json_of(row);
    Line line;
    for (const std::string& column : columns) line.push_back(printable(cell_of(one[column])));
    take(std::move(line));
  }
}

std::string SensorList::csv() const {
  const Line columns{"sensor", "segment", "metric", "group",        "value",        "unit",
                     "round",  "time",    "age_s",  "peers_median", "outlier_since"};
  std::string text;
  for_each_line(columns, [&](Line line) {
    std::ranges::transform(line, line.begin(), csv_text);
    text += fmt::format("{}\n", fmt::join(line, ","));
  });
  return text;
}

std::string SensorList::table() const {
  const Line columns{"sensor", "metric", "group", "value", "peers_median", "unit", "age_s", "outlier_since"};
  std::vector<std::size_t> widths(columns.size());
  for_each_line(columns, [&](const Line& line) {
    for (std::size_t i = 0; i < line.size(); ++i) widths[i] = std::max(widths[i], line[i].size());
  });
  std::string text;
  for_each_line(columns, [&](const Line& line) {
    for (std::size_t i = 0; i < line.size(); ++i)
      text += fmt::format("{:<{}}  ", line[i].empty() ? "-" : line[i], widths[i]);
    boost::trim_right(text);
    text += '\n';
  });
  return text;
}

Json outliers_json(const Health& health) {
  const Timeline& timeline = *health.view.timeline;
  Json list = Json::array();
  for (const Outlier& outlier : health.outliers | std::views::take(max_outliers_listed)) {
    const Metric& metric = timeline.campus->metric_of(outlier.latest.sensor);
    Json& one = list.emplace_back(names_json(*timeline.campus, outlier.latest.sensor));
    one["value"] = value_text(metric, outlier.latest.steps);
    one["peers_median"] = value_text(metric, outlier.median);
    one["outlier_since"] = time_text(timeline.start_of(outlier.since));
  }
  return {{"count", health.outliers.size()}, {"sensors", std::move(list)}};
}

}  // namespace grove
