#pragma once

#include <optional>
#include <vector>

#include "results/catalog.h"
#include "results/chapter_cache.h"
#include "results/totals.h"

namespace grove {

// Adds up the accepted partials of rounds, as of a view. Any thread may call it. Throws RoundsGone.
class RoundReader {
 public:
  static constexpr std::size_t max_table_cells = std::size_t{1} << 16;

  RoundReader(const Catalog& catalog, ChapterCache& cache) : catalog_(catalog), cache_(cache) {}

  const Catalog& catalog() const { return catalog_; }

  // Reads as many of the first of `rounds` as fit a table, and at least one.
  void read_some(const View& view, RoundRange rounds, RoundTable& table) const;
  // Adds the rounds to `totals`, which is by series.
  void add_up(const View& view, RoundRange rounds, std::vector<Totals>& totals) const;
  std::optional<Round> last_with_reading(const View& view, RoundRange rounds) const;
  // The sensors in service that have no reading in any of the rounds.
  std::vector<SensorId> missing(const View& view, RoundRange rounds) const;
  // The open rounds that entries after `index` have added to.
  std::vector<RoundRange> changed_since(const View& view, LogIndex index) const;

 private:
  template <class Visit>
  void for_each_partial(const View& view, RoundRange rounds, Visit visit) const;

  const Catalog& catalog_;
  ChapterCache& cache_;
};

bool has_reading(std::span<const Totals> row);

}  // namespace grove
