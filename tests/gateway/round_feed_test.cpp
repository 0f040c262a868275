#include "gateway/admission/round_feed.h"

#include <gtest/gtest.h>

#include "campus/two_floors.h"
#include "model/campus/campus.h"
#include "protocol/source/source_config.h"
#include "support/memory_spool_disk.h"
#include "support/recording_transport.h"

namespace grove::gateway {
namespace {

struct DeafListener final : FeedListener {
  void on_answered(const SpooledLease&, const RowStore::Slice&, Verdict) override {}
  void on_answered(const SpooledLease&, std::span<const HeldReading>, Verdict) override {}
};

class RoundFeedTest : public ::testing::Test {
 protected:
  static LeaseTerms terms_in(const Campus& campus) {
    LeaseTerms terms{0, 77, campus.segments[0].sensors};
    terms.sensors_digest = source_config(campus, terms.sensors, 77).sensors_digest;
    terms.clock.period = second;
    terms.starts.resize(terms.sensors.size());
    return terms;
  }
  void add_supplement_for_round_40() {
    spool.advance(lease, {.passed_below = 50});
    EXPECT_TRUE(spool.add(lease, {40, 0, 7, true, Amendment::provisional}));
  }
  bool is_sent_by(RoundFeed& feed) {
    disk.write(spool.begin_write());
    spool.end_write();
    feed.feed_source(lease);
    return !feed.source().settled();
  }

  const Campus campus = parse_campus(two_floors);
  testing::MemorySpoolDisk disk;
  Spool spool{disk, campus, 1 << 20};
  SpooledLease& lease = spool.set_terms(terms_in(campus));
  testing::RecordingTransport transport;
  DeafListener listener;
};

// A successor starts after the rows that the log holds, and would fill the supplement's cell again.
TEST_F(RoundFeedTest, ASupplementWaitsUntilTheLogHoldsItsRowAndNoPromisePassesIt) {
  RoundFeed feed(lease, spool, campus, second, listener, transport);
  add_supplement_for_round_40();
  spool.advance(lease, {.passed_below = 50, .answered_below = 40});
  feed.pass_and_seal(lease, {.ended = 50, .sealable = 45}, 0);
  EXPECT_FALSE(is_sent_by(feed));
  EXPECT_EQ(lease.progress().promised_below, 40);
  spool.advance(lease, {.passed_below = 50, .sealed_below = 45, .answered_below = 41, .promised_below = 40});
  EXPECT_TRUE(is_sent_by(feed));
}

// Its row could not go before the promise, nor the promise before it.
TEST_F(RoundFeedTest, OneBehindAnEarlierPromiseGoesAtOnce) {
  add_supplement_for_round_40();
  spool.advance(lease, {.passed_below = 50, .sealed_below = 45, .promised_below = 45});
  RoundFeed feed(lease, spool, campus, second, listener, transport);
  EXPECT_TRUE(is_sent_by(feed));
}

TEST_F(RoundFeedTest, FewWideRowsPassWithoutCreditHoweverSparseTheyAre) {
  const Campus wide = parse_campus(R"({"round_ms": 1, "collector": "c", "relays": ["r"],
    "metrics": [{"name": "t", "unit": "degC", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 100}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 100,
                  "sensors": [{"name": "s", "metric": "t", "count": 3000}]}]})");
  testing::MemorySpoolDisk wide_disk;
  Spool wide_spool(wide_disk, wide, 64 << 20);
  LeaseTerms terms = terms_in(wide);
  terms.clock.period = millisecond;
  SpooledLease& wide_lease = wide_spool.set_terms(terms);
  constexpr Round gap = 100;
  for (Round row = 1; row <= 1000; ++row) ASSERT_TRUE(wide_spool.add(wide_lease, {row * gap, 0, 7}));
  RoundFeed feed(wide_lease, wide_spool, wide, second, listener, transport);
  feed.pass_and_seal(wide_lease, {.ended = 1001 * gap}, 0);
  EXPECT_GT(wide_lease.progress().passed_below, gap);
  EXPECT_LT(wide_lease.progress().passed_below, 100 * gap);
}

}  // namespace
}  // namespace grove::gateway
