#include <gmock/gmock.h>

#include "protocol/wire/readings.h"

namespace grove {
namespace {

// Two rounds of a sensor of 7 bits, one of 17 and another of 7.
std::vector<Cell> cells_of(const Bytes& skips, const Bytes& rows) {
  RowLayout layout;
  for (const std::uint64_t steps : {100, 100'000, 100}) layout.add_sensors(1, steps);
  Bytes body;
  ByteWriter out(body);
  encode(out, RoundRange{9, 11});
  out.raw(skips);
  out.raw(rows);
  ByteReader in(body);
  Readings readings;
  decode_plain_readings(in, layout, readings);
  EXPECT_EQ(readings.rounds, (RoundRange{9, 11}));
  return {readings.rows.data(), readings.rows.data() + (readings.has_rows ? 2 * layout.columns() : 0)};
}

TEST(PlainFrame, GivesItsReadingsAndSkips) {
  const Bytes rows{0x85, 0x01, 0x80, 0x00, 0x64, 0x00, 0x00, 0x07};
  EXPECT_THAT(cells_of({1, 2 * 3 + 1, 2}, rows), ::testing::ElementsAre(5, 3, 2, -1, 100, -1, -1, 7));
  EXPECT_THAT(cells_of({0}, {}), ::testing::IsEmpty());
}

TEST(PlainFrame, IsRefusedForAReadingOutOfRangeASkipWithAValueOrAShortRow) {
  EXPECT_THROW(cells_of({0}, {101, 0, 0, 0, 0, 0, 0, 0}), MalformedInput);
  EXPECT_THROW(cells_of({1, 0}, {1, 0, 0, 0, 0, 0, 0, 0}), MalformedInput);
  EXPECT_THROW(cells_of({0}, {0, 0, 0, 0, 0, 0, 0}), MalformedInput);
}

}  // namespace
}  // namespace grove
