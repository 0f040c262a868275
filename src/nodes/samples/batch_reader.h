#pragma once

#include "nodes/samples/figure_table.h"
#include "nodes/samples/read_plan.h"

namespace grove {

// Reads the samples of some series that need the same stretches of rounds. Keeps the references.
class BatchReader {
 public:
  using Pick = SeriesCatalog::Pick;
  using Samples = std::vector<promql::Sample>;
  // A pick, and where its samples go.
  using Job = std::pair<Pick, Samples*>;

  // A table has at most so many cells, so that it stays in the processor's cache.
  static constexpr std::size_t table_cells = 1 << 14;

  BatchReader(const View& view, FigureTable& table, promql::Budget& budget)
      : samples_(view), table_(table), of_samples_(budget) {}

  // Appends the samples in order of time. The memory of their lists counts for as long as the reader lasts.
  void read(ReadPlan::Way way, std::span<const RoundRange> stretches, std::span<const Job> jobs);

 private:
  void choose(std::span<const Job> jobs);
  void note_times();
  void add_rows(std::span<const Job> jobs, ReadPlan::Way way);
  void make_room(Samples& samples, std::size_t more);
  void read_totals(std::span<const RoundRange> windows, std::span<const Job> jobs, ReadPlan::Way way);
  void read_minutes_and_hours(std::span<const RoundRange> stretches, std::span<const Job> jobs);
  void read_single_rounds(std::span<const RoundRange> stretches, std::span<const Job> jobs);
  void read_latest(std::span<const RoundRange> stretches, std::span<const Job> jobs);
  void search(std::span<const RoundRange> stretches, std::span<const Job> jobs, bool is_first);
  void search_on(std::span<const RoundRange> stretches, std::span<const Job> jobs);

  SampleRounds samples_;
  FigureTable& table_;
  std::vector<Pick> picks_;
  std::vector<promql::Millis> times_;  // By row.
  std::size_t sample_bytes_ = 0;
  promql::Budget::Hold of_samples_;
};

}  // namespace grove
