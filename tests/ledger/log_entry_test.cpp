#include "protocol/ledger/log_entry.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "support/partials.h"

namespace grove {
namespace {

Partial noisy_partial(SeriesId series_count, RoundRange rounds) {
  std::vector<CoverSeries> series;
  series.reserve(series_count);
  for (SeriesId id = 0; id < series_count; ++id) series.push_back({id, 1, 16'500});
  Partial partial{rounds, make_cover(testing::sensor_range(0, series_count), 0, series)};
  std::minstd_rand random(rounds.first);
  pack_records(partial, [&](std::size_t, std::uint32_t) {
    const Uint128 value = 6000 + random() % 15;
    return Record{1, value, value * value};
  });
  return partial;
}

Bytes checkpoint_of(const EntryReader& reader) {
  Bytes bytes;
  ByteWriter out(bytes);
  reader.save(out);
  return bytes;
}

// Logs one partial of all the series in each entry. Returns the rounds that the first chapter had.
Round rounds_in_a_chapter(SeriesId series_count, Round rounds_each) {
  Partial partial = noisy_partial(series_count, {0, rounds_each});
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

// The leader applies an entry while it has written later ones, and may be asked for a checkpoint after any.
TEST(EntryReader, ALeaderThatKeepsItsOwnEntriesHasTheCheckpointsOfAFollower) {
  EntryWriter writer;
  std::deque<std::pair<Bytes, OwnEntry>> unapplied;
  EntryReader leader;
  EntryReader follower;
  const auto apply = [&](const Bytes& bytes, OwnEntry& own) {
    const LogEntry kept = leader.read(bytes, nullptr, &own);
    const LogEntry decoded = follower.read(bytes);
    EXPECT_EQ(EntryWriter().write(1, 0, kept.commands), EntryWriter().write(1, 0, decoded.commands));
    EXPECT_EQ(checkpoint_of(leader), checkpoint_of(follower));
  };
  for (Round first = 0; first < 2 * EntryWriter::max_chapter_entries; ++first) {
    OwnEntry own{2,
                 {noisy_partial(20, {3 * first, 3 * first + 3}), DoubtClock{5},
                  noisy_partial(2, {first, first + 1 + first % 2})}};
    Bytes bytes = writer.write(own, 0);
    unapplied.emplace_back(std::move(bytes), std::move(own));
    // An earlier leader's entry comes first, and must leave the kept one alone.
    if (first == 0) apply(EntryWriter().write(1, 0, {noisy_partial(9, {0, 5})}), unapplied.front().second);
    for (; unapplied.size() > first % 4; unapplied.pop_front())
      apply(unapplied.front().first, unapplied.front().second);
  }
}

}  // namespace
}  // namespace grove
