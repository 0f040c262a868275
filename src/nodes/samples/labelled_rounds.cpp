#include "nodes/samples/labelled_rounds.h"

namespace grove {

LabelledRounds::LabelledRounds(const View& view, const CampusLabels& labels, const VisibleSeries& visible)
    : labels_(labels), visible_(visible) {
  for (const auto& column : labels.columns) tags_.emplace_back(*view.timeline, column, visible);
  std::vector<SeriesId> shown;
  for (const std::vector<SeriesId>& row : labels.rows) {
    shown.clear();
    std::ranges::copy_if(row, std::back_inserter(shown), [&](SeriesId id) { return visible.has(id); });
    if (shown.empty()) continue;
    view.step();
    add_row(shown);
  }
}

std::vector<Round> LabelledRounds::edges_of(std::span<const SeriesId> row) const {
  std::vector<Round> edges{0, no_round};
  const auto add = [&](const RoundSet& rounds) {
    for (const RoundRange run : rounds.ranges()) edges.insert(edges.end(), {run.first, run.end});
  };
  for (const SeriesId id : row) {
    if (row.size() > 1) add(labels_.service.at(id));
    if (row.size() > 1 && visible_.hidden.contains(id)) add(visible_.hidden.at(id));
    for (const TagRounds& tag : tags_) {
      const TagRounds::ByValue* const changes = tag.changes_of(id);
      if (changes == nullptr) continue;
      for (const auto& [value, rounds] : *changes) add(rounds);
    }
  }
  std::ranges::sort(edges);
  edges.erase(std::ranges::unique(edges).begin(), edges.end());
  return edges;
}

promql::Labels LabelledRounds::labels_in(Round round, std::span<const SeriesId> row) const {
  std::vector<SeriesId> staffed;
  for (const SeriesId id : row) {
    if (row.size() > 1 && visible_.has_in(round, id) && labels_.service.at(id).contains(round))
      staffed.push_back(id);
  }
  if (!staffed.empty()) row = staffed;
  const CampusLabels::Definition& definition =
      labels_.definitions[labels_.campus->series[row.front()].metric];
  promql::Labels found;
  found.emplace_back(promql::name_label, definition.name);
  promql::set_label(found, labels_.label_names.former_unit, definition.former_unit);
  for (std::size_t tag = 0; tag < tags_.size(); ++tag) {
    const std::string* const value = tags_[tag].value_in(round, row.front());
    const auto agrees = [&](SeriesId id) { return tags_[tag].value_in(round, id) == value; };
    if (value != nullptr && std::ranges::all_of(row.subspan(1), agrees))
      promql::set_label(found, labels_.label_names.of_tags[tag], *value);
  }
  return found;
}

void LabelledRounds::add_row(std::span<const SeriesId> row) {
  const std::vector<Round> edges = edges_of(row);
  std::map<promql::Labels, RoundSet> rounds_by_labels;
  for (std::size_t i = 1; i < edges.size(); ++i)
    rounds_by_labels[labels_in(edges[i - 1], row)].add({edges[i - 1], edges[i]});
  for (const auto& [labels, rounds] : rounds_by_labels) {
    for (const SeriesId id : row) {
      RoundSet left_out = difference(RoundSet({0, no_round}), rounds);
      if (const auto hidden = visible_.hidden.find(id); hidden != visible_.hidden.end())
        left_out.add_all(hidden->second);
      if (left_out.first_missing() < unsettled_end) parts.push_back({labels, id, std::move(left_out)});
    }
  }
}

}  // namespace grove
