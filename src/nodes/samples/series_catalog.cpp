#include "nodes/samples/series_catalog.h"

#include <numeric>
#include <ranges>

#include "nodes/samples/labelled_rounds.h"

namespace grove {
namespace {

using promql::Matcher;

// In a budget's units. A pattern takes one more for each letter of the value.
constexpr std::size_t work_per_match = 4;
constexpr std::size_t work_per_pattern = 32;

bool admits(const Matcher& matcher, std::string_view value, promql::Budget& budget) {
  budget.spend(matcher.has_pattern() ? work_per_pattern + value.size() : work_per_match);
  return matcher.admits(value);
}

void add_part(const LabelledRounds::Part& part, MetricId definition, SeriesCatalog::Line& line) {
  if (std::ranges::count(line.definitions, definition) == 0)
    line.definitions.insert(std::ranges::lower_bound(line.definitions, definition), definition);
  line.series.push_back(part.series);
  if (!part.left_out.empty()) line.left_out[part.series] = part.left_out;
}

}  // namespace

SeriesCatalog::SeriesCatalog(const View& view, std::shared_ptr<const CampusLabels> labels,
                             const TagChoice* limit)
    : labels_(std::move(labels)), visible_(*view.timeline, limit) {
  LabelledRounds labelled(view, *labels_, visible_);
  std::ranges::sort(labelled.parts, {}, [](const auto& part) { return std::tie(part.labels, part.series); });
  std::set<SeriesId> shown;
  for (LabelledRounds::Part& part : labelled.parts) {
    if (lines_.empty() || lines_.back().labels != part.labels) lines_.push_back({std::move(part.labels)});
    add_part(part, view.campus().series[part.series].metric, lines_.back());
    if (visible_.mixed.contains(part.series)) shown.insert(part.series);
  }
  std::ranges::set_difference(std::views::keys(visible_.mixed), shown, std::back_inserter(only_mixed_));
  view.step();
  index_lines();
}

void SeriesCatalog::index_lines() {
  for (std::uint32_t place = 0; place < lines_.size(); ++place) {
    const Line& line = lines_[place];
    const MetricId metric = labels_->definitions[line.definitions.front()].first;
    by_metric_[metric].push_back(place);
    definitions_by_metric_[metric].insert(line.definitions.begin(), line.definitions.end());
    for (const auto& [name, value] : line.labels) {
      if (name != promql::name_label) by_label_[name][value].push_back(place);
    }
  }
}

std::vector<SeriesId> SeriesCatalog::only_mixed(std::span<const Matcher> matchers) const {
  const auto admits_all = [&](std::string_view label, std::string_view value) {
    return std::ranges::all_of(matchers,
                               [&](const Matcher& one) { return one.label() != label || one.admits(value); });
  };
  std::set<MetricId> metrics;
  for (const auto& [name, meaning] : labels_->sample_names) {
    if (!only_mixed_.empty() && admits_all(promql::name_label, name)) metrics.insert(meaning.metric);
  }
  const auto admits_tag = [&](const Tags::value_type& tag) {
    const auto place = std::ranges::lower_bound(labels_->tags, tag.first) - labels_->tags.begin();
    return admits_all(labels_->label_names.of_tags[place], tag.second);
  };
  std::vector<SeriesId> found;
  std::ranges::copy_if(only_mixed_, std::back_inserter(found), [&](SeriesId id) {
    const Series& series = labels_->campus->series[id];
    return metrics.contains(labels_->definitions[series.metric].first) &&
           std::ranges::all_of(series.group, admits_tag);
  });
  return found;
}

const Metric* SeriesCatalog::definition_of(const SampleName& name) const {
  const auto own = definitions_by_metric_.find(name.metric);
  if (own == definitions_by_metric_.end()) return nullptr;
  const Metric* newest = nullptr;
  for (const MetricId id : own->second) {
    if (has_figure(labels_->campus->metrics[id], name.figure)) newest = &labels_->campus->metrics[id];
  }
  return newest;
}

bool SeriesCatalog::is_label_of_lines(const Matcher& matcher) const {
  const std::string& label = matcher.label();
  return label != promql::name_label && label != labels_->label_names.from &&
         label != labels_->label_names.below;
}

// The fewest lines that the index can name, among which are all that match.
SeriesCatalog::Places SeriesCatalog::candidates(const Places& of_metric, std::span<const Matcher> matchers,
                                                promql::Budget& budget) const {
  const Places* fewest = &of_metric;
  const Matcher* broad = nullptr;
  const PlacesByValue* of_broad = nullptr;
  for (const Matcher& matcher : matchers) {
    if (!is_label_of_lines(matcher) || matcher.admits("")) continue;
    const auto values = by_label_.find(matcher.label());
    if (values == by_label_.end()) return {};
    if (matcher.kind() == Matcher::Kind::equal) {
      const auto found = values->second.find(matcher.wanted());
      if (found == values->second.end()) return {};
      if (found->second.size() < fewest->size()) fewest = &found->second;
    } else if (matcher.kind() == Matcher::Kind::matching && broad == nullptr) {
      std::tie(broad, of_broad) = std::pair(&matcher, &values->second);
    }
  }
  if (broad == nullptr || of_broad->size() >= fewest->size()) return *fewest;
  Places joined;
  for (const auto& [value, places] : *of_broad) {
    if (admits(*broad, value, budget)) joined.insert(joined.end(), places.begin(), places.end());
    if (joined.size() >= fewest->size()) return *fewest;
  }
  std::ranges::sort(joined);
  return joined;
}

SeriesCatalog::Places SeriesCatalog::matching_lines(MetricId metric, std::span<const Matcher> matchers,
                                                    promql::Budget& budget) const {
  const auto of_metric = by_metric_.find(metric);
  if (of_metric == by_metric_.end()) return {};
  Places places = candidates(of_metric->second, matchers, budget);
  budget.spend(places.size());
  std::erase_if(places, [&](std::uint32_t place) {
    return labels_->definitions[lines_[place].definitions.front()].first != metric;
  });
  for (const Matcher& matcher : matchers) {
    if (!is_label_of_lines(matcher)) continue;
    // Equal values have the same address.
    absl::flat_hash_map<const void*, bool> verdicts;
    std::erase_if(places, [&](std::uint32_t place) {
      const std::string_view value = promql::value_of(lines_[place].labels, matcher.label());
      if (!matcher.has_pattern()) return !admits(matcher, value, budget);
      budget.spend(work_per_match);
      const auto [verdict, is_new] = verdicts.try_emplace(value.data());
      if (is_new) verdict->second = admits(matcher, value, budget);
      return !verdict->second;
    });
  }
  return places;
}

void SeriesCatalog::add_picks(const Pick& pick, std::span<const Matcher> of_edges,
                              std::vector<Pick>& picks) const {
  const auto are_admitted = [&](std::string_view from, std::string_view below) {
    return std::ranges::all_of(of_edges, [&](const Matcher& matcher) {
      return matcher.admits(matcher.label() == labels_->label_names.from ? from : below);
    });
  };
  const auto start = std::ssize(picks);
  for (const MetricId id : pick.line->definitions) {
    if (!has_figure(labels_->campus->metrics[id], pick.figure())) continue;
    if (pick.figure() != Figure::band) {
      if (are_admitted("", "")) picks.push_back(pick);
      return;
    }
    const std::vector<std::string>& all = labels_->definitions[id].edges;
    for (const std::string* edges = all.data(); edges != &all.back(); ++edges) {
      const auto is_same = [&](const Pick& other) { return std::equal(edges, edges + 2, other.edges); };
      if (are_admitted(edges[0], edges[1]) && std::none_of(picks.begin() + start, picks.end(), is_same))
        picks.push_back({pick.line, pick.name, edges});
    }
  }
}

template <class Visit>
void SeriesCatalog::for_each_line(std::span<const Matcher> matchers, promql::Budget& budget,
                                  Visit visit) const {
  std::ranges::subrange names(labels_->sample_names);
  std::vector<Matcher> of_edges;
  for (const Matcher& matcher : matchers) {
    if (matcher.label() != promql::name_label) {
      if (!is_label_of_lines(matcher)) of_edges.push_back(matcher);
    } else if (matcher.kind() == Matcher::Kind::equal) {
      const auto [first, end] = labels_->sample_names.equal_range(matcher.wanted());
      names = {first, end, static_cast<std::size_t>(std::distance(first, end))};
    }
  }
  std::map<MetricId, Places> lines;
  for (const SampleNames::value_type& name : names) {
    const auto refuses = [&](const Matcher& matcher) {
      return matcher.label() == promql::name_label && !admits(matcher, name.first, budget);
    };
    if (std::ranges::any_of(matchers, refuses)) continue;
    const auto [own, is_new] = lines.try_emplace(name.second.metric);
    if (is_new) own->second = matching_lines(name.second.metric, matchers, budget);
    for (const std::uint32_t place : own->second) {
      budget.spend(work_per_match + of_edges.size() * work_per_pattern);
      visit(Pick{&lines_[place], &name}, of_edges);
    }
  }
}

std::vector<SeriesCatalog::Pick> SeriesCatalog::select(std::span<const Matcher> matchers,
                                                       promql::Budget& budget,
                                                       promql::Budget::Hold& hold) const {
  std::vector<Pick> picks;
  for_each_line(matchers, budget, [&](const Pick& pick, std::span<const Matcher> of_edges) {
    const std::size_t before = picks.size();
    add_picks(pick, of_edges, picks);
    // A list that has just grown has room for twice as many.
    hold.add(2 * (picks.size() - before) * sizeof(Pick));
  });
  return picks;
}

std::size_t SeriesCatalog::count(std::span<const Matcher> matchers, promql::Budget& budget) const {
  std::size_t count = 0;
  std::vector<Pick> picks;
  for_each_line(matchers, budget, [&](const Pick& pick, std::span<const Matcher> of_edges) {
    picks.clear();
    add_picks(pick, of_edges, picks);
    count += picks.size();
  });
  return count;
}

std::size_t SeriesCatalog::likely_groups(const promql::LabelChoice& grouping) const {
  std::size_t groups = 1;
  for (const auto& [name, values] : by_label_) {
    if (grouping.lists(name) != grouping.leaves_out) groups = std::min(lines_.size(), groups * values.size());
  }
  return groups;
}

void SeriesCatalog::sort(std::vector<Pick>& picks, promql::Budget& budget) const {
  if (picks.empty() || (picks.front().name == picks.back().name && picks.front().figure() != Figure::band))
    return;
  promql::Labels one;
  promql::Labels other;
  const auto comes_first = [&](const Pick& left, const Pick& right) {
    budget.spend(work_per_pattern);
    labels_of(left, one);
    labels_of(right, other);
    return one < other;
  };
  if (!std::ranges::is_sorted(picks, comes_first)) std::ranges::sort(picks, comes_first);
}

void SeriesCatalog::labels_of(const Pick& pick, promql::Labels& out) const {
  out = pick.line->labels;
  if (pick.figure() != Figure::mean) promql::set_label(out, promql::name_label, pick.name->first);
  if (pick.edges == nullptr) return;
  promql::set_label(out, labels_->label_names.from, pick.edges[0]);
  promql::set_label(out, labels_->label_names.below, pick.edges[1]);
}

}  // namespace grove
