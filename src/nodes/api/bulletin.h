#pragma once

#include "protocol/wire/messages.h"

namespace grove {

// What a replica tells the others twice a second, so that the status of each is as good as the leader's.
// None of it is worth a place in the log.
struct Bulletin {
  Bytes api_url;
  Micros unix_time = 0;
  std::vector<UseNews> link_use;  // Only a leader has it.

  GROVE_FIELDS(api_url, unix_time, link_use)
};

}  // namespace grove
