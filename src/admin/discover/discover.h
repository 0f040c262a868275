#pragma once

#include "clients/devices/bacnet/discovery.h"

namespace grove {

struct DiscoverOptions {
  bacnet::IpAddress local;
  std::vector<bacnet::Audience> audiences;
  bacnet::InstanceRange range;
};

// The devices, in the order of their numbers. `say` gets lines of progress and warnings. Throws UserError.
std::vector<bacnet::FoundDevice> discover(const DiscoverOptions& options, const bacnet::Warn& say);

}  // namespace grove
