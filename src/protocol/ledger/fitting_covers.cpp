#include "protocol/ledger/fitting_covers.h"

#include <algorithm>

namespace grove {
namespace {

// A smaller cover would only push out one that is worth remembering.
constexpr std::size_t least_series_to_remember = 256;

}  // namespace

bool FittingCovers::fits(const CoverRef& cover, const std::shared_ptr<const Campus>& campus) {
  const bool is_large = cover->series.size() >= least_series_to_remember;
  const auto is_this = [&](const Known& one) {
    return one.cover.lock() == cover && one.campus.lock() == campus;
  };
  if (is_large && std::ranges::any_of(known_, is_this)) return true;
  const bool all_fit = std::ranges::all_of(cover->series, [&](const CoverSeries& part) {
    return part.series < campus->series.size() &&
           part ==
               CoverSeries::of(part.series, part.count, campus->metrics[campus->series[part.series].metric]);
  });
  if (is_large && all_fit) known_[oldest_++ % known_.size()] = {cover, campus};
  return all_fit;
}

}  // namespace grove
