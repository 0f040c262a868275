#pragma once

#include <mutex>

#include "model/campus/slice.h"
#include "nodes/api/backend.h"

namespace grove {

// The routes that a site's token may use. With one, each answers only for that site, in a time that does not
// grow with the others.
class SiteRoutes {
 public:
  void campus(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void leases(const Backend& backend, const HttpRequest& request, HttpResponse& response);

 private:
  struct Edition {
    explicit Edition(std::shared_ptr<const Campus> whole) : campus(std::move(whole)), slicer(*campus) {}

    std::shared_ptr<const Campus> campus;
    Slicer slicer;
  };

  struct Leases {
    std::multimap<SegmentId, std::uint64_t> numbers;
    bool are_the_leaders = false;
    Micros gathered_at = 0;
  };

  std::shared_ptr<const Edition> edition_of(const std::shared_ptr<const Campus>& campus);
  std::shared_ptr<const Leases> recent_leases(const Backend& backend);

  std::mutex edition_mutex_;
  std::shared_ptr<const Edition> edition_;
  std::mutex leases_mutex_;
  std::shared_ptr<const Leases> leases_;
};

}  // namespace grove
