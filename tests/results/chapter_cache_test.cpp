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
  ChapterCache cache(log);
  const auto is_cached = [&](LogIndex index) {
    const unsigned before = log.reads;
    cache.partials({.first = index, .end = index + 1}, {0, 1}, nullptr);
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

}  // namespace
}  // namespace grove
