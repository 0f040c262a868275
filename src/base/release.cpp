#include "base/release.h"

namespace grove {

const char* release() { return GROVE_VERSION; }

}  // namespace grove
