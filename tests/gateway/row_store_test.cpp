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
    slice.for_each([&](Round row, std::uint32_t position, std::uint64_t steps) {
      found.emplace(row, position, slice.strip.shift, steps);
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

TEST(RowStore, KeepsEveryReadingOfSeveralSensorsHoweverTheyAreScattered) {
  constexpr std::uint32_t sensors = 300;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 dice(seed);
    RowStore rows;
    RowStore copy;
    Readings all;
    for (Round now = 10; now < 600; now += 1 + dice() % 5) {
      const Round count = 1 + dice() % (dice() % 4 == 0 ? 100 : 4);
      const Round shift = dice() % 3;
      const std::uint64_t stride = 1 + dice() % (dice() % 3 == 0 ? sensors : 3);
      const std::uint64_t bits = 1 + dice() % 53;
      const bool has_gaps = dice() % 2 == 0;
      std::vector<std::uint64_t> steps((1 + dice() % 90) * count);
      std::vector<Column> columns;
      for (std::size_t index = 0; index < steps.size(); ++index) {
        if (index % count == 0)
          columns.push_back(
              {static_cast<std::uint32_t>((now + index / count * stride) % sensors), &steps[index]});
        steps[index] = has_gaps && dice() % 3 == 0 ? no_reading : dice() >> (64 - bits);
        if (steps[index] != no_reading)
          all.emplace(now + index % count, columns.back().position, shift, steps[index]);
      }
      rows.add(columns, {0, count}, now, shift);
      copy_new(rows, copy, sensors);
    }
    ASSERT_EQ(readings_in(copy), all);
    ASSERT_EQ(copy.reading_count(), all.size());

    const RoundRange kept{dice() % 300, 400 + dice() % 250};
    std::size_t taken = 0;
    rows.drop_before(kept.first);
    rows.take_from(kept.end, [&](const RowStore::Slice& slice) { taken += slice.size(); });
    ASSERT_EQ(taken,
              std::erase_if(all, [&](const auto& reading) { return std::get<0>(reading) >= kept.end; }));
    std::erase_if(all, [&](const auto& reading) { return std::get<0>(reading) < kept.first; });
    ASSERT_EQ(readings_in(rows), all);
    ASSERT_EQ(rows.reading_count(), all.size());
  }
}

TEST(RowStore, OneRoundOfNeighboursSharesAStripWhoseSensorsMustAllExist) {
  std::array<std::uint64_t, 48> steps{};
  std::vector<Column> columns;
  columns.reserve(steps.size());
  for (std::uint32_t position = 0; position < steps.size(); ++position)
    columns.push_back({position, &(steps.at(position) = 6000 + 20 * position)});
  RowStore rows;
  rows.add(columns, {0, 1}, 70, 0);
  Bytes stored;
  rows.store_new([&](Round, ByteView strips) { stored.assign(strips.begin(), strips.end()); });
  EXPECT_LT(stored.size(), 2 * steps.size());
  const auto ignore = [](const RowStore::Slice&) {};
  EXPECT_NO_THROW(RowStore().add_stored(64, stored, steps.size(), ignore));
  EXPECT_THROW(RowStore().add_stored(64, stored, steps.size() - 1, ignore), MalformedInput);
}

TEST(RowStore, ReadsTheStripsOfEarlierReleases) {
  // One reading, then a run of three rows with two bits each, and then two scattered rows with one bit each.
  const Bytes stored{1, 0, 5, 1, 7, 2, 3, 6, 3, 9, 2, 0b01'11'00, 0, 0, 64, 0b101, 4, 1, 0b10};
  RowStore rows;
  rows.add_stored(64, stored, 3, [](const RowStore::Slice&) {});
  EXPECT_EQ(
      readings_in(rows),
      (Readings{{69, 1, 0, 7}, {70, 2, 3, 9}, {71, 2, 3, 12}, {72, 2, 3, 10}, {64, 0, 0, 4}, {66, 0, 0, 5}}));
}

}  // namespace
}  // namespace grove::gateway
