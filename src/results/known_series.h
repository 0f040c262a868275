#pragma once

#include "results/view.h"

namespace grove {

// The series that a reader sees. An event's id goes by their ranks, since ids would tell of other series.
struct RankedSeries {
  static RankedSeries of(const View& view);

  std::size_t size() const { return checks->size() - 1; }
  SeriesId id_at(std::size_t rank) const { return visible ? (*visible)[rank] : rank; }
  std::size_t rank_of(SeriesId id) const;

  HistoryId history = 0;
  std::shared_ptr<const std::vector<SeriesId>> visible;      // Null if all are.
  std::shared_ptr<const std::vector<std::uint32_t>> checks;  // Of the names of the first 0, 1, 2 and so on.
  std::vector<std::size_t> sizes;                            // At first, and after each edit that added any.
  std::vector<Fork> forks;
};

// The series that an event's id speaks of. Edits only append series, but a restore undoes the last edits, and
// others may take their place. So it has a mark for each of the last ones.
class KnownSeries {
 public:
  static constexpr std::size_t max_marks = 16;

  explicit KnownSeries(const RankedSeries& series);
  // Throws MalformedInput.
  explicit KnownSeries(ByteReader& in);
  void save(ByteWriter& out) const;

  std::size_t size() const { return marks_.back().size; }
  // How many of the first series it knows. Throws UserError if that cannot be told.
  std::size_t shared_with(const RankedSeries& series) const;

 private:
  struct Mark {
    std::size_t size = 0;
    std::uint64_t check = 0;
  };

  HistoryId history_ = 0;
  std::vector<Mark> marks_;
};

UserError id_of_other_series();

}  // namespace grove
