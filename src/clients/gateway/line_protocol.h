#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "clients/gateway/sample.h"

namespace grove::gateway {

// How a line names its device, such as "{building}-{room}". The braces hold a tag's key, or `measurement`.
// Without a pattern, the name is the tag `sensor`. A line that lacks a needed tag is named by its
// measurement.
class DevicePattern {
 public:
  struct Part {
    std::string prefix;
    std::string key;
  };

  // Throws UserError if the braces do not pair up.
  explicit DevicePattern(std::string_view pattern = "{sensor}");

  const std::vector<Part>& parts() const { return parts_; }
  const std::string& suffix() const { return suffix_; }

 private:
  std::vector<Part> parts_;
  std::string suffix_;
};

// The nanoseconds in one unit of a request's `precision`, as InfluxDB 1 or 2 spells it.
std::optional<std::int64_t> precision_ns(std::string_view precision);

// Reads InfluxDB line protocol. A malformed line gives no sample and harms no other line.
void parse_lines(std::string_view text, std::int64_t unit_ns, const DevicePattern& pattern, SampleSink& sink);

}  // namespace grove::gateway
