#include "results/stream_record.h"

#include <gtest/gtest.h>

#include "base/errors.h"

namespace grove {
namespace {

constexpr Round end = 100'000;

StreamRecord long_stream() {
  StreamRecord record(0, 5);
  for (Round round = 5; round < end; ++round) record.add(round, round);
  return StreamRecord(record.text());
}

TEST(StreamRecord, StaysShortAndChecksLittleInVain) {
  const StreamRecord record = long_stream();
  EXPECT_LT(record.text().size(), 200);
  for (Round age = 1; age < end - 5; ++age) ASSERT_LE(end - record.check_start(end - age), 4 * age);
}

TEST(StreamRecord, TellsOneChangedRow) {
  for (const Round changed : {Round{5}, Round{60'000}, end - 1, no_round}) {
    StreamRecord rest = long_stream();
    const Round first = rest.check_start(std::min<Round>(changed, 90'000));
    for (Round round = first; round < end; ++round) rest.take_out(round, round == changed ? 0 : round);
    EXPECT_EQ(rest.is_empty_from(first), changed == no_round);
  }
}

TEST(StreamRecord, KeepsEveryProvisionalRoundThroughItsText) {
  StreamRecord record(0, 0);
  for (Round round = 0; round < 1000; round += 10) record.add_provisional({round, round + 1});
  record.remove_provisional({0, 500});
  const RoundSet resumed = StreamRecord(record.text()).provisional();
  EXPECT_TRUE(difference(record.provisional(), resumed).empty());
  EXPECT_FALSE(resumed.overlaps({0, 500}));
}

TEST(StreamRecord, RefusesOtherTexts) {
  for (const char* text : {"", "AAAA", "AP8B", "?"}) EXPECT_THROW(StreamRecord{text}, UserError) << text;
}

}  // namespace
}  // namespace grove
