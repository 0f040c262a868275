#pragma once

#include <mutex>
#include <vector>

#include "results/index_file.h"
#include "results/round_reader.h"

namespace grove {

// Exact totals over windows of several lengths, so that a long range is added up from a few of them.
//
// They follow the log and not finality: each chapter, once closed, is added to the windows that it touches,
// however old, and the stored mark says how far that has come. A read takes what is stored and corrects it by
// the entries between the mark and its view. So open rounds cost no memory, and a backlog is added once.
class Summaries {
 public:
  // A level whose windows hold fewer rounds is left out: it would be nearly as large as the log.
  static constexpr Micros min_rounds_per_summary = 32;

  // The folds see each entry that the summaries take.
  Summaries(IndexFile& file, const RoundReader& reader, Folds& folds)
      : file_(file), reader_(reader), folds_(folds) {}

  // For one thread at a time. After a restore to `state`, the log may not go on as it did before.
  void restore(const View& state, bool index_is_whole);
  // Returns true if there is more to do.
  bool step(const View& view);

  // For any thread. The totals by series of any rounds, open ones too. Throws RoundsGone.
  std::vector<Totals> total(const View& view, RoundRange rounds) const;

 private:
  // Whether the stored summaries are of this log.
  enum class Standing : std::uint8_t { unknown, valid, invalid };

  Standing standing(const View& view) const;
  void start_again(const View& view);
  // Adds `rounds` from the levels below `level_end`, and from the log.
  void add(const View& view, std::size_t level_end, RoundRange rounds, std::vector<Totals>& totals) const;
  void add_whole_windows(const View& view, std::size_t level, RoundRange rounds,
                         std::vector<Totals>& totals) const;
  // Adds whole windows as two halves, or one from the levels below.
  void add_in_parts(const View& view, std::size_t level, RoundRange rounds,
                    std::vector<Totals>& totals) const;
  // Adds most of one of the shortest windows as its summary less the other rounds, which reads less of the
  // log. Returns false, with nothing added, if `rounds` is not that or the campus has extremes.
  bool add_by_difference(const View& view, RoundRange rounds, std::vector<Totals>& totals) const;

  IndexFile& file_;
  const RoundReader& reader_;
  Folds& folds_;
  Round sure_below_ = 0;  // The days before it were final at the last restore, in whichever log.

  mutable std::mutex standing_mutex_;
  mutable Standing standing_ = Standing::unknown;
};

}  // namespace grove
