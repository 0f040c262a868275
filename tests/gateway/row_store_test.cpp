#include "gateway/spool/row_store.h"

#include <gtest/gtest.h>

#include <random>

#include "gateway/admission/admission.h"

namespace grove::gateway {
namespace {

using Readings = std::multiset<std::tuple<Round, std::uint32_t, Round, std::uint64_t>>;

Readings readings_in(const RowStore& rows) {
  Readings found;
  rows.skim([&](const RowStore::Slice& slice) {
    slice.for_each([&](Round row, std::uint64_t steps) {
      found.emplace(row, slice.strip.position, slice.strip.shift, steps);
    });
  });
  return found;
}

// As a write to the journal, and a new primary's reading of it.
void copy_new(RowStore& from, RowStore& to, std::size_t sensors) {
  from.store_new([&](Round start, ByteView strips) {
    to.add_stored(start, strips, sensors, [](const RowStore::Slice&) {});
  });
}

TEST(RowStore, AWeekOfASiteThatWritesEverySecondFitsTheSpool) {
  constexpr std::uint32_t sensors = 1000;
  constexpr Round hour = 3600;
  std::mt19937 dice(1);
  RowStore rows;
  RowStore copy;
  std::size_t after_first_hour = 0;
  for (Round row = 0; row < 2 * hour; ++row) {
    for (std::uint32_t position = 0; position < sensors; ++position)
      rows.add({position}, row, std::array<std::uint64_t, 1>{6000 + position + dice() % 15});
    copy_new(rows, copy, sensors);
    if (row == hour - 1 + hour % block_rows) after_first_hour = rows.size_bytes();
  }
  EXPECT_LT((rows.size_bytes() - after_first_hour) * 24 * 7, IntakeSettings().max_spooled_bytes);
  EXPECT_EQ(copy.size_bytes(), rows.size_bytes());
}

TEST(RowStore, ABacklogKeepsEveryReadingInWhateverOrderTheyCome) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 dice(seed);
    RowStore rows;
    RowStore copy;
    Readings all;
    Round dropped = 0;
    for (Round now = 10; now < 2000; ++now) {
      const StripHead head{static_cast<std::uint32_t>(dice() % 3), dice() % 3};
      const Round row = now + dice() % 600;
      const std::uint64_t steps = dice() >> (11 + dice() % 53);
      rows.add(head, row, std::array{steps});
      all.emplace(row, head.position, head.shift, steps);
      if (dice() % 3 == 0) continue;
      copy_new(rows, copy, 3);
      if (dice() % 200 == 0) rows.drop_before(dropped = now / 2);
    }
    copy_new(rows, copy, 3);
    ASSERT_EQ(readings_in(copy), all);
    std::erase_if(all, [&](const auto& reading) { return std::get<0>(reading) < dropped; });
    ASSERT_EQ(readings_in(rows), all);
    ASSERT_EQ(rows.reading_count(), all.size());
    rows.drop_before(no_round);
    ASSERT_EQ(rows.size_bytes(), 0);
  }
}

}  // namespace
}  // namespace grove::gateway
