#pragma once

#include <span>
#include <string>

#include "io/deploy/settings.h"

namespace grove {

// `grove bootstrap`. Lets `founder`, which must be stopped, start a collector with no results. Returns what
// was done. Throws UserError if it or another of the replicas on this machine holds a log.
std::string begin_new_history(const ReplicaSettings& founder, std::span<const ReplicaSettings> replicas);

}  // namespace grove
