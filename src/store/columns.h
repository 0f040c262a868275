#pragma once

#include <memory>
#include <numeric>

#include "store/cells.h"

namespace grove::store {

// The series that a query reads, and the column to which each is added. Sums are in steps, so the series of a
// column must have the same definition of their metric. A copy is cheap.
class Columns {
 public:
  struct Member {
    SeriesId series;
    std::uint32_t column;
  };

  Columns(std::vector<Member> members, std::size_t count);
  static Columns each_of(std::span<const SeriesId> series);
  // Each of the series before this one.
  static Columns first(std::size_t series_end) {
    std::vector<SeriesId> series(series_end);
    std::iota(series.begin(), series.end(), 0);
    return each_of(series);
  }
  static Columns sum_of(std::span<const SeriesId> series);

  std::size_t count() const { return count_; }
  // In order of series.
  std::span<const Member> members() const { return *members_; }

  bool operator==(const Columns& other) const;

 private:
  std::shared_ptr<const std::vector<Member>> members_;
  std::size_t count_;
};

}  // namespace grove::store
