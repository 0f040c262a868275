#include "protocol/ledger/log_entry.h"

#include <gtest/gtest.h>

#include "support/partials.h"

namespace grove {
namespace {

// Logs one partial of all the series in each entry. Returns the rounds that the first chapter had.
Round rounds_in_a_chapter(SeriesId series_count, Round rounds_each) {
  std::vector<CoverSeries> series;
  series.reserve(series_count);
  for (SeriesId id = 0; id < series_count; ++id) series.push_back({id, 1, 16'500});
  Partial partial{{0, rounds_each}, make_cover(testing::sensor_range(0, series_count), 0, series)};
  pack_records(partial, [](std::size_t, std::uint32_t) { return Record{1, 7, 49}; });

  EntryWriter writer;
  EntryReader reader;
  CoverRef first_cover;
  for (;; partial.rounds = {partial.rounds.end, partial.rounds.end + rounds_each}) {
    const LogEntry entry = reader.read(writer.write(1, 0, {partial}));
    const CoverRef& cover = std::get<Partial>(entry.commands.at(0)).cover;
    if (partial.rounds.first == 0) first_cover = cover;
    if (partial.rounds.first > 0 && entry.opens_chapter) return partial.rounds.first;
    // The ledger keeps what it has worked out about a cover for as long as the reader gives it the same one.
    EXPECT_EQ(cover, first_cover);
  }
}

TEST(EntryWriter, AChapterHoldsHundredsOfRoundsHoweverManySeriesThereAre) {
  for (const SeriesId series : {500, 5000}) {
    const Round rounds = rounds_in_a_chapter(series, 64);
    EXPECT_GT(rounds, 500) << series;
    EXPECT_LT(rounds, 2000) << series;
  }
}

TEST(EntryWriter, AChapterOfSmallEntriesEndsByTheirNumber) {
  EXPECT_EQ(rounds_in_a_chapter(2, 1), EntryWriter::max_chapter_entries);
}

}  // namespace
}  // namespace grove
