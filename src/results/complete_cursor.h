#pragma once

#include <string>
#include <string_view>

#include "results/selection.h"

namespace grove {

// How far a stream of complete rows has come in each group. A group goes by its first series, which edits
// keep.
class CompleteCursor {
 public:
  // Groups that are all due for the same rounds.
  struct Batch {
    std::vector<std::uint32_t> places;
    RoundRange rounds;
  };
  using Groups = std::span<const Selection::Group>;

  static constexpr std::size_t max_text_bytes = 16 << 20;

  explicit CompleteCursor(Round start) : rest_(start) {}
  // From what text() gave. Throws UserError.
  CompleteCursor(std::string_view text, std::size_t series_count);
  CompleteCursor(std::string_view text, const View& view);

  // The round that every group has reached. If they differ: the furthest one, a dot, and a code of all.
  std::string text(Groups groups) const;
  // For a limited reader, it numbers only the series that the reader sees, and ends with a check of those.
  std::string text(Groups groups, const View& view) const;

  // The earliest rounds that are due, or nothing. `complete_below` is by group.
  std::optional<Batch> next(Groups groups, std::span<const Round> complete_below) const;
  void advance(Groups groups, std::span<const std::uint32_t> places, Round round);

 private:
  Round of(const Selection::Group& group) const {
    return group.series.front() < by_series_.size() ? by_series_[group.series.front()] : rest_;
  }

  std::vector<Round> by_series_;
  Round rest_ = 0;  // Of the series after those.
};

}  // namespace grove
