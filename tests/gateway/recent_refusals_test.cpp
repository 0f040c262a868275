#include "gateway/admission/recent_refusals.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"
#include "protocol/collector/trouble_board.h"

namespace grove::gateway {
namespace {

TEST(RecentRefusals, EachIsReportedForOneWindow) {
  VerdictReport report(Reported::none, [](std::string_view) {});
  report.set_campus(std::make_shared<Campus>(parse_campus(two_floors)));
  RecentRefusals recent;
  report.add(0, 0, Verdict::saved);
  EXPECT_TRUE(recent.troubles(report, 0).empty());
  report.add(0, 0, Verdict::late);
  EXPECT_EQ(recent.troubles(report, second).at(0).amount, 1U);
  report.add(0, 3, Verdict::late, "a cause");
  EXPECT_EQ(recent.troubles(report, 100 * second).at(0).text,
            R"(gave 2 refused:late in the last 10 min, as for "lobby": a cause)");
  EXPECT_EQ(recent.troubles(report, RecentRefusals::window + 2 * second).at(0).amount, 1U);
  EXPECT_TRUE(recent.troubles(report, RecentRefusals::window + 101 * second).empty());
}

TEST(TroubleBoard, ForgetsWhatIsNotRepeated) {
  TroubleBoard board;
  board.post({{{"a", 1}}, 0, 7}, 0);
  board.post({{{"b", 1}}, 1, 8}, 0);
  board.post({{{"b", 2}}, 1, 8}, 10 * second);
  board.expire(15 * second);
  ASSERT_EQ(board.all().size(), 1U);
  EXPECT_EQ(board.all()[0].troubles.at(0).amount, 2U);
}

}  // namespace
}  // namespace grove::gateway
