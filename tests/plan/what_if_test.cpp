#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "base/errors.h"
#include "fixtures.h"
#include "planner/assessment.h"

namespace grove::plan_test {
namespace {

TEST(WeakPoints, AreThoseWhoseLossCutsSensorsOff) {
  for (std::uint32_t seed = 0; seed < 150; ++seed) {
    SCOPED_TRACE(seed);
    const Campus campus = random_campus(seed, 8);
    LinkRates rates = stated_rates(campus);
    if (seed % 2 == 1) rates[seed % rates.size()] = 0;
    const std::size_t already = assess(campus, rates).sensors_cut_off;

    std::map<std::pair<WeakPoint::Kind, std::uint32_t>, std::size_t> expected;
    const auto try_loss = [&](WeakPoint::Kind kind, std::uint32_t id, auto lose) {
      LinkRates left = rates;
      lose(left);
      const std::size_t sensors = assess(campus, left).sensors_cut_off - already;
      if (sensors > 0) expected[{kind, id}] = sensors;
    };
    for (NodeId relay = 1; relay < campus.nodes.size(); ++relay) {
      try_loss(WeakPoint::Kind::relay, relay, [&](LinkRates& left) { take_down(campus, relay, left); });
    }
    for (std::uint32_t link = 0; link < rates.size(); ++link) {
      try_loss(WeakPoint::Kind::link, link, [&](LinkRates& left) { left[link] = 0; });
    }
    decltype(expected) found;
    for (const WeakPoint& point : single_points_of_failure(campus, rates))
      found[{point.kind, point.id}] = point.sensors;
    EXPECT_EQ(found, expected);
  }
}

TEST(WhatIf, ChangesAddsAndTakesAwayLinks) {
  Campus campus = bare_campus(3, {{1, 0, 1}, {2, 1, 1}, {3, 2, 1}});
  const WhatIf changes{{"r3"}, {{"collector", "r1", 5}, {"r2", "collector", 7}}};
  EXPECT_EQ(suppose(campus, changes), (LinkRates{5, 1, 0, 7}));
  EXPECT_EQ(campus.links.size(), 4);
}

TEST(WhatIf, RefusesWhatMakesNoSense) {
  for (const WhatIf& changes :
       {WhatIf{{"nobody"}}, WhatIf{{"collector"}}, WhatIf{{}, {{"r1", "r1", 1}}},
        WhatIf{{}, {{"r1", "collector", -1}}}, WhatIf{{}, {{"r1", "collector", NAN}}}}) {
    Campus campus = bare_campus(1, {{1, 0, 1}});
    EXPECT_THROW(suppose(campus, changes), UserError);
  }
}

}  // namespace
}  // namespace grove::plan_test
