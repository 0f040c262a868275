#include "model/campus/former_settings.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "model/campus/slice.h"

namespace grove {
namespace {

constexpr Micros year = 365 * (86'400 * second);

Campus with_scale(int scale) {
  return parse_campus(fmt::format(
      R"({{"collector": "c", "relays": ["r"], "links": [{{"a": "r", "b": "c", "mbps": 1}}], "group_by": [],
      "metrics": [{{"name": "t", "unit": "degC", "min": 0, "max": 9, "resolution": 1, "error_codes": [{0}, -1]}}],
      "segments": [{{"name": "a", "relays": ["r"], "mbps": 1, "sensors": [{{"name": "x", "metric": "t"}}]}},
                   {{"name": "b", "relays": ["r"], "mbps": 1,
                     "sensors": [{{"name": "y", "metric": "t", "unit": "degF", "scale": {0}}}]}}]}})",
      scale));
}

Campus edited(const Campus& current, int scale, Micros unix_time) {
  Campus next = apply_edit(current, with_scale(scale));
  date_former_settings(next, unix_time);
  return decode_numbered(encode_numbered_for_sources(next));
}

TEST(FormerSettings, ASliceHasThoseOfItsOwnSensors) {
  const Campus campus = edited(with_scale(2), 3, 50 * year);
  EXPECT_TRUE(campus.addresses.empty());
  EXPECT_EQ(encode_numbered(campus).front(), encode_numbered(with_scale(2)).front()) << "the format stays";
  const Campus slice = decode_numbered(encode_numbered(Slicer(campus).slice({1})));
  EXPECT_EQ(slice.former_calibrations.at(1).at(50 * year), *with_scale(2).sensors[1].calibration);
  EXPECT_EQ(slice.former_error_codes.at(0).at(50 * year), with_scale(2).metrics[0].error_codes);
  EXPECT_TRUE(Slicer(campus).slice({0}).former_calibrations.empty());
}

TEST(FormerSettings, AnEditDropsThoseThatAreTooOldOrDatedAfterIt) {
  for (const Micros time : {49 * year, 52 * year}) {
    const Campus campus = edited(edited(with_scale(2), 3, 50 * year), 4, time);
    EXPECT_EQ(campus.former_calibrations.at(1),
              (Formers<Calibration>{{time, *with_scale(3).sensors[1].calibration}}));
  }
}

}  // namespace
}  // namespace grove
