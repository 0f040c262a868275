#pragma once

#include <vector>

#include "campus/lookup.h"
#include "campus/value_parser.h"
#include "deploy/deployment.h"
#include "grove/client.h"
#include "net/event_loop.h"

namespace grove {

// What a client's feeds share.
struct Client::State {
  explicit State(const std::filesystem::path& directory);

  Deployment deployment;
  Campus campus;
  SensorIndex sensors;
  std::vector<ValueParser> parsers;  // By metric.
  EventLoop loop;
  std::size_t segments_opened = 0;
};

}  // namespace grove
