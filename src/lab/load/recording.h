#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "model/campus/campus.h"

namespace grove::load {

// A series in steps, forwards and then backwards, so that it can be repeated without a jump.
using Trace = std::vector<std::uint64_t>;

// The real series of a `round,sensor,value` file.
class Recording {
 public:
  // Throws UserError.
  explicit Recording(const std::string& path);

  // The series that lie within the metric's range. Throws UserError if none does.
  std::span<const Trace> traces_for(const Metric& metric);

 private:
  std::string path_;
  std::vector<std::vector<double>> series_;
  std::map<std::string, std::vector<Trace>> traces_by_metric_;
};

}  // namespace grove::load
