#pragma once

#include <optional>
#include <string>

#include "model/campus/exact_sums.h"
#include "results/listing.h"
#include "results/row_bands.h"
#include "results/selection.h"

namespace grove {

// The lowest and the highest reading of a row, in its unit.
struct RowExtremes {
  Decimal min;
  Decimal max;
  SensorId min_sensor = 0;
  SensorId max_sensor = 0;
};

// The readings of a group's series together, whichever definitions of the metric they were made under.
struct GroupTotals {
  MetricId metric = 0;
  store::Sums sums;  // In that definition's steps. With `wide`, only the count holds.
  // For readings of several definitions, or with squares past 128 bits.
  std::optional<ExactSums> wide;
  bool has_extremes = false;  // In a definition that the readings have.
  // Only if all of the readings have them: those of a part would pass for the whole row's.
  std::optional<RowExtremes> extremes;
  bool has_bands = false;  // In a definition that the readings have.
  RowBands bands;

  // `converters` is by metric.
  Statistics statistics(std::span<const UnitConverter> converters) const {
    return wide ? wide->statistics()
                : converters[metric].statistics({sums.count, sums.sum, sums.sum_squares});
  }
};

// `column` is the first of the group's in the item.
GroupTotals add_up_group(Selection& selection, const Selection::Group& group, const Item& item,
                         std::size_t column);

}  // namespace grove
