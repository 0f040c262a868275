#include "gateway/process/undelivered_file.h"

#include <gtest/gtest.h>

#include "io/deploy/files.h"
#include "support/gateway_rig.h"
#include "support/temporary_folder.h"

namespace grove::gateway {
namespace {

struct UndeliveredFileTest : ::testing::Test {
  std::size_t add(std::initializer_list<Undelivered> some) {
    UndeliveredReadings readings;
    for (const Undelivered& reading : some) readings.add(reading);
    return add_undelivered(folder.path(), readings, campus);
  }
  std::ptrdiff_t row_count() const {
    return std::ranges::count(read_text_file(undelivered_file(folder.path())), '\n') - 1;
  }

  const TemporaryFolder folder;
  Campus campus = two_floors_with(second);
};

TEST_F(UndeliveredFileTest, ASensorHasOneRowForEachTimeHoweverOftenItIsListed) {
  campus.sensors[1].name = R"(=hall, "east")";
  EXPECT_EQ(add({{5, 0, 1, 5 * second}, {5, 1, 1, 5 * second}, {5, 0, 1, 5 * second}}), 2);
  EXPECT_EQ(add({{5, 1, 1, 5 * second}, {5, 0, 2, 5 * second}, {6, 1, 1, 6 * second}}), 1);
  EXPECT_EQ(row_count(), 3);
}

TEST_F(UndeliveredFileTest, RowsGoByTheirTimesAfterABootstrapHasNumberedTheRoundsAnew) {
  add({{5, 0, 1, 5 * second}});
  EXPECT_EQ(add({{0, 0, 1, 5 * second}}), 0);
  EXPECT_EQ(add({{5, 0, 1, 900 * second}, {0, 0, 1, 5 * second + 1}}), 2);
}

TEST_F(UndeliveredFileTest, AFileWithoutTimesGoesByRoundsAndKeepsWhatAPersonHasAdded) {
  const std::string rows = "5," + campus.sensors[0].name + ",1\nsent on Monday\n";
  replace_file(undelivered_file(folder.path()), "round,sensor,value\n" + rows);
  EXPECT_EQ(add({{5, 0, 1, 5 * second}, {6, 0, 1, 6 * second}}), 1);
  EXPECT_NE(read_text_file(undelivered_file(folder.path())).find(rows), std::string::npos);
}

}  // namespace
}  // namespace grove::gateway
