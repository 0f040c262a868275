#pragma once

#include <optional>
#include <vector>

#include "results/catalog.h"
#include "results/chapter_cache.h"
#include "results/totals.h"

namespace grove {

// The sensors in service that have no reading in a round.
struct Missing {
  std::vector<SensorId> named;
  std::vector<std::uint64_t>
      unnamed;  // By series: how many more skipped, whose names were dropped on the way.
};

// Adds up the accepted partials of rounds, as of a view. Any thread may call it. Throws RoundsGone.
class RoundReader {
 public:
  static constexpr std::size_t max_table_cells = std::size_t{1} << 16;

  RoundReader(const Catalog& catalog, ChapterCache& cache) : catalog_(catalog), cache_(cache) {}

  const Catalog& catalog() const { return catalog_; }

  // The accepted partials of a chapter that overlap `rounds`, in the order of the log.
  std::vector<std::shared_ptr<const LoggedPartial>> partials(const Chapter& chapter, RoundRange rounds) const;

  // Reads as many of the first of `rounds` as fit a table, and at least one.
  void read_some(const View& view, RoundRange rounds, RoundTable& table) const;
  // The same with a column for each of these sorted series. A last column has a count if any series has one.
  void read_some(const View& view, RoundRange rounds, std::span<const SeriesId> series,
                 RoundTable& table) const;
  // Adds what the entries from `first_entry` on hold of the rounds to `totals`, which is by series.
  void add_up(const View& view, RoundRange rounds, std::vector<Totals>& totals,
              LogIndex first_entry = 0) const;
  std::optional<Round> last_with_reading(const View& view, RoundRange rounds) const;
  // The last round with a reading, final or not, leaving out those of wrong clocks.
  std::optional<Round> newest(const View& view) const;
  // The end of that round or of the final ones, whichever is later.
  Round newest_end(const View& view) const;
  Missing missing(const View& view, Round round) const;
  // The open rounds that entries after `index` have added to.
  std::vector<RoundRange> changed_since(const View& view, LogIndex index) const;

 private:
  template <class Visit>
  void for_each_partial(const View& view, RoundRange rounds, LogIndex first_entry, Visit visit) const;
  void read_ahead_of(const Chapter& chapter) const;
  std::optional<Round> bisect_for_last(const View& view, RoundRange rounds) const;

  const Catalog& catalog_;
  ChapterCache& cache_;
};

}  // namespace grove
