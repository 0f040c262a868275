#include "nodes/promql/answer.h"

#include <fmt/format.h>

#include "model/campus/json_value.h"
#include "nodes/promql/evaluator.h"
#include "nodes/promql/literals.h"
#include "nodes/promql/series_list.h"

namespace grove::promql {
namespace {

constexpr std::string_view success_start = R"({"status":"success","data":)";

// The text of a result, which counts against the budget as it grows.
class ResultText {
 public:
  ResultText(std::string_view type, Budget& budget) : budget_(budget), hold_(budget) {
    text_.append(success_start).append(R"({"resultType":")").append(type).append(R"(","result":[)");
  }

  std::string finish() && { return std::move(text_.append("]}}")); }

  // The whole result of a scalar or a string.
  void add_only(Millis time, std::string_view value) {
    append_seconds(text_, time);
    text_.append(",").append(json_string(value));
  }

  void add_instant(const Labels& labels, Sample sample) {
    begin_series(labels, R"(,"value":)");
    add_point(sample);
    text_ += '}';
  }

  void begin_range(const Labels& labels) { begin_series(labels, R"(,"values":[)"); }
  void add_point(Sample sample) {
    constexpr std::size_t longest_point = 64;
    constexpr std::size_t work_per_point = 16;
    budget_.spend(work_per_point);
    make_room(longest_point);
    text_ += text_.back() == ']' ? ",[" : "[";
    append_seconds(text_, sample.time);
    text_ += ",\"";
    append_value(text_, sample.value);
    text_ += "\"]";
  }
  void end_range() { text_ += "]}"; }

 private:
  void begin_series(const Labels& labels, std::string_view key) {
    labels_ = text_.back() == '}' ? R"(,{"metric":)" : R"({"metric":)";
    append_labels(labels_, labels);
    budget_.spend(labels_.size());
    make_room(labels_.size() + key.size());
    text_.append(labels_).append(key);
  }

  // The text is there twice while it moves.
  void make_room(std::size_t bytes) {
    if (text_.size() + bytes <= text_.capacity()) return;
    const std::size_t capacity = 2 * (text_.size() + bytes);
    hold_.raise_to(text_.size() + capacity);
    text_.reserve(capacity);
  }

  Budget& budget_;
  Budget::Hold hold_;
  std::string text_;
  std::string labels_;
};

std::string answer_at_instant(const Query& query, Evaluator& evaluator, Budget& budget) {
  constexpr std::array type_names{"scalar", "vector", "matrix", "string"};
  const Expression& expression = query.expression;
  const Millis time = query.steps.first;
  ResultText out(type_names[static_cast<std::size_t>(expression.type)], budget);
  if (expression.type == Type::vector) {
    evaluator.vector(expression, query.steps,
                     [&](Series& series) { out.add_instant(series.labels, {time, series.values.front()}); });
  } else if (expression.type == Type::range) {
    evaluator.samples(expression, query.steps, [&](Labels& labels, std::span<const Sample> samples) {
      out.begin_range(labels);
      for (const Sample sample : samples) out.add_point(sample);
      out.end_range();
    });
  } else {
    std::string value = expression.text;
    if (expression.type == Type::scalar)
      append_plain(value = "", evaluator.scalar(expression, query.steps).front());
    out.add_only(time, value);
  }
  return std::move(out).finish();
}

std::string answer_over_range(const Query& query, Evaluator& evaluator, Budget& budget) {
  SeriesList all(budget);
  if (query.expression.type == Type::vector) {
    // So that an answer whose text cannot fit fails before all of it is worked out.
    constexpr std::size_t least_bytes_per_point = 24;
    Budget::Hold for_text(budget);
    evaluator.vector(query.expression, query.steps, [&](Series& series) {
      for_text.add(std::ranges::count_if(series.values, has_value) * least_bytes_per_point);
      all.add(series);
    });
  } else {
    Series only{{}, evaluator.scalar(query.expression, query.steps)};
    all.add(only);
  }
  std::ranges::sort(all.series, {}, &Series::labels);
  ResultText out("matrix", budget);
  for (const auto& [labels, values] : all.series) {
    out.begin_range(labels);
    for (std::size_t step = 0; step < values.size(); ++step) {
      if (has_value(values[step])) out.add_point({query.steps.at(step), values[step]});
    }
    out.end_range();
  }
  return std::move(out).finish();
}

}  // namespace

std::string answer_to(const Query& query, SampleSource& source, Budget& budget) {
  Evaluator evaluator(query, source, budget);
  return query.is_instant ? answer_at_instant(query, evaluator, budget)
                          : answer_over_range(query, evaluator, budget);
}

std::string success_with(std::string_view data) { return fmt::format("{}{}}}", success_start, data); }

std::string failure_with(int http_status, std::string_view message) {
  const char* type = "bad_data";
  if (http_status == 404) type = "not_found";
  if (http_status == 422) type = "execution";
  if (http_status >= 500) type = http_status == 503 ? "unavailable" : "internal";
  return fmt::format(R"({{"status":"error","errorType":"{}","error":{}}})", type, json_string(message));
}

void append_labels(std::string& out, const Labels& labels) {
  out += '{';
  for (const auto& [name, value] : labels)
    out.append(out.back() == '{' ? "\"" : ",\"").append(name).append("\":").append(json_string(value));
  out += '}';
}

}  // namespace grove::promql
