#include "protocol/ledger/stand_ins.h"

#include <ctime>

#include "results/two_floors.h"

namespace grove {
namespace {

constexpr SensorId sensor_count = 1000;
constexpr Round edit_round = 2000;

// An edit of the range has given every sensor a new id and series.
struct LateReadingsAfterAnEdit : testing::Test {
  void arrive(SensorId place, Round round) {
    stand_ins.follow_readings(sensor_count + place, {round, round + 1}, {edit_round, no_round}, *namesakes);
  }
  Timeline timeline() const {
    Timeline made{campus, {0, edit_round}, 0, second, namesakes};
    made.set_stand_ins(stand_ins.rounds());
    return made;
  }
  std::int64_t moved_in(const Timeline& timeline, Round round) const {
    std::int64_t moved = 0;
    for (const auto& [rounds, series, sensors] : timeline.corrections_for({round, round + 1})) {
      if (series == campus->sensors.back().series && rounds.first == round) moved += sensors;
    }
    return moved;
  }

  std::shared_ptr<const Campus> campus = std::make_shared<Campus>(
      apply_edit(two_floors(plain_metric, sensor_count - 3),
                 two_floors(R"("min": -40, "max": 200, "resolution": 0.01)", sensor_count - 3)));
  std::shared_ptr<const Namesakes> namesakes = std::make_shared<Namesakes>(*campus);
  StandIns stand_ins;
};

TEST_F(LateReadingsAfterAnEdit, LeaveEarlierTimelinesAsTheyWere) {
  arrive(5, 10);
  const Timeline before = timeline();
  arrive(5, 12);
  arrive(6, 10);
  const Timeline after = timeline();
  stand_ins.follow_readings(5, {10, 11}, {0, edit_round}, *namesakes);

  EXPECT_EQ(moved_in(before, 10), 1);
  EXPECT_FALSE(before.expects(sensor_count + 5, 12));
  EXPECT_EQ(moved_in(after, 10), 2);
  EXPECT_TRUE(after.expects(sensor_count + 5, 12));
  EXPECT_FALSE(after.expects(5, 10));
  EXPECT_EQ(moved_in(timeline(), 10), 1);
  EXPECT_TRUE(timeline().expects(5, 10));
}

TEST_F(LateReadingsAfterAnEdit, DoNotEachCostAsMuchAsAllBeforeThem) {
  const std::clock_t start = std::clock();
  for (SensorId place = 3; place < sensor_count; ++place) {
    for (Round round = 0; round < edit_round; round += 4) arrive(place, round);
  }
  EXPECT_EQ(moved_in(timeline(), 4), sensor_count - 3);
  const std::clock_t all_at_once = std::clock() - start;

  for (SensorId place = 3; place < 203; ++place) {
    arrive(place, 2);
    EXPECT_TRUE(timeline().expects(sensor_count + place, 2));
  }
  EXPECT_LT(std::clock() - start, 20 * all_at_once);
  EXPECT_EQ(moved_in(timeline(), 2), 200);
}

}  // namespace
}  // namespace grove
