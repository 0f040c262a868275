#include "nodes/replica/campus_chores.h"

#include <gtest/gtest.h>

#include <semaphore>
#include <thread>

#include "campus/two_floors.h"

namespace grove {
namespace {

struct CampusChoresTest : ::testing::Test {
  std::shared_ptr<const PreparedCampus> wait_for(const std::string& stored) {
    EXPECT_FALSE(chores.prepared(stored));
    woken.acquire();
    EXPECT_FALSE(chores.is_preparing());
    return chores.prepared(stored).value();
  }

  const std::string stored = encode_numbered(parse_campus(two_floors));
  std::counting_semaphore<> woken{0};
  CampusChores chores{[this] { woken.release(); }};
};

TEST_F(CampusChoresTest, GivesTheCampusAfterItHasWokenTheLoop) {
  EXPECT_EQ(encode_numbered(*wait_for(stored)->campus), stored);
}

TEST_F(CampusChoresTest, NeverGivesOneThatWasAskedForEarlier) {
  chores.prepared(stored);
  woken.acquire();
  const std::string other = encode_numbered(parse_campus(replaced(two_floors, "lobby", "hall")));
  EXPECT_EQ(encode_numbered(*wait_for(other)->campus), other);
}

TEST_F(CampusChoresTest, LeavesADamagedCampusToTheLoop) {
  EXPECT_EQ(wait_for(stored.substr(0, stored.size() / 2)), nullptr);
}

TEST_F(CampusChoresTest, FreesACampusOnAnotherThreadOnceNobodyElseHasIt) {
  std::promise<std::thread::id> freed_on;
  std::shared_ptr<const Campus> campus(new Campus, [&](const Campus* unused) {
    delete unused;
    freed_on.set_value(std::this_thread::get_id());
  });
  CampusChores own([] {});
  own.adopt(campus);
  own.adopt(campus);
  own.free_unused();
  EXPECT_EQ(campus.use_count(), 2);
  campus.reset();
  own.free_unused();
  EXPECT_NE(freed_on.get_future().get(), std::this_thread::get_id());
}

}  // namespace
}  // namespace grove
