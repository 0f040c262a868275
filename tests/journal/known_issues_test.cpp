#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim_journal/site.h"

// Open faults. EXPECT_NONFATAL_FAILURE surrounds what a fix must make true.
namespace grove::sim {
namespace {

// The only member has lost power and a committed record, which its spare still has.
class KnownIssueOfAnOldDisk : public testing::Test {
 protected:
  void SetUp() override {
    for (SiteHost& one : site.hosts) one.has_chores = false, one.start();
    pass(5 * second);
    spare.kill();
    pass(5 * second);
    only.is_uplink_cut = spare.is_uplink_cut = true;
    spare.start();
    const MemoryDisk old = only.disk;
    only.host.wake();
    committed = only.journal()->append(Bytes(3));
    pass(2 * second);
    ASSERT_TRUE(spare_has_record());
    only.cut_power();
    only.disk = old;
    only.is_uplink_cut = false;
    spare.kill();
  }

  void pass(Micros time) { around.network.run_until(around.network.now() + time); }
  bool spare_has_record() { return spare.journal()->copy().is_committed(committed); }

  Surroundings around{1};
  Site site{around, 0, 2};
  SiteHost& only = site.hosts[0];
  SiteHost& spare = site.hosts[1];
  journal::Position committed;
};

TEST_F(KnownIssueOfAnOldDisk, ASpareThatIsOverAMinuteLateKeepsWhatWasCommitted) {
  only.start();
  pass(70 * second);
  spare.start();
  ASSERT_TRUE(spare_has_record());
  pass(10 * second);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(spare_has_record()), "spare_has_record");
}

}  // namespace
}  // namespace grove::sim
