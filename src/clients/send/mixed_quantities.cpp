#include "clients/send/mixed_quantities.h"

#include <fmt/format.h>

#include "io/tabular/cell_text.h"
#include "model/campus/decimal.h"
#include "model/readings/recall.h"

namespace grove::send {
namespace {

constexpr std::size_t max_suspects = 16;

std::string_view cell_of(Cells row, std::size_t column) { return column < row.size() ? row[column] : ""; }

std::size_t hash_of(std::string_view text) { return std::hash<std::string>()(folded(text)); }

}  // namespace

MixedQuantities::MixedQuantities(const Campus& campus, const Columns& columns)
    : campus_(campus), columns_(columns) {
  for (const std::size_t column : columns.unused) {
    const Meaning meaning = read_key(without_unit(columns.titles[column]));
    suspects_.push_back({column, meaning.role == Role::quantity && meaning.subject.empty()});
  }
  std::ranges::sort(suspects_, {},
                    [](const Suspect& one) { return std::pair(!one.is_titled_so, one.column); });
  suspects_.resize(std::min(suspects_.size(), max_suspects));
  if (has_suspects()) rows_.resize(columns.sensor ? campus.sensors.size() : 1);
}

std::string MixedQuantities::check(Cells row, std::optional<SensorId> sensor, Moment moment) {
  auto& [first, latest] = rows_[sensor.value_or(0)];
  hashes_.clear();
  for (const Suspect& suspect : suspects_) {
    const std::string_view text = cell_of(row, suspect.column);
    // Numbers and times differ between true duplicates too.
    const bool tells =
        !text.empty() && (suspect.is_titled_so || (!absl::ascii_isdigit(text[0]) && !NumberText::scan(text)));
    const std::size_t at = hashes_.size();
    const std::size_t hash = hashes_.emplace_back(tells ? recall<hash_of>(text) : 0);
    const auto differs_from = [&](const Row& other) {
      return !other.hashes.empty() && other.hashes[at] != 0 && other.hashes[at] != hash &&
             (suspect.is_titled_so || other.moment == moment);
    };
    if (!tells) continue;
    if (differs_from(first) || differs_from(latest))
      return describe(suspect, row, sensor,
                      "has another text there in an earlier row, so its rows may be of two quantities");
    const bool is_new = latest.hashes.empty() || latest.hashes[at] != hash;
    if (suspect.is_titled_so && is_new && is_of_another_metric(text, sensor))
      return describe(suspect, row, sensor, "measures something else");
  }
  latest.moment = moment;
  latest.hashes = hashes_;
  if (first.hashes.empty()) first = latest;
  return "";
}

bool MixedQuantities::is_of_another_metric(std::string_view text, std::optional<SensorId> sensor) const {
  const Metric& metric = campus_.metric_of(sensor.value_or(columns_.values[0].sensor));
  if (!sensor && columns_.values.size() > 1) return false;
  const auto is_named = [&](const Metric& one) { return same_but_for_case(one.name, text); };
  return !is_named(metric) && (std::ranges::any_of(campus_.metrics, is_named) ||
                               names_another_quantity(text, metric.name, recall<find_unit>(metric.unit)));
}

std::string MixedQuantities::describe(const Suspect& suspect, Cells row, std::optional<SensorId> sensor,
                                      std::string_view finding) const {
  return fmt::format(
      "the column {0} says {1}, but the sensor {2} {3}; pick its rows with --where COLUMN=TEXT, or give "
      "--ignore-column {0}",
      shown(columns_.titles[suspect.column]), shown(cell_of(row, suspect.column)),
      shown(campus_.sensors[sensor.value_or(columns_.values[0].sensor)].name), finding);
}

}  // namespace grove::send
