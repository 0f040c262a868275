#pragma once

#include <mutex>
#include <vector>

#include "results/chapter_decoder.h"
#include "results/totals.h"

namespace grove {

// The sums of every series in a long run of rounds, as of some entry of the log. When readings are late, a
// round lies in many chapters, and each of those holds many rounds. Readers then add each chapter to a sheet
// once, and take their tables from it. Any thread may call it.
class Sheet {
 public:
  struct Shape {
    std::size_t series_count = 0;
    bool has_extremes = false;

    static Shape of(const Campus& campus) { return {campus.series.size(), campus.has_extremes()}; }

    std::size_t bytes_per_round() const;
    void start_table(RoundRange rounds, RoundTable& table) const;
    bool operator==(const Shape&) const = default;
  };

  Sheet(RoundRange rounds, Shape shape) : rounds_(rounds), shape_(shape) {}

  RoundRange rounds() const { return rounds_; }
  Shape shape() const { return shape_; }

  // It has the entries before this one.
  LogIndex next_entry() const;
  // Several readers may give the same entries. Each must leave out none after a next_entry() that it has
  // seen.
  void add(const DecodedEntry& entry);
  void note_complete_before(LogIndex entry);
  // Fills a table of its shape whose rounds it has. Returns next_entry() as of that moment.
  LogIndex copy_to(RoundTable& table) const;

 private:
  // Most sums fit 64 bits, so the upper halves take memory only once one does not.
  struct Halves {
    std::uint64_t sum = 0;
    std::uint64_t sum_squares = 0;
  };

  Sums sums_at(std::size_t cell) const;
  void store(std::size_t cell, const Sums& sums);

  const RoundRange rounds_;
  const Shape shape_;

  mutable std::mutex mutex_;
  LogIndex next_entry_ = 0;
  // By round and then series, or empty while all would be.
  std::vector<std::uint32_t> counts_;
  std::vector<Halves> lower_;
  std::vector<Halves> upper_;
  std::vector<Extremes> extremes_;
};

}  // namespace grove
