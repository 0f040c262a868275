#include "results/two_floors.h"

namespace grove {
namespace {

TEST(CsvTitles, ATagNeverTakesTheTitleOfAnotherColumn) {
  LoggedCampus logged(parse_campus(R"({"name": "c", "collector": "collector", "relays": ["r"],
    "metrics": [{"name": "t", "unit": "degC", "min": 0, "max": 9, "resolution": 1}],
    "group_by": ["unit", "tag.unit", "status", "floor"], "links": [{"a": "r", "b": "collector", "mbps": 10}],
    "segments": [{"name": "s", "relays": ["r"], "mbps": 10, "sensors": [{"name": "a", "metric": "t",
      "tags": {"unit": "4a", "tag.unit": "x", "status": "let", "floor": "1"}}]}]})"),
                      scratch_folder());
  const RowWriter writer(Selection(logged.view().timeline, {}), Format::csv, false);
  EXPECT_EQ(writer.header(),
            "round,time,status,metric,tag.tag.unit,tag.unit,tag.status,floor,count,expected,sum,sum_squares,"
            "mean,variance,sample_variance,complete,unit");
}

}  // namespace
}  // namespace grove
