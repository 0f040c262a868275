#include "gateway/admission/recent_readings.h"

#include <gmock/gmock.h>

namespace grove::gateway {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using Digests = std::vector<std::uint64_t>;

constexpr Micros kept = RecentReadings::kept_readings;

Digests readings(Micros first_time, Micros count, std::uint64_t steps = 5) {
  Digests digests;
  for (Micros time = first_time; time < first_time + count; ++time)
    digests.push_back(RecentReadings::digest_of(1, time, steps));
  return digests;
}

class RecentReadingsTest : public ::testing::Test {
 protected:
  std::vector<bool> post(const Digests& accepted, const Digests& duplicates = {}) {
    for (const std::uint64_t digest : accepted) recent.add(digest);
    std::vector<bool> proofs = recent.prove(duplicates);
    if (std::optional<InputNote> note = recent.end_batch(now)) {
      if (note->replaces) notes.clear();
      notes.push_back(std::move(note->bytes));
    }
    return proofs;
  }
  std::vector<bool> retry(const Digests& duplicates) { return post({}, duplicates); }
  void push_out_single_readings() {
    for (Micros part = 1; part <= 2; ++part) post(readings(now + part * second, kept));
  }
  void restart() { recent.restore(notes); }
  std::size_t stored_bytes() const {
    std::size_t bytes = 0;
    for (const Bytes& note : notes) bytes += note.size();
    return bytes;
  }

  Micros now = 0;
  std::vector<Bytes> notes;
  RecentReadings recent;
};

TEST_F(RecentReadingsTest, KnowsOnlyTheVeryReading) {
  const auto digest = RecentReadings::digest_of;
  post({digest(1, 1000, 5), digest(7, 1000, 5)});
  EXPECT_THAT(retry({digest(1, 1000, 5), digest(2, 1000, 5), digest(1, 1001, 5), digest(1, 1000, 6)}),
              ElementsAre(true, false, false, false));
}

TEST_F(RecentReadingsTest, TheLatestSurviveARestartInBoundedNotes) {
  constexpr Micros total = 8 * kept;
  for (Micros time = 0; time < total; time += 1000, now += 20 * millisecond) {
    post(readings(time, 1000));
    ASSERT_THAT(retry(readings(time + 999, 1)), Each(true));
    ASSERT_LT(stored_bytes(), 30 * kept);
  }
  restart();
  EXPECT_THAT(retry(readings(total - kept, kept)), Each(true));
  EXPECT_THAT(retry(readings(total - 5 * kept - 2, 1)), Each(false));
}

TEST_F(RecentReadingsTest, AWholePostIsProvenAfterMinutesOfLoadAndARestart) {
  Digests first = readings(0, 100);
  post(first);
  for (; now < 150 * second; now += millisecond) post(readings(second + now, 20));
  restart();
  std::ranges::reverse(first);
  EXPECT_THAT(retry(first), Each(true));
  first.back() = readings(0, 1, 6).front();
  EXPECT_THAT(retry(first), Each(false)) << "one value differs";
}

TEST_F(RecentReadingsTest, SwappedValuesAreNoRetry) {
  const auto digest = RecentReadings::digest_of;
  post({digest(1, 1000, 5), digest(2, 1000, 6)});
  EXPECT_THAT(retry({digest(1, 1000, 6), digest(2, 1000, 5)}), Each(false));
}

TEST_F(RecentReadingsTest, ARetryMayGrowEachTime) {
  post(readings(0, 10));
  for (Micros size = 10; size < 40; size += 10, now += 10 * second) {
    push_out_single_readings();
    EXPECT_THAT(post(readings(size, 10), readings(0, size)), Each(true));
  }
}

TEST_F(RecentReadingsTest, OldPostsGoSoThatMemoryIsBounded) {
  for (; now < 3600 * second; now += 10 * millisecond) post(readings(now, 1));
  EXPECT_THAT(retry(readings(0, 1)), Each(false));
  EXPECT_LT(stored_bytes(), 35 * kept);
}

}  // namespace
}  // namespace grove::gateway
