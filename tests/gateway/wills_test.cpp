#include "gateway/mqtt/wills.h"

#include <gmock/gmock.h>

#include "campus/two_floors.h"

namespace grove::gateway {
namespace {

TEST(WillsTest, AWillEndsTheHoldOfASensorThatHasANewIdSinceItsLastValue) {
  Campus campus = parse_campus(two_floors);
  campus.sensors[0].hold = 60 * second;
  Mappings mappings;
  mappings.add(
      R"({"topics": "site/+", "wills": {"topic": "gone/+", "payload": "offline", "ends": "site/+"}})");
  const SensorTable before(campus, std::vector<SensorId>{0, 1}, {}, mappings);
  Batch value(before, second);
  value.add({"t.0", "value", "1"});
  Wills wills;
  wills.note_source("site/a", value, 0);
  Wills restarted;
  restarted.restore(std::vector<Bytes>{wills.take_note().bytes}, campus);

  campus.sensors.push_back(campus.sensors[0]);
  campus.sensors.back().added_in = campus.sensors[0].retired_in = 2;
  const SensorTable after(campus, std::vector<SensorId>{1, 5}, {}, mappings);
  for (const Wills* each : {&wills, &restarted}) {
    Batch death(after, 2 * second);
    EXPECT_EQ(each->take("gone/a", "offline", death), Wills::Kind::death);
    ASSERT_EQ(death.hold_ends.size(), 1);
    EXPECT_EQ(after.id_of(death.hold_ends.front().sensor), 5);
  }
}

TEST(WillsTest, NotesThatNameSensorsByIdOpenBesideNewOnes) {
  Campus campus = parse_campus(two_floors);
  campus.sensors[0].hold = campus.sensors[1].hold = 60 * second;
  Mappings mappings;
  mappings.add(R"({"topics": "site/+", "wills": {"topic": "gone/+", "ends": "site/+"}})");
  const SensorTable table(campus, std::vector<SensorId>{0, 1}, {}, mappings);
  const Bytes of_0_4_0{1, 6, 's', 'i', 't', 'e', '/', 'b'};
  Batch value(table, second);
  value.add({"t.0", "value", "1"});
  Wills upgraded;
  upgraded.restore(std::vector<Bytes>{of_0_4_0}, campus);
  upgraded.note_source("site/a", value, 0);
  Wills restarted;
  restarted.restore(std::vector{of_0_4_0, upgraded.take_note().bytes}, campus);
  for (const Slot sensor : {0U, 1U}) {
    Batch death(table, 2 * second);
    restarted.take(sensor == 0 ? "gone/a" : "gone/b", "", death);
    EXPECT_THAT(death.hold_ends, testing::ElementsAre(testing::Field(&Batch::HoldEnd::sensor, sensor)));
  }
}

}  // namespace
}  // namespace grove::gateway
