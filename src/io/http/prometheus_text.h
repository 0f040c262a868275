#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace grove {

// Writes Prometheus's text format.
class PrometheusText {
 public:
  static constexpr const char* content_type = "text/plain; version=0.0.4; charset=utf-8";
  using Labels = std::vector<std::pair<std::string, std::string>>;

  // Starts a metric, which is a counter if its name ends in _total and otherwise a gauge.
  void metric(std::string_view name, std::string_view help);
  // Adds to the last metric. Values of labels may be any text.
  void sample(double value, const Labels& labels = {});
  // A metric with one sample.
  void single(std::string_view name, std::string_view help, double value);

  const std::string& text() const& { return text_; }
  std::string text() && { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

// A valid name of a label for any text: a byte that is no letter, digit or _ becomes _ and its hex.
std::string label_name(std::string_view prefix, std::string_view text);

}  // namespace grove
