#include "results/series_index.h"

#include <gmock/gmock.h>

#include "results/timeline.h"

namespace grove {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Campus three_rooms() {
  return parse_campus(R"({"name": "c", "collector": "c", "relays": ["r"], "group_by": ["room"],
    "metrics": [{"name": "t", "unit": "degC", "min": 0, "max": 100, "resolution": 1}],
    "links": [{"a": "r", "b": "c", "mbps": 1}],
    "segments": [{"name": "s", "mbps": 1, "relays": ["r"], "tags": {"city": "K\u00f6ln"}, "sensors": [
      {"name": "a", "metric": "t", "tags": {"room": "1"}},
      {"name": "b", "metric": "t", "tags": {"room": "2", "city": "Bonn"}},
      {"name": "c", "metric": "t", "tags": {"room": "3", "side": "north"}},
      {"name": "d", "metric": "t", "tags": {"room": "3"}}]}]})");
}

TEST(SeriesIndex, FindsSeriesByTheTagsOnWhichTheirSensorsAgreeInAnyUnicodeForm) {
  const Timeline timeline{std::make_shared<const Campus>(three_rooms())};
  const TagColumn city(timeline, "city");
  EXPECT_THAT(city.series_with({"Ko\u0308ln"}), ElementsAre(0, 2));
  EXPECT_THAT(city.series_with({"Ko\u0308ln", "K\u00f6ln", "Bonn"}), ElementsAre(0, 1, 2));
  EXPECT_THAT(city.series_with({"Koln", ""}), IsEmpty());
  const TagColumn side(timeline, "side");
  EXPECT_THAT(side.pasts, ElementsAre(testing::Key(2)));
  EXPECT_THAT(side.series_with({"north"}), ElementsAre(2));
}

TEST(SeriesIndex, KeepsAColumnButNotEveryOneThatReadersName) {
  const Timeline timeline{std::make_shared<const Campus>(three_rooms())};
  SeriesIndex index;
  const std::weak_ptr<const TagColumn> city = index.column(timeline, "city");
  EXPECT_EQ(city.lock(), index.column(timeline, "city"));
  for (int i = 0; i < 1000; ++i) index.column(timeline, std::to_string(i));
  EXPECT_TRUE(city.expired());
}

}  // namespace
}  // namespace grove
