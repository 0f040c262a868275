#include "results/visible_series.h"

#include <fmt/format.h>

#include "results/cell_reader.h"
#include "results/series_index.h"

namespace grove {
namespace {

// The rounds in which a series had sensors of the reader's, and of others.
struct Tenure {
  Tenure(const Timeline& timeline, std::span<const VisiblePart::Stretch> stretches) {
    for (const auto& [id, first_version, end_version, has_tags] : stretches) {
      const RoundRange rounds{timeline.rounds_of(first_version).first,
                              timeline.rounds_of(end_version - 1).end};
      (has_tags ? own : others).add(rounds);
      if (has_tags) continue;
      const Sensor& sensor = timeline.campus->sensors[id];
      const RoundRange reach{first_version == sensor.added_in ? 0 : rounds.first,
                             end_version == sensor.retired_in ? unsettled_end : rounds.end};
      others_stood_in.add_all(intersection(timeline.rounds_stood_in(id), RoundSet(reach)));
    }
  }

  RoundSet own;
  RoundSet others;
  RoundSet others_stood_in;
};

// The rounds in which ids counted in place of others, as their gateways had yet to follow an edit.
struct StoodIn {
  RoundSet for_own;  // The id in service had the tags.
  RoundSet for_others;
};

void add_stand_in(const Timeline& timeline, SensorId id, const TagChoice& limit, StoodIn& found) {
  const Campus& campus = *timeline.campus;
  for (const RoundRange rounds : timeline.rounds_stood_in(id).ranges()) {
    for (auto version = timeline.version_of(rounds.first); version <= timeline.version_of(rounds.end - 1);
         ++version) {
      timeline.namesakes->for_each(id, [&](SensorId other) {
        const auto is_met = [&](const auto& tag) {
          return has_in_any_form(
              tag.second, std::string(timeline.tag_history->value_in(version, campus, other, tag.first)));
        };
        if (!in_service(campus.sensors[other], version)) return;
        (std::ranges::all_of(limit, is_met) ? found.for_own : found.for_others)
            .add_all(intersection(RoundSet(rounds), RoundSet(timeline.rounds_of(version))));
      });
    }
  }
}

// Those of `rounds` in which the series had a sensor in service.
RoundSet staffed_rounds(const Timeline& timeline, SeriesId series, const RoundSet& rounds) {
  RoundSet found;
  for (const RoundRange run : rounds.ranges()) {
    for (auto version = timeline.version_of(run.first); version <= timeline.version_of(run.end - 1);
         ++version) {
      if ((*timeline.index->sensor_counts(*timeline.campus, version))[series] != 0)
        found.add(timeline.rounds_of(version));
    }
  }
  return intersection(found, rounds);
}

std::string doubt_about(RoundRange rounds) {
  return fmt::format("Grove cannot tell whose the sensors were from round {} {}", rounds.first,
                     rounds.end == unsettled_end ? "on" : fmt::format("to before round {}", rounds.end));
}

}  // namespace

VisibleSeries::VisibleSeries(const Timeline& timeline, const TagChoice* limit)
    : is_limited(limit != nullptr) {
  if (limit == nullptr) return;
  const auto part = timeline.index->visible_part(timeline, *limit);
  if (part->intruder) throw SplitSeries();
  series = part->series;
  std::map<SeriesId, RoundSet> own;
  for (const auto& [id, stretches] : part->shared) {
    const Tenure tenure(timeline, stretches);
    RoundSet& of_others = hidden[id] = tenure.others;
    of_others.add_all(tenure.others_stood_in);
    own[id] = tenure.own;
    // It could never read the rounds before a series first became its own, so refusing them takes nothing
    // away.
    if (const Round end = of_others.first_missing(); tenure.own.first_missing() > end)
      first = std::max(first, end);
  }
  std::map<SeriesId, StoodIn> stood_in;
  for (const SensorId id : timeline.ids_that_stood_in()) {
    if (const SeriesId former = timeline.campus->sensors[id].series; series[former])
      add_stand_in(timeline, id, *limit, stood_in[former]);
  }
  for (const auto& [id, found] : stood_in) {
    const RoundSet rounds = intersection(found.for_others, RoundSet({0, unsettled_end}));
    if (rounds.empty()) continue;
    hidden[id].add_all(rounds);
    if (!own.contains(id)) own[id] = staffed_rounds(timeline, id, rounds);
    own[id].add_all(found.for_own);
  }
  for (const auto& [id, rounds] : own) {
    RoundSet both = intersection(rounds, hidden.at(id));
    both.drop_before(first);
    if (!both.empty()) mixed[id] = std::move(both);
  }
  unknown = timeline.unknown.after_losses;
  if (part->asks_sensors) unknown.add_all(timeline.unknown.before_tag_history);
  for (SeriesId id = 0; id < series.size() && !unknown.empty(); ++id) {
    if (series[id]) hidden[id].add_all(unknown);
  }
}

void VisibleSeries::require_known(RoundRange rounds) const {
  for (const RoundRange run : unknown.ranges()) {
    if (intersection(run, rounds).empty()) continue;
    throw UserError(
        fmt::format("{}, so ask for other rounds, or ask the operator to vouch for these", doubt_about(run)));
  }
}

Round VisibleSeries::first_unasked(const View& view) const {
  Round start = first;
  for (const RoundRange run : unknown.ranges()) {
    if (run.end == unsettled_end || (start < run.first && first_occupied(view, {start, run.first}))) break;
    start = std::max(start, run.end);
  }
  return start;
}

void VisibleSeries::require(RoundRange rounds) const {
  require_known(rounds);
  if (rounds.first >= first) return;
  throw UserError("before round " + std::to_string(first) +
                  " a series added up this token's sensors with others, so start there");
}

void VisibleSeries::require_whole(const View& view, RoundRange rounds,
                                  std::span<const SeriesId> chosen) const {
  require_known(rounds);
  RoundSet all;
  RoundSet met;
  for (const SeriesId id : chosen) {
    const auto own = mixed.find(id);
    if (own == mixed.end()) continue;
    all.add_all(own->second);
    met.add_all(intersection(own->second, RoundSet(intersection(rounds, {0, view.complete_end(id)}))));
  }
  if (met.empty()) return;
  const Round start = met.ranges().front().first;
  const Round end = all.first_missing(start);
  throw UserError(fmt::format(
      "from round {} {} a series added up this token's sensors with others, so ask for other rounds", start,
      end >= unsettled_end ? "until a source has followed an edit" : fmt::format("to before round {}", end)));
}

std::string VisibleSeries::hint() const {
  if (!unknown.empty()) return doubt_about(unknown.ranges().back()) + ", so no answer has those rounds.";
  if (mixed.empty()) return "";
  Round since = no_round;
  for (const auto& [id, rounds] : mixed) since = std::min(since, rounds.ranges().front().first);
  return fmt::format(
      "Since round {}, a series may add up this token's sensors with others. Such rounds lack it while they "
      "are provisional, and are then refused.",
      since);
}

std::vector<Round> changes_of_hands(const View& view) {
  if (!view.timeline) return {};
  const Timeline& timeline = *view.timeline;
  std::vector<Round> rounds(timeline.version_starts.begin() + 1, timeline.version_starts.end());
  for (const SensorId id : timeline.ids_that_stood_in()) {
    for (const RoundRange range : timeline.rounds_stood_in(id).ranges())
      rounds.insert(rounds.end(), {range.first, range.end});
  }
  return rounds;
}

void keep_to_limit(View& view, const TagChoice* limit) {
  if (limit == nullptr) return;
  const VisibleSeries visible(*view.timeline, limit);
  auto ids = std::make_shared<std::vector<SeriesId>>();
  for (SeriesId id = 0; id < visible.series.size(); ++id) {
    if (visible.has(id)) ids->push_back(id);
  }
  view.visible = std::move(ids);
  view.hidden = visible.hidden.empty() ? nullptr : std::make_shared<const HiddenRounds>(visible.hidden);
}

}  // namespace grove
