#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "nodes/api/health.h"
#include "results/selection.h"

namespace grove {

// Words that must all be in a sensor's name or its segment's, in any case.
class SensorSearch {
 public:
  // Throws UserError if the text is too long.
  explicit SensorSearch(std::string_view text);
  bool finds(const Campus& campus, SensorId sensor) const;

 private:
  std::vector<std::string> words_;
};

// The answer of /v1/sensors: each with its latest sample, and the farthest from its peers first.
class SensorList {
 public:
  struct Choice {
    Filter filter;
    SensorSearch search;
    bool only_outliers = false;
    std::size_t limit = 0;
  };

  // `now` is by the board's clock. Throws UserError for a filter that the campus cannot have.
  SensorList(const Health& health, const SampleBoard& board, Micros now, const Choice& choice);

  std::string json() const;
  std::string csv() const;
  std::string table() const;

 private:
  using Line = std::vector<std::string>;
  struct Row {
    SensorId sensor = 0;
    SampleBoard::Entry sample;
    std::optional<Peers> peers;
    std::optional<Round> outlier_since;

    double distance() const { return !sample.has_sample() ? -1 : peers ? peers->distance(sample.steps) : 0; }
  };

  nlohmann::ordered_json json_of(const Row& row) const;
  // Gives `take` the titles, and then the cells of each row.
  void for_each_line(const Line& columns, const std::function<void(Line)>& take) const;

  const Health& health_;
  Micros now_;
  std::vector<Row> rows_;
  std::size_t count_ = 0;
};

// The status's `sensors.outliers`.
nlohmann::ordered_json outliers_json(const Health& health);

}  // namespace grove
