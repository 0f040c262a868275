#include "clients/client/route_finder.h"

#include "model/campus/lookup.h"
#include "protocol/source/source_config.h"

namespace grove {
namespace {

// Reading a missing file gives the better message.
std::filesystem::file_time_type time_of(const std::filesystem::path& file) {
  std::error_code ignored;
  return std::filesystem::last_write_time(file, ignored);
}

}  // namespace

RouteFinder::RouteFinder(const Deployment& deployment)
    : deployment_(deployment), first_written_at_(time_of(deployment.numbered_campus_file())) {}

std::filesystem::file_time_type RouteFinder::settings_time(std::string_view segment) const {
  return time_of(deployment_.settings_file({Peer::Role::source, std::string(segment)}));
}

RouteFinder::Route RouteFinder::first_route(const Campus& campus, SegmentId segment) const {
  const std::string& name = campus.segments[segment].name;
  const std::pair written_at(first_written_at_, settings_time(name));
  return {relays_of(campus, segment), deployment_.source_network(name), written_at};
}

std::optional<RouteFinder::Route> RouteFinder::changed_route(std::string_view segment, const Route& known) {
  const std::pair written_at(time_of(deployment_.numbered_campus_file()), settings_time(segment));
  if (written_at == known.written_at) return std::nullopt;
  if (written_at.first != written_at_) campus_ = deployment_.campus();
  written_at_ = written_at.first;
  const std::optional<SegmentId> id = find_segment(campus_, segment);
  if (!id) return std::nullopt;
  return Route{relays_of(campus_, *id), deployment_.source_network(segment), written_at};
}

}  // namespace grove
