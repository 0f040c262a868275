#include "admin/import/timing.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/import/holds.h"
#include "base/errors.h"
#include "io/tabular/cell_text.h"
#include "io/tabular/time_zone.h"
#include "model/campus/json_value.h"
#include "model/campus/limits.h"
#include "model/campus/zone_fit.h"

namespace grove {
namespace {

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

// A round that spans midnight would put the new day's first readings into the day before, for good.
class LocalDays {
 public:
  LocalDays(const std::vector<Reporting>& rows, std::optional<Micros> origin) {
    std::set<std::string_view> names;
    for (const Reporting& row : rows) {
      if (const auto tag = row.sensor->tags.find("time_zone"); tag != row.sensor->tags.end())
        names.insert(tag->second);
    }
    const Micros since = origin.value_or(absl::ToUnixMicros(absl::Now()));
    for (const std::string_view name : names) {
      if (const auto zone = find_zone(name))
        longest_rounds_.emplace(name, longest_round_for_days(*zone, origin.value_or(0), since));
    }
  }

  // A zone in which a midnight falls inside such a round.
  std::optional<std::string_view> cut_by(Micros round) const {
    for (const auto& [name, longest] : longest_rounds_) {
      if (round > negligible_round && longest % round != 0) return name;
    }
    return std::nullopt;
  }

  // The longest that is not longer than `round`, and cuts no day.
  Micros fitting(Micros round) const {
    while (cut_by(round)) round = (round - 1) / second * second;
    return round;
  }

 private:
  std::map<std::string_view, Micros> longest_rounds_;
};

void require_whole_days(const LocalDays& days, Micros round, const ImportOptions& options, Listed& listed) {
  const std::optional<std::string_view> zone = days.cut_by(round);
  if (!zone) return;
  const std::string text = fmt::format(
      "midnight in the time zone {} falls inside a round of {} ms, so a day's first readings count in the "
      "day "
      "before. {} --round-ms {}, or an --origin at a local midnight",
      shown(*zone), in_ms(round),
      options.keeps_earlier_rounds ? "If no deployment has started, give" : "Give",
      in_ms(days.fitting(round)));
  if (!options.keeps_earlier_rounds) throw UserError(text);
  listed.notes.push_back(text);
}

void note_unknown_periods(const std::vector<Reporting>& rows, Micros round, Listed& listed) {
  const auto is_unknown = [](const Reporting& row) { return !row.period && !row.is_counter; };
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
  const std::optional<Micros> shortest = suitable_round(rows);
  const LocalDays days(rows, options.origin);
  const Micros suitable = days.fitting(shortest.value_or(defaults.round_period));
  const Micros round = options.round_period.value_or(suitable);
  require_whole_days(days, round, options, listed);
  std::string about_rounds = fmt::format("rounds last {} ms", in_ms(round));
  if (!options.round_period && shortest) {
    file.round_period = round;
    about_rounds += ", to suit the shortest period";
    if (const auto zone = days.cut_by(*shortest))
      about_rounds += fmt::format(" and to begin at midnight in the time zone {}", shown(*zone));
    listed.notes.push_back(about_rounds + ". That cannot change once the deployment has started");
  } else if (!options.round_period) {
    listed.notes.push_back(fmt::format(
        "nothing says how often the sensors report, so rounds last {} ms and no value is held. That length "
        "cannot change once the deployment has started: give a column \"period\", --period or --round-ms",
        in_ms(round)));
  } else if (shortest && suitable > round && !listed.fields.contains("round_ms")) {
    listed.notes.push_back(fmt::format(
        "the campus file keeps its rounds of {} ms. If no deployment has started with it, give --round-ms {}",
        in_ms(round), in_ms(suitable)));
  } else if (shortest && *shortest < round) {
    listed.notes.push_back(fmt::format(
        "rounds last {} ms, so a sensor that reports every {} ms counts with its newest value in each",
        in_ms(round), in_ms(*shortest)));
  }
  if (rounds_of_grace * round > defaults.grace) file.grace = rounds_of_grace * round;
  suit_holds(rows, round, about_rounds, options, listed);
  note_unknown_periods(rows, round, listed);
}

}  // namespace grove
