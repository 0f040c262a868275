#pragma once

namespace grove {

// Whether the kernel says that a time server keeps this machine's clock. The answer may be a second old.
bool is_clock_synchronized();

}  // namespace grove
