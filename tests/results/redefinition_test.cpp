#include "results/two_floors.h"

namespace grove {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;

const Filter whole_campus{.group_by = std::vector<std::string>{}};

// Rounds 0 to 9 are under the first definition, and all five sensors read 20 in them.
struct Redefinition : testing::Test {
  Redefinition() {
    logged.attach_all();
    report_all(logged, {0, 10}, [](SensorId, Round) { return 6000; });
  }

  // Ten more rounds, in which each sensor reads its place in the campus above `steps`.
  void go_on_under(const Campus& written, std::uint64_t steps) {
    const Round first = logged.view().final_below;
    logged.commit({SetCampus{std::make_shared<Campus>(apply_edit(*logged.ledger().campus(), written))}});
    logged.attach_all(first);
    report_all(logged, {first, first + 10}, [&](SensorId sensor, Round) { return steps + sensor % 5; });
  }
  std::string total(RoundRange rounds, Format format = Format::json) {
    return text_of(logged, rounds, format, whole_campus, Listing::whole_range);
  }

  LoggedCampus logged{two_floors(), scratch_folder()};
};

TEST_F(Redefinition, AddsUpExactlyInOneRow) {
  go_on_under(two_floors(R"("min": 0, "max": 100, "resolution": 0.005)"), 6000);  // 30.000 to 30.020
  EXPECT_THAT(total({0, 20}, Format::csv),
              AllOf(HasSubstr(",t,100,100,2500.500,65030.007500,25.005,"), EndsWith(",0,true,degC\n")));
  EXPECT_THAT(total({0, 10}), HasSubstr(R"("sum": "1000.00", )"));
}

TEST_F(Redefinition, GivesExtremesOnlyIfEveryReadingHasThem) {
  go_on_under(two_floors(metric_with_extremes), 7000);
  go_on_under(two_floors(R"("min": 0, "max": 100, "resolution": 0.1, "extremes": true)"), 299);
  EXPECT_THAT(total({0, 10}), testing::Not(HasSubstr(R"("min")")));
  EXPECT_THAT(total({0, 30}), AllOf(HasSubstr(R"("count": 150, )"), HasSubstr(R"("min": null)")));
  EXPECT_THAT(total({10, 30}),
              HasSubstr(R"("min": "29.9", "max": "30.3", "min_sensor": "a.0", "max_sensor": "b.1")"));
}

TEST_F(Redefinition, KeepsUnitsApart) {
  Campus fahrenheit = two_floors();
  fahrenheit.metrics[0].unit = "degF";
  go_on_under(fahrenheit, 10'800);
  EXPECT_THAT(total({0, 20}),
              AllOf(HasSubstr(R"("unit": "degC", "group": {}, "count": 50, "expected": 50, )"),
                    HasSubstr(R"("unit": "degF", "group": {}, "count": 50, "expected": 50, )")));
}

TEST_F(Redefinition, ChangesNoFinalRow) {
  report_all(logged, {10, 11}, nothing);
  const std::string before = text_of(logged, {9, 11}, Format::json);
  go_on_under(two_floors(R"("min": 0, "max": 100, "resolution": 0.005, "extremes": true)"), 0);
  EXPECT_EQ(text_of(logged, {9, 11}, Format::json), before);
}

TEST_F(Redefinition, ATagValueThatMatchesNothingGetsAHint) {
  const auto hint = [&](const std::string& name, const std::string& value) {
    return Selection(logged.view().timeline, {.tags = {{name, {value}}}}).hint();
  };
  EXPECT_EQ(hint("floor", "2"), "");
  EXPECT_EQ(hint("floor", "7"), "No series has floor='7': the campus has 1, 2.");
  EXPECT_EQ(hint("building", "=a1"), "No series has building='=a1': did you mean '=A1'?");
}

}  // namespace
}  // namespace grove
