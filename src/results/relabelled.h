#pragma once

#include "results/visible_series.h"

namespace grove {

// A sensor whose tag has changed since its series left a limited reader.
struct Relabelled {
  SeriesId series = 0;
  std::string_view label;  // In the reader's last round. It lasts as long as the timeline.
  Round end = 0;           // Of the reader's rounds.
};

std::vector<Relabelled> relabelled_in(const Timeline& timeline, const TagChoice& limit,
                                      const std::string& tag, const VisibleSeries& visible);

}  // namespace grove
