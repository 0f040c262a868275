#pragma once

#include <string>
#include <vector>

#include "admin/bundle/bundle.h"

namespace grove::admin {

enum class Restart : bool { if_needed, always };

// `grove install`. Puts the bundle's files in place, runs its units, and ends those that only the host's
// earlier bundle had. It deletes no data, and is safe to repeat. Returns a line for each change. Throws
// UserError if a unit does not stay up.
std::vector<std::string> install_bundle(Bundle bundle, Restart restart);

}  // namespace grove::admin
