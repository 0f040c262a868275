#pragma once

#include <set>

#include "results/visible_series.h"

namespace grove {

// Finds the series that a sensor has had, by any name that it has had. Keeps the reference.
class SensorSeries {
 public:
  struct Found {
    std::vector<SeriesId> own;  // In order.
    // For each sensor that has had a series together with others: the rounds in which it did.
    std::map<std::string, RoundSet> shared_rounds;
  };

  explicit SensorSeries(const Campus& campus);

  // Throws UserError for a name that the reader has never had.
  Found find(const std::set<std::string>& names, const Timeline& timeline,
             const VisibleSeries& visible) const;

 private:
  // Those with this name or lasting name, in any Unicode form.
  std::vector<SensorId> ids_of(std::string_view name) const;

  const Campus& campus_;
  std::vector<std::pair<std::size_t, SensorId>> by_hash_;  // In order.
  std::vector<bool> is_shared_;                            // By series.
};

// Throws UserError if a sensor shared its series in any of these rounds.
void require_own_series(const std::map<std::string, RoundSet>& shared_rounds, RoundRange rounds);

}  // namespace grove
