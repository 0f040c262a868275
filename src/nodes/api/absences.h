#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "nodes/api/health.h"

namespace grove {

// Whether a tag's values are sites: it is named "site" or "building", in any case.
bool is_site_tag(std::string_view tag);

// By segment. One whose sensors share no site is a site by itself.
std::vector<std::string> site_names(const Campus& campus);

// The absences of one site.
struct AwaySite {
  std::string name;
  std::size_t segments = 0;  // Those that are absent.
  std::size_t all_segments = 0;
  std::size_t sensors = 0;
  Micros since = 0;      // Of its oldest absence.
  bool cut_off = false;  // No path leads from some of it to the collector.
};

// The oldest first.
std::vector<AwaySite> away_sites(const Health& health);

// Whom rounds wait for, since when, and what to do: a few lines, however many are away.
std::vector<std::string> absence_problems(const Health& health);

}  // namespace grove
