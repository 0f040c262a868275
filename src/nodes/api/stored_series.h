#pragma once

#include "nodes/api/series_figures.h"
#include "nodes/remote_read/read_response.h"
#include "nodes/remote_read/steps.h"

namespace grove {

class MeterTable;

// Answers one query of a remote read from the stored results. Keeps the references.
class StoredSeries {
 public:
  // Prometheus asks about every metric that it is asked for, and for scraped series too.
  static bool may_answer(const remote_read::ReadQuery& query);

  // For a refusal: the queries that need no single rounds.
  static constexpr std::string_view other_ways =
      "A selector without a range gives each step's exact figures. Over a range, so do sum_over_time of the "
      "counts, max_over_time of grove_max and min_over_time of grove_min";

  // Throws UserError if it cannot be answered exactly.
  StoredSeries(const remote_read::ReadQuery& query, Micros lookback, const View& view, Selection& selection);

  // At most. A series counts for as many samples as take the memory of its labels.
  std::size_t sample_count() const;
  bool is_by_round() const { return is_by_round_; }
  std::vector<remote_read::TimeSeries> read();

 private:
  struct Window {
    Micros time = 0;  // Of its point.
    Round closes_at = 0;
  };
  struct BandLine {
    RowBands::Band band;
    std::vector<remote_read::Sample> points;
  };
  // The series of one group, as they grow.
  struct Lines {
    std::vector<std::vector<remote_read::Sample>> of_kinds;
    std::vector<BandLine> of_bands;
  };

  remote_read::Labels labels(const Selection::Group& group) const;
  bool wants(const Selection::Group& group) const;
  bool needs_each_round() const;
  void require_single_rounds() const;
  RoundRange rounds_of(const remote_read::Steps& steps, std::size_t index) const;
  // Calls `read` with rounds_ and windows_ filled, for one table at a time.
  void for_each_table(const std::function<void()>& read);
  void read_groups(std::span<const std::uint32_t> places);
  void read_table(std::span<const std::uint32_t> places, const ChosenColumns& columns,
                  std::span<Lines> lines);
  void add_point(Micros time, const SeriesFigures& figures, Lines& lines) const;
  void find_units();
  void add_units();
  // If the query wants it. It ends the series after each run of points.
  void offer(const char* name, remote_read::Labels labels, std::vector<remote_read::Sample> points);

  const remote_read::ReadQuery& query_;
  const View& view_;
  Selection& selection_;
  std::vector<remote_read::Steps> steps_;
  RoundRange stored_;
  std::vector<UnitConverter> converters_;  // By metric.
  std::vector<SeriesFigures::Kind> kinds_;
  std::map<std::string, std::string> newest_units_;          // By metric.
  std::map<remote_read::Labels, RoundSet> rounds_of_units_;  // If the query wants them.
  std::shared_ptr<MeterTable> meters_;                       // Null unless the query wants their figures.
  bool wants_bands_;
  bool is_by_round_ = false;  // Each round is a point, and not each step.
  std::vector<std::uint32_t> places_;
  std::vector<RoundRange> rounds_;
  std::vector<Window> windows_;  // For each of those.
  std::vector<remote_read::TimeSeries> found_;
};

}  // namespace grove
