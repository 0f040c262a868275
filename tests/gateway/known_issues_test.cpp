#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "gateway/admission/unanswered_writes.h"

// Open faults. EXPECT_NONFATAL_FAILURE surrounds what a fix must make true.
namespace grove::gateway {
namespace {

// How often an untimed reading counts whose answer is lost, and which is written again after `delay`.
int count_with_retry_after(Micros delay) {
  UnansweredWrites writes;
  const std::vector keys{UnansweredWrites::key_of("x", 21)};
  int count = 0;
  for (const Micros now : {Micros{0}, delay}) {
    const UnansweredWrites::Begun begun = writes.begin(keys, [](Micros) { return false; }, now, now).value();
    const bool counts = begun.novelties.front() == UnansweredWrites::Novelty::fresh;
    writes.note_stored(begun.ticket, counts ? keys : std::vector<UnansweredWrites::Key>{});
    writes.end(begun.ticket, UnansweredWrites::Fate::unknown, now);
    count += counts ? 1 : 0;
  }
  return count;
}

TEST(KnownIssueOfRetries, AnUntimedRetryCountsOnceAfterFiveMinutes) {
  ASSERT_EQ(count_with_retry_after(299 * second), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_with_retry_after(301 * second), 1), "Which is: 2");
}

}  // namespace
}  // namespace grove::gateway
