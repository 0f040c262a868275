#include "clients/gateway/leases/round_feed.h"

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

// A successor starts after the rows that the log holds, and would fill the supplement's cell again.
TEST(RoundFeed, ASupplementWaitsUntilTheLogHoldsItsRow) {
  const Campus campus = parse_campus(two_floors);
  testing::MemorySpoolDisk disk;
  Spool spool(disk, campus, 1 << 20);
  LeaseTerms terms{0, 77, campus.segments[0].sensors};
  terms.sensors_digest = source_config(campus, terms.sensors, 77).sensors_digest;
  terms.clock.period = second;
  terms.starts.resize(terms.sensors.size());
  SpooledLease& lease = spool.set_terms(terms);
  testing::RecordingTransport transport;
  DeafListener listener;
  RoundFeed feed(lease, spool, campus, second, listener, transport);
  const auto is_sent_with_rows_answered_below = [&](Round round, Round seal) {
    spool.advance(
        lease, {.passed_below = 50, .sealed_below = seal, .answered_below = round, .promised_below = seal});
    disk.write(spool.begin_write());
    spool.end_write();
    feed.feed_source(lease);
    return !feed.source().settled();
  };
  ASSERT_FALSE(is_sent_with_rows_answered_below(0, 0));
  ASSERT_TRUE(spool.add(lease, {40, 0, 7, true, Amendment::provisional}));
  EXPECT_FALSE(is_sent_with_rows_answered_below(40, 45));
  EXPECT_TRUE(is_sent_with_rows_answered_below(41, 45));
}

}  // namespace
}  // namespace grove::gateway
