#pragma once

#include <filesystem>
#include <set>

#include "base/machine.h"

namespace grove::lab {

struct Applied {
  std::uint32_t version = 0;
  bool changed = false;
  // In a deployment from `grove init`: the nodes whose folders the operator must copy out again.
  std::set<Peer> to_copy;
};

// `grove apply`. Commits an edited campus file to the running collector, then brings the directory, and in
// a lab its links and processes, into line. It is safe to repeat after a failure, and on each of many hosts.
Applied apply_campus(const std::filesystem::path& campus_file, const std::filesystem::path& dir);

}  // namespace grove::lab
