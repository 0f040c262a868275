#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "nodes/promql/answer.h"
#include "nodes/promql/parser.h"
#include "nodes/samples/catalogs.h"
#include "nodes/samples/label_lists.h"
#include "results/two_floors.h"

namespace grove {

// One reader of the query API, at one view.
class Asker {
 public:
  using Points = std::map<promql::Millis, double>;
  // By their labels, such as t,floor=1.
  using Answer = std::map<std::string, Points>;

  explicit Asker(LoggedCampus& logged, const std::optional<TagChoice>& limit = {},
                 std::size_t max_bytes = std::size_t{128} << 20)
      : view_(logged.view()), budget_(max_bytes, [] {}) {
    keep_to_limit(view_, limit ? &*limit : nullptr);
    catalog_ = Catalogs().of(view_, limit ? &*limit : nullptr);
  }

  const View& view() const { return view_; }
  promql::Millis time_of(Round round) const { return view_.timeline->start_of(round) / millisecond; }

  Answer ask(std::string_view text, promql::Steps steps, promql::Millis lookback = 1) {
    const promql::Query query{promql::parse(text), steps, lookback, /*is_instant=*/false};
    StoredSamples samples(view_, *catalog_, budget_);
    const auto json = nlohmann::json::parse(promql::answer_to(query, samples, budget_));
    Answer answer;
    for (const auto& series : json["data"]["result"]) {
      std::string name = series["metric"].value("__name__", "");
      for (const auto& [label, value] : series["metric"].items()) {
        if (label != "__name__") name += "," + label + "=" + value.get<std::string>();
      }
      for (const auto& point : series["values"])
        answer[name][std::llround(point[0].get<double>() * 1000)] = std::stod(point[1].get<std::string>());
    }
    return answer;
  }
  std::map<std::string, double> at(Round round, std::string_view text, promql::Millis lookback = 1) {
    std::map<std::string, double> values;
    for (const auto& [name, points] : ask(text, {time_of(round)}, lookback))
      values[name] = points.begin()->second;
    return values;
  }

  StoredSamples::Cost cost_at(Round round, std::string_view text) {
    const promql::Query query{promql::parse(text), {time_of(round)}, 1};
    return StoredSamples(view_, *catalog_, budget_).cost_of(query.reads().front());
  }

  bool is_final_at(Round round, std::string_view text) {
    const promql::Query query{promql::parse(text), {time_of(round)}, 1};
    return StoredSamples(view_, *catalog_, budget_).is_final(query.reads().front());
  }

  std::string label_names(const LabelLists::Scope& scope = {}) {
    return LabelLists(scope, view_, *catalog_, budget_).label_names();
  }
  std::string values_of(std::string_view label, const LabelLists::Scope& scope = {}) {
    return LabelLists(scope, view_, *catalog_, budget_).values_of(label);
  }
  std::string metadata() const { return metadata_of(*catalog_, "", SIZE_MAX); }

 private:
  View view_;
  std::shared_ptr<const SeriesCatalog> catalog_;
  promql::Budget budget_;
};

}  // namespace grove
