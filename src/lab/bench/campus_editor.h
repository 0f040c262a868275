#pragma once

#include <future>
#include <string>
#include <vector>

#include "io/deploy/deployment.h"

namespace grove::bench {

// Edits the campus of a loaded lab with `grove apply`, as its operator would.
class CampusEditor {
 public:
  explicit CampusEditor(Deployment deployment) : deployment_(std::move(deployment)) {}

  // Adds a segment with the relays and tags of this one, and a sensor that never reports. Another thread does
  // that, after the earlier edits. The answer is how long the command took, or its UserError.
  std::shared_future<Micros> add_segment_beside(const std::string& segment);

 private:
  const Deployment deployment_;
  std::size_t count_ = 0;
  std::shared_future<Micros> last_;
};

}  // namespace grove::bench
