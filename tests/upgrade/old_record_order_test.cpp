#include <gtest/gtest.h>

#include "support/partials.h"
#include "support/summed_readings.h"
#include "upgrade/format_8/log_entry.h"
#include "upgrade/format_9/log_entry.h"

namespace grove {
namespace {

// It has enough series to go in lanes today, which the stored samples of these formats do not.
Partial partial_of_many_series() {
  constexpr SeriesId series_count = 2 * SeriesModels::least_in_lanes;
  std::vector<CoverSeries> series;
  series.reserve(series_count);
  for (SeriesId id = 0; id < series_count; ++id) series.push_back({id, 1, 16'500});
  Partial partial{{0, 20}, make_cover(testing::sensor_range(0, series_count), 0, series)};
  pack_records(partial, [](std::size_t index, std::uint32_t offset) {
    const Uint128 value = 100 * index + offset % 3;
    return Record{1, value, value * value};
  });
  return partial;
}

template <class OldReader>
void expect_reads_by_series(std::uint64_t format) {
  const Partial logged = partial_of_many_series();
  Bytes entry;
  ByteWriter out(entry);
  // It opens a chapter in term 1 at the time 0, and has one command, whose kind is 0.
  for (const std::uint64_t field : std::array<std::uint64_t, 6>{format, 1, 1, 0, 1, 0}) out.number(field);
  PartialEncoder(RecordOrder::by_series).encode(out, logged);

  const Partial got = std::get<Partial>(OldReader().read(entry).commands.at(0));
  EXPECT_TRUE(testing::records_of(got) == testing::records_of(logged));
}

TEST(OldRecordOrder, LogsOfFormats8And9HaveOneSeriesAfterAnother) {
  expect_reads_by_series<format_8::EntryReader>(8);
  expect_reads_by_series<format_9::EntryReader>(9);
}

}  // namespace
}  // namespace grove
