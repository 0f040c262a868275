#include "protocol/ledger/fitting_covers.h"

#include <gtest/gtest.h>

#include "support/partials.h"

namespace grove {
namespace {

constexpr SeriesId series_count = 300;

std::shared_ptr<const Campus> campus_with(std::uint64_t steps) {
  auto campus = std::make_shared<Campus>();
  campus->metrics.emplace_back().steps = steps;
  for (SeriesId id = 0; id < series_count; ++id) campus->series.push_back({});
  return campus;
}

CoverRef cover_with(std::uint64_t last_steps) {
  std::vector<CoverSeries> series(series_count);
  for (SeriesId id = 0; id < series_count; ++id)
    series[id] = {id, 1, id + 1 < series_count ? 100 : last_steps};
  return make_cover(testing::sensor_range(0, series_count), 0, series);
}

TEST(FittingCovers, WhatItRemembersHoldsOnlyForThatCoverAndThatCampus) {
  FittingCovers covers;
  const auto campus = campus_with(100);
  const CoverRef cover = cover_with(100);
  for (int turn = 0; turn < 40; ++turn) {
    EXPECT_TRUE(covers.fits(cover, campus));
    // Each of these may get the address of the one before.
    EXPECT_TRUE(covers.fits(cover_with(100), campus));
    EXPECT_FALSE(covers.fits(cover_with(101), campus));
    EXPECT_TRUE(covers.fits(cover, campus_with(100)));
    EXPECT_FALSE(covers.fits(cover, campus_with(101)));
  }
}

}  // namespace
}  // namespace grove
