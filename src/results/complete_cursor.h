#pragma once

#include <string>
#include <string_view>

#include "results/known_series.h"
#include "results/selection.h"

namespace grove {

// How far a stream of complete rows has come in each group. A group goes by its first series. A series that
// it has not met begins at the stream's start, since after a restore an edit can add one to rounds that all
// others have passed.
class CompleteCursor {
 public:
  // Groups that are all due for the same rounds.
  struct Batch {
    std::vector<std::uint32_t> places;
    RoundRange rounds;
  };
  using Groups = std::span<const Selection::Group>;

  static constexpr std::size_t max_text_bytes = 16 << 20;

  CompleteCursor(Round start, RankedSeries series);
  // From what text() gave. Throws UserError.
  CompleteCursor(std::string_view text, RankedSeries series);

  // The furthest round, `.~`, a code of all rounds if they differ, `~`, and a code of the start, the known
  // series and their grouping.
  std::string text(Groups groups) const;

  // Call it after each edit. Throws UserError.
  void follow(RankedSeries series);

  // For groups that an edit of tags can change, since their rows would then come twice or never. Call it at
  // the start and after follow(). Throws UserError if a series has changed its group since the last call, or
  // the id.
  void require_same_groups(Groups groups);

  // The earliest rounds that are due, or nothing. `complete_below` is by group.
  std::optional<Batch> next(Groups groups, std::span<const Round> complete_below) const;
  void advance(Groups groups, std::span<const std::uint32_t> places, Round round);
  // How far the groups have come. A batch without places is of series that a restore has undone.
  std::vector<Batch> sent(Groups groups) const;

 private:
  // The round of the series from this rank up to the next run's.
  struct Run {
    std::size_t first = 0;
    Round round = 0;
  };

  // A check of how the series of the first ranks are grouped.
  struct Grouping {
    std::size_t series;
    std::uint32_t check;

    GROVE_FIELDS(series, check)
  };

  std::uint32_t check_of(Groups groups, std::size_t series) const;
  Round of(const Selection::Group& group) const {
    return group.series.front() < by_series_.size() ? by_series_[group.series.front()] : start_;
  }
  void set(SeriesId series, Round round);
  void read_runs(std::string_view text);
  std::vector<Run> runs_of(Groups groups) const;
  void place_runs();

  Round start_ = 0;
  RankedSeries series_;
  KnownSeries known_;
  Trailing<Grouping> grouping_;
  std::vector<Round> by_series_;
  // Of known series that a restore has undone. They are kept until an edit adds those or others.
  std::vector<Run> unplaced_;
};

}  // namespace grove
