#include "results/chapter_cache.h"

#include <gtest/gtest.h>

#include "protocol/ledger/log_entry.h"

namespace grove {
namespace {

// Each entry is a chapter.
struct CountingLog : LogReader {
  LogIndex first_index() const override { return 1; }
  bool read(LogIndex first, LogIndex /*end*/, const Visit& visit) const override {
    ++reads;
    visit(first, EntryWriter().write(1, 0, {}));
    return true;
  }

  mutable unsigned reads = 0;
};

TEST(ChapterCache, KeepsChaptersThatAreStillReadAndTheLastOne) {
  const CountingLog log;
  Turns turns;
  ChapterCache cache(log, turns);
  const auto is_cached = [&](LogIndex index) {
    const unsigned before = log.reads;
    cache.for_each_entry({.first = index, .end = index + 1}, {0, 1}, 0, nullptr,
                         [](const auto&) { return true; });
    return log.reads == before;
  };
  for (const LogIndex index : {1, 2, 3}) EXPECT_FALSE(is_cached(index));
  for (int check = 0; check < 10; ++check) {
    cache.drop_idle();
    EXPECT_TRUE(is_cached(2) && is_cached(3));
  }
  EXPECT_FALSE(is_cached(1));

  for (int check = 0; check < 10; ++check) cache.drop_idle();
  EXPECT_TRUE(is_cached(1));
  EXPECT_FALSE(is_cached(3));
}

// Readings of single sensors, which take a few bytes in the log and hundreds once decoded.
std::vector<Command> late_readings() {
  Supplement supplement;
  for (SensorId sensor = 0; sensor < 4000; ++sensor) {
    Partial& partial = supplement.partials.emplace_back(RoundRange{0, 1});
    partial.cover = make_cover(*SensorSet::from_disjoint({{sensor, sensor + 1}}), 0, {{0, 1, 100}});
    pack_records(partial, [](std::size_t, std::uint32_t) { return Record{1, 2, 4}; });
  }
  return {supplement};
}

// Every entry has those, in chapters of any length.
struct LateLog : LogReader {
  LogIndex first_index() const override { return 1; }
  bool read(LogIndex first, LogIndex end, const Visit& visit) const override {
    for (LogIndex index = first; index < end; ++index) visit(index, entry);
    return true;
  }

  Bytes entry = EntryWriter().write(1, 0, late_readings());
};

TEST(Chapters, EndByTheirDecodedSize) {
  EntryWriter writer;
  ChapterDecoder decoder;
  do {
    decoder.decode({}, 1, writer.write(1, 0, late_readings()), nullptr);
  } while (!writer.opens_chapter());
  EXPECT_LT(decoder.decoded_bytes(), 2 * EntryWriter::max_chapter_bytes);
}

TEST(ChapterCache, IsBoundedInBytesAndStillGivesAllOfAnOversizedChapter) {
  const LateLog log;
  Turns turns;
  ChapterCache cache(log, turns);
  constexpr LogIndex length = 30;
  for (LogIndex first = 1; first < 6 * length; first += length) {
    const Chapter chapter{.first = first, .end = first + length};
    LogIndex next = first + 1;
    cache.for_each_entry(chapter, {0, 1}, next, nullptr, [&](const DecodedEntry& entry) {
      return entry.index == next++ && entry.partials.size() == 4000;
    });
    EXPECT_EQ(next, chapter.end);
    EXPECT_TRUE(cache.is_oversized(chapter));
    EXPECT_LE(cache.size_bytes(), ChapterCache::max_bytes);
  }
}

}  // namespace
}  // namespace grove
