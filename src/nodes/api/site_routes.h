#pragma once

#include <mutex>

#include "model/campus/slice.h"
#include "nodes/api/backend.h"

namespace grove {

// The routes that a site's token may use. With one, each answers only for that site, in a time that does not
// grow with the others.
class SiteRoutes {
 public:
  static constexpr std::size_t max_report_bytes = std::size_t{16} << 10;

  void campus(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  void hosts(const Backend& backend, const HttpRequest& request, HttpResponse& response);
  // Not for a site. The journals that have open leases on a segment, with their hosts.
  static void list_hosts(const Backend& backend, const HttpRequest& request, HttpResponse& response);

 private:
  struct Edition {
    explicit Edition(std::shared_ptr<const Campus> whole) : campus(std::move(whole)), slicer(*campus) {}

    std::shared_ptr<const Campus> campus;
    Slicer slicer;
  };

  std::shared_ptr<const Edition> edition_of(const std::shared_ptr<const Campus>& campus);

  std::mutex edition_mutex_;
  std::shared_ptr<const Edition> edition_;
};

}  // namespace grove
