#pragma once

#include <optional>
#include <vector>

#include "results/catalog.h"
#include "results/chapter_cache.h"
#include "results/folds.h"
#include "results/sheet_cache.h"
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

  RoundReader(const Catalog& catalog, ChapterCache& cache, SheetCache& sheets, const Folds& folds)
      : catalog_(catalog), cache_(cache), sheets_(sheets), folds_(folds) {}

  const Catalog& catalog() const { return catalog_; }

  // As ChapterCache does.
  void for_each_entry(const Chapter& chapter, RoundRange rounds, LogIndex first_entry,
                      const ChapterCache::Visit& visit) const;

  // Reads some of the first of `rounds`: at least one, and no more than fit a table.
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
  // Where some rounds are best read from: a sheet, or else these chapters.
  struct Source {
    RoundRange rounds;
    std::shared_ptr<Sheet> sheet;
    std::vector<Chapter> chapters;
    bool is_scattered = false;  // The chapters do not follow each other in the log.
  };

  Source chapters_of(RoundRange rounds, LogIndex first_entry = 0) const;
  // For the first of `rounds`, and some that follow.
  Source best_source(const View& view, RoundRange rounds) const;
  template <class Visit>
  void for_each_entry(const View& view, const Source& source, LogIndex first_entry, Visit visit) const;
  template <class Visit>
  void for_each_partial(const View& view, const Source& source, LogIndex first_entry, Visit visit) const;
  void read_chapters(const View& view, const Source& source, LogIndex first_entry, RoundTable& table) const;
  void add_chapters(const View& view, const Source& source, LogIndex first_entry, RoundTable& table) const;
  // Reads some of the first of `rounds` if a fold has them, and returns whether it did.
  bool read_fold(const View& view, RoundRange rounds, RoundTable& table) const;
  void read_sheet(const View& view, const Source& source, RoundTable& table) const;
  void bring_up_to_date(const View& view, Sheet& sheet) const;
  // Takes out what the entries between the view and `end_entry` have added. False if that is an extreme.
  bool rewind(const View& view, LogIndex end_entry, RoundTable& table) const;
  void read_ahead_of(const Chapter& chapter) const;
  std::optional<Round> bisect_for_last(const View& view, RoundRange rounds) const;

  const Catalog& catalog_;
  ChapterCache& cache_;
  SheetCache& sheets_;
  const Folds& folds_;
};

}  // namespace grove
