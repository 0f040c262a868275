#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <vector>

#include "results/index_file.h"
#include "results/round_reader.h"

namespace grove {

// Exact totals of final rounds over windows of several lengths, so that a long range is added up from a few
// of them. They follow the clock, as users' windows do, and empty ones are not stored.
class Summaries {
 public:
  static constexpr std::array<Micros, summary_levels> lengths = {5 * second, 60 * second, 600 * second,
                                                                 3600 * second, 86400 * second};
  // A level whose windows hold fewer rounds is left out: it would be nearly as large as the log.
  static constexpr Micros min_rounds_per_summary = 32;
  static constexpr std::size_t max_summaries_per_step = 64;

  Summaries(IndexFile& file, const RoundReader& reader) : file_(file), reader_(reader) {}

  // For one thread at a time.
  void forget_from(Round round);
  // Returns true if there is more to do.
  bool step(const View& view);

  // For any thread. The totals of final rounds, by series. Throws RoundsGone.
  std::vector<Totals> total(const View& view, RoundRange rounds) const;

 private:
  bool step_level(const View& view, std::size_t level);
  // Adds `rounds` from the levels below `level_end`, and from the log.
  void add(const View& view, std::size_t level_end, RoundRange rounds, std::vector<Totals>& totals) const;
  // Adds most of one of the shortest windows as its summary less the other rounds, which reads less of the
  // log. Returns false, with nothing added, if `rounds` is not that.
  bool add_by_difference(const View& view, RoundRange rounds, std::vector<Totals>& totals) const;

  IndexFile& file_;
  const RoundReader& reader_;
  std::optional<Round> forget_from_ = no_round;  // Set until the file has been trimmed and read.
  std::array<std::atomic<Round>, summary_levels> done_below_{};
};

}  // namespace grove
