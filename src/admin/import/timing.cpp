#include "admin/import/timing.h"

#include <fmt/format.h>

#include <algorithm>

#include "io/tabular/cell_text.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"

namespace grove {
namespace {

// A value outlasts two lost reports.
constexpr Micros periods_held = 3;
// Sources report at any moment of a round, so one may be a whole round behind the others.
constexpr Micros rounds_of_grace = 2;

double in_ms(Micros length) { return static_cast<double>(length) / millisecond; }

// Longer rounds would drop some of the fastest sensor's readings, and shorter ones only repeat values.
std::optional<Micros> suitable_round(const std::vector<Reporting>& rows) {
  Micros shortest = never;
  for (const Reporting& row : rows) {
    if (row.period > 0) shortest = std::min(shortest, *row.period);
  }
  if (shortest == never) return std::nullopt;
  return std::clamp(shortest, min_round_period, max_round_period);
}

void note_unknown_periods(const std::vector<Reporting>& rows, Micros round, Listed& listed) {
  const auto is_unknown = [](const Reporting& row) { return !row.period; };
  const auto count = std::ranges::count_if(rows, is_unknown);
  if (count == 0 || std::cmp_equal(count, rows.size())) return;
  listed.notes.push_back(fmt::format(
      "{} of the rows give no period, first {}, and must report once every {} ms to count in full. Fill "
      "theirs in, or give --period",
      count, shown(std::ranges::find_if(rows, is_unknown)->sensor->name), in_ms(round)));
}

}  // namespace

void suit_timing(const std::vector<Reporting>& rows, const ImportOptions& options, CampusFile& file,
                 Listed& listed) {
  const Campus defaults;
  const std::optional<Micros> suitable = suitable_round(rows);
  const Micros round = options.round_period.value_or(suitable.value_or(defaults.round_period));
  if (!options.round_period && suitable) {
    file.round_period = round;
    listed.notes.push_back(fmt::format(
        "rounds last {} ms, to suit the shortest period. That cannot change once the deployment has started",
        in_ms(round)));
  } else if (!options.round_period) {
    listed.notes.push_back(fmt::format(
        "nothing says how often the sensors report, so rounds last {} ms and no value is held. That length "
        "cannot change once the deployment has started: give a column \"period\", --period or --round-ms",
        in_ms(round)));
  } else if (suitable > round && !listed.fields.contains("round_ms")) {
    listed.notes.push_back(fmt::format(
        "the campus file keeps its rounds of {} ms. If no deployment has started with it, give --round-ms {}",
        in_ms(round), in_ms(*suitable)));
  } else if (suitable && *suitable < round) {
    listed.notes.push_back(fmt::format(
        "rounds last {} ms, so a sensor that reports every {} ms counts with its newest value in each",
        in_ms(round), in_ms(*suitable)));
  }
  if (rounds_of_grace * round > defaults.grace) file.grace = rounds_of_grace * round;
  for (const Reporting& row : rows) {
    if (!row.period || (row.is_polled && *row.period <= round)) continue;
    row.sensor->hold = periods_held * *row.period;
    listed.sensor_fields.emplace(folded(row.sensor->name), "hold_s");
  }
  note_unknown_periods(rows, round, listed);
}

}  // namespace grove
