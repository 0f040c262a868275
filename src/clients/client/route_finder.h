#pragma once

#include <filesystem>
#include <optional>
#include <string_view>
#include <vector>

#include "io/deploy/deployment.h"

namespace grove {

// A relay turns away a segment that an edit has taken from it, so its sources look in their directory.
class RouteFinder {
 public:
  struct Route {
    std::vector<Peer> relays;
    NetworkSettings network;
    // When the campus and the segment's settings were written. An edit writes one after the other.
    std::pair<std::filesystem::file_time_type, std::filesystem::file_time_type> written_at;
  };

  // Keeps the reference. Make it before reading `campus`, so that no edit falls in between.
  explicit RouteFinder(const Deployment& deployment);

  // By the campus that the client read at its start. Throws UserError.
  Route first_route(const Campus& campus, SegmentId segment) const;
  // Nothing if the files are as they were for `known`, or the segment is gone. Throws UserError.
  std::optional<Route> changed_route(std::string_view segment, const Route& known);

 private:
  std::filesystem::file_time_type settings_time(std::string_view segment) const;

  const Deployment& deployment_;
  const std::filesystem::file_time_type first_written_at_;
  std::optional<std::filesystem::file_time_type> written_at_;
  Campus campus_;
};

}  // namespace grove
