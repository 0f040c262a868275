#pragma once

namespace grove {

// Of this program, such as "1.2.3".
const char* release();

}  // namespace grove
