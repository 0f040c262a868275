#pragma once

#include <string>
#include <vector>

#include "base/codec.h"
#include "model/campus/patterns.h"

namespace grove::gateway {

// Which sensors a gateway serves, in whatever version of the campus. Each entry is a name or a shell pattern.
struct SensorChoice {
  std::vector<std::string> segments;
  std::vector<std::string> sensors;  // With none, all of those segments'.

  // In increasing order.
  std::vector<SensorId> in(const Campus& campus) const;
  std::vector<SensorId> in(const Campus& campus, const SegmentIndex& index) const;
  // Throws UserError if an entry of `segments` has never given a sensor. An edit may have emptied a segment
  // since, and the gateway must start all the same, to deliver its spool.
  void check(const Campus& campus) const;
  // The same, if one gives none now.
  void check_in_service(const Campus& campus, const SegmentIndex& index) const;

  GROVE_FIELDS(segments, sensors)
};

// Whether one of the campus's "gateways" asks for it.
bool names_gateway_for(const Campus& campus, SensorId sensor);

}  // namespace grove::gateway
