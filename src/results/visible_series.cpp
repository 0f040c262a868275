#include "results/visible_series.h"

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

// The rounds in which an id counted in place of one that lacked the tags, as its gateway had yet to follow an
// edit.
RoundSet stood_in_for_others(const Timeline& timeline, SensorId id, const TagChoice& limit) {
  const Campus& campus = *timeline.campus;
  RoundSet found;
  for (const RoundRange rounds : timeline.rounds_stood_in(id).ranges()) {
    for (auto version = timeline.version_of(rounds.first); version <= timeline.version_of(rounds.end - 1);
         ++version) {
      timeline.namesakes->for_each(id, [&](SensorId other) {
        const auto is_met = [&](const auto& tag) {
          return has_in_any_form(
              tag.second, std::string(timeline.tag_history->value_in(version, campus, other, tag.first)));
        };
        if (in_service(campus.sensors[other], version) && !std::ranges::all_of(limit, is_met))
          found.add_all(intersection(RoundSet(rounds), RoundSet(timeline.rounds_of(version))));
      });
    }
  }
  return found;
}

}  // namespace

VisibleSeries::VisibleSeries(const Timeline& timeline, const TagChoice* limit)
    : is_limited(limit != nullptr) {
  if (limit == nullptr) return;
  const auto part = timeline.index->visible_part(timeline, *limit);
  if (part->intruder) throw SplitSeries();
  series = part->series;
  for (const auto& [id, stretches] : part->shared) {
    const Tenure tenure(timeline, stretches);
    RoundSet& of_others = hidden[id] = tenure.others;
    of_others.add_all(tenure.others_stood_in);
    mixed.add_all(intersection(tenure.own, of_others));
    // It could never read the rounds before a series first became its own, so refusing them takes nothing
    // away.
    if (const Round end = of_others.first_missing(); tenure.own.first_missing() > end)
      first = std::max(first, end);
  }
  for (const SensorId id : timeline.ids_that_stood_in()) {
    const SeriesId own = timeline.campus->sensors[id].series;
    if (!series[own]) continue;
    const RoundSet rounds =
        intersection(stood_in_for_others(timeline, id, *limit), RoundSet({0, unsettled_end}));
    if (rounds.empty()) continue;
    hidden[own].add_all(rounds);
    if (timeline.campus->series[own].sensor_count != 0) mixed.add_all(rounds);
  }
  mixed.drop_before(first);
}

void VisibleSeries::require(Round round) const {
  if (round >= first) return;
  throw UserError("before round " + std::to_string(first) +
                  " a series added up this token's sensors with others, so start there");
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
