#include "nodes/samples/label_lists.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "model/campus/json_value.h"
#include "nodes/promql/answer.h"

namespace grove {
namespace {

// In the order of Figure.
constexpr std::array helps{"The mean of a round's readings",
                           "The number of a round's readings",
                           "The sum of a round's readings",
                           "The population standard deviation of a round's readings",
                           "The lowest of a round's readings",
                           "The highest of a round's readings",
                           "The number in one band of a round's readings"};

// A text that grows has room for twice as much, is there twice while it moves, and is copied into the answer.
constexpr std::size_t copies_of_text = 3;

}  // namespace

LabelLists::LabelLists(const Scope& scope, const View& view, const SeriesCatalog& catalog,
                       promql::Budget& budget)
    : scope_(scope),
      view_(view),
      catalog_(catalog),
      samples_(view, catalog, budget),
      budget_(budget),
      hold_(budget) {
  if (scope.start > scope.end) return;
  if (scope.selectors.size() <= 1) {
    picks_ =
        catalog.select(scope.selectors.empty() ? std::span<const promql::Matcher>() : scope.selectors.front(),
                       budget, hold_);
    return;
  }
  absl::flat_hash_set<std::tuple<const void*, const void*, const void*>> seen;
  for (const std::vector<promql::Matcher>& matchers : scope.selectors) {
    promql::Budget::Hold own(budget);
    for (const Pick& pick : catalog.select(matchers, budget, own)) {
      if (!seen.emplace(pick.line, pick.name, pick.edges).second) continue;
      hold_.add(4 * sizeof(Pick));
      picks_.push_back(pick);
    }
  }
  std::ranges::sort(picks_, {}, [](const Pick& pick) { return std::tie(pick.name->first, pick.line); });
}

std::size_t LabelLists::most_series(const Scope& scope, const SeriesCatalog& catalog,
                                    promql::Budget& budget) {
  std::size_t count = scope.selectors.empty() ? catalog.count({}, budget) : 0;
  for (const std::vector<promql::Matcher>& matchers : scope.selectors)
    count += catalog.count(matchers, budget);
  return count;
}

// Most series have a sample in the scope's last whole day, hour or minute, which is one stored cell. Only the
// others are read with the scope's own ends.
std::vector<LabelLists::Pick> LabelLists::with_samples(std::span<const Pick> picks) {
  std::vector<bool> has_sample(picks.size());
  const auto look = [&](promql::Millis first, promql::Millis last) {
    std::vector<std::size_t> places;
    std::vector<Pick> rest;
    for (std::size_t place = 0; place < picks.size(); ++place) {
      if (has_sample[place]) continue;
      places.push_back(place);
      rest.push_back(picks[place]);
    }
    samples_.read_picks(
        {.ends = {last}, .range = last - first, .need = promql::Need::presence}, rest,
        [&](std::size_t place, std::span<const promql::Sample>) { has_sample[places[place]] = true; });
  };
  const Timeline& timeline = *view_.timeline;
  const promql::Millis end = std::min(scope_.end, timeline.start_of(view_.final_below) / millisecond);
  for (const Micros length : {store::day, store::hour, store::minute}) {
    const promql::Millis each = length / millisecond;
    const promql::Millis start = end - end % each - each;
    if (start < std::max(scope_.start, timeline.origin_unix / millisecond)) continue;
    look(start, start + each - 1);
    break;
  }
  look(scope_.start, scope_.end);
  std::vector<Pick> found;
  for (std::size_t place = 0; place < picks.size(); ++place) {
    if (has_sample[place]) found.push_back(picks[place]);
  }
  return found;
}

std::string LabelLists::series() {
  std::vector<Pick> found = with_samples(picks_);
  catalog_.sort(found, budget_);
  std::string text = "[";
  promql::Labels labels;
  for (const Pick& pick : found) {
    const std::size_t before = text.size();
    catalog_.labels_of(pick, labels);
    promql::append_labels(text.append(before > 1 ? "," : ""), labels);
    hold_.add(copies_of_text * (text.size() - before));
    budget_.spend(text.size() - before);
  }
  return text + ']';
}

// The first pass reads one series for each text, which nearly always has a sample. The second reads all that
// could still add one.
template <class TextsOf>
std::string LabelLists::list(TextsOf texts_of) {
  absl::flat_hash_set<std::string_view> found;
  absl::flat_hash_set<std::string_view> tried;
  promql::Labels labels;
  const auto for_each_text = [&](const Pick& pick, auto visit) {
    budget_.spend_on_series(0);
    catalog_.labels_of(pick, labels);
    texts_of(labels, visit);
  };
  for (const bool is_first : {true, false}) {
    if (!is_first && found.size() == tried.size()) break;
    std::vector<Pick> chosen;
    for (const Pick& pick : picks_) {
      bool adds = false;
      for_each_text(pick, [&](std::string_view text) {
        adds |= is_first ? tried.insert(text).second : !found.contains(text);
      });
      if (adds) chosen.push_back(pick);
    }
    for (const Pick& pick : with_samples(chosen))
      for_each_text(pick, [&](std::string_view text) { found.insert(text); });
  }
  std::vector<std::string_view> sorted(found.begin(), found.end());
  std::ranges::sort(sorted);
  std::string text = "[";
  for (const std::string_view one : sorted) {
    hold_.add(copies_of_text * one.size());
    text.append(text.size() > 1 ? "," : "").append(json_string(one));
  }
  return text + ']';
}

std::string LabelLists::label_names() {
  return list([](const promql::Labels& labels, auto add) {
    for (const auto& [name, value] : labels) add(name);
  });
}

std::string LabelLists::values_of(std::string_view label) {
  return list([&](const promql::Labels& labels, auto add) {
    if (const std::string_view value = promql::value_of(labels, label); !value.empty()) add(value);
  });
}

std::string metadata_of(const SeriesCatalog& catalog, std::string_view name, std::size_t limit) {
  std::vector<std::string> entries;
  for (const auto& [own, meaning] : catalog.campus_labels().sample_names) {
    const Metric* const metric = name.empty() || own == name ? catalog.definition_of(meaning) : nullptr;
    if (metric == nullptr || entries.size() == limit) continue;
    const bool is_count = meaning.figure == Figure::count || meaning.figure == Figure::band;
    entries.push_back(fmt::format(
        R"("{}":[{{"type":"gauge","help":{},"unit":{}}}])", own,
        json_string(fmt::format("{} of {}.", helps[static_cast<std::size_t>(meaning.figure)], metric->name)),
        json_string(is_count ? "" : metric->unit)));
  }
  return fmt::format("{{{}}}", fmt::join(entries, ","));
}

}  // namespace grove
