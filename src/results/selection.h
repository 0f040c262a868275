#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "results/timeline.h"
#include "results/totals.h"

namespace grove {

// Which series a reader wants, and how they are added together.
struct Filter {
  std::set<std::string> metrics;                      // Empty: all.
  std::map<std::string, std::set<std::string>> tags;  // One of the values, for each name.
  std::optional<std::vector<std::string>> group_by;   // The tags to keep. Unset: each series by itself.

  bool admits(const std::string& metric, const Tags& tagged) const;
  // Throws UserError for a metric that the campus never had.
  void check_metrics(const Campus& campus) const;
};

// A filter applied to a campus. A metric whose definition has changed makes separate groups.
class Selection {
 public:
  struct Group {
    MetricId metric = 0;
    Tags tags;
    std::vector<SeriesId> series;
  };

  // Throws UserError if the filter names a tag that does not sort whole series.
  Selection(std::shared_ptr<const Timeline> timeline, const Filter& filter);

  const Timeline& timeline() const { return *timeline_; }
  const std::vector<Group>& groups() const { return groups_; }
  bool has_extremes() const;  // In any group.
  // The names of the groups' tags.
  const std::vector<std::string>& tag_names() const { return tag_names_; }

  // By group, the readings that the rounds would hold if every sensor then in service had reported.
  const std::vector<std::uint64_t>& expected(RoundRange rounds);

 private:
  const std::vector<std::uint64_t>& sensors_in(std::uint32_t version);

  std::shared_ptr<const Timeline> timeline_;
  std::vector<Group> groups_;
  std::vector<std::string> tag_names_;
  std::uint32_t counted_version_ = 0;
  std::vector<std::uint64_t> sensor_counts_;  // By group, in that version.
  std::vector<std::uint64_t> expected_;
};

}  // namespace grove
