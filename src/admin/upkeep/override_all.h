#pragma once

#include <string>

#include "io/deploy/deployment.h"

namespace grove::admin {

// `grove override --all`. Lets the replicas that answer go on with the best log among them, and gives up
// whatever only the others held. Returns what was done. Throws UserError if that is needless or cannot help.
std::string override_all(const Deployment& deployment);

}  // namespace grove::admin
