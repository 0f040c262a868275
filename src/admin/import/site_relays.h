#pragma once

#include "admin/import/lists.h"

namespace grove {

// Stands in for a list of links: it keeps those of an earlier campus file, and gives each further relay a
// link of its own to the collector.
class SiteRelays {
 public:
  // Keeps the references, and fills in the collector, the relays and the links.
  SiteRelays(const ImportOptions& options, CampusFile& file, Spellings& nodes);

  // These add the relay if it is new.
  const std::string& relay_named(std::string_view name);
  // Its name is the site's, as far as a relay's name can be.
  const std::string& relay_of_site(std::string_view site);

  // Says what it has assumed. `origin` tells where the relays came from.
  std::string note(std::string_view origin) const;

 private:
  const ImportOptions& options_;
  CampusFile& file_;
  Spellings& nodes_;
  std::unordered_map<std::string, std::string> relays_by_site_;  // By its folded name.
  std::set<std::string> taken_;                                  // The folded names of those relays.
};

}  // namespace grove
