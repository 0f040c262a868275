#pragma once

#include <set>
#include <vector>

#include "clients/client/float_parser.h"
#include "clients/client/route_finder.h"
#include "grove/client.h"
#include "io/deploy/deployment.h"
#include "io/net/event_loop.h"
#include "model/campus/lookup.h"

namespace grove {

// What a client's feeds share.
struct Client::State {
  explicit State(const std::filesystem::path& directory);

  Deployment deployment;
  RouteFinder routes{deployment};
  Campus campus;
  SensorIndex sensors;
  std::vector<FloatParser> parsers;  // By metric.
  EventLoop loop;
  std::size_t segments_opened = 0;
  std::set<SensorId> fed_sensors;  // Of all its feeds so far.
};

}  // namespace grove
