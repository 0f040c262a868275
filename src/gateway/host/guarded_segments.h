#pragma once

#include "gateway/host/host.h"

namespace grove::gateway {

// The names of the segments whose keys another host must have to get a copy from this one.
std::vector<std::string> guarded_segments(const Host& host);

}  // namespace grove::gateway
