#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>
#include <vector>

#include "clients/client/float_parser.h"
#include "clients/client/refusal_reporter.h"
#include "clients/client/route_finder.h"
#include "clients/client/sent_rows.h"
#include "clients/client/turn.h"
#include "grove/client.h"
#include "io/deploy/campus_watch.h"
#include "io/deploy/deployment.h"
#include "io/net/event_loop.h"
#include "model/campus/lookup.h"

namespace grove {

// What a client's feeds share.
struct Client::State {
  explicit State(const std::filesystem::path& directory);

  // Before it opens this many more.
  void allow_connections(std::size_t count) {
    // The usual soft limit on open files is 1024.
    constexpr std::size_t within_usual_limit = 512;
    if (std::exchange(connections, connections + count) < within_usual_limit &&
        connections >= within_usual_limit)
      raise_descriptor_limit();
  }

  // Takes the error codes of any edit that has reached its directory. It looks a few times a second at most.
  void follow_edit();
  // For feeds that are yet to be made. It must keep the ids of the present one.
  void take_campus(Campus edited);

  Deployment deployment;
  CampusWatch watch{deployment};
  Micros next_look = 0;
  RouteFinder routes{deployment};
  SentRowsFolder sent_rows{deployment.dir() / "senders"};
  Campus campus;
  SensorIndex sensors;
  // Other threads parse too, so one that an edit has replaced is kept.
  std::deque<FloatParser> all_parsers;
  std::deque<std::atomic<const FloatParser*>> parsers;  // By metric.
  EventLoop loop;
  RefusalReporter refusals{loop};
  std::size_t connections = 0;
  std::set<SensorId> fed_sensors;  // Of all its feeds so far.
  std::uint64_t drawn_token = 0;   // The last. No earlier release has used it.
  // By token. A program may give one token to a feed for each segment.
  std::map<std::uint64_t, std::map<std::string, std::optional<SensorId>>> ids_by_token;
  std::map<std::uint64_t, Turn::Line> lines;
};

}  // namespace grove
