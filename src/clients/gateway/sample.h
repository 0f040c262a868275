#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

namespace grove::gateway {

// A value as a device gave it. The views last only for the call that passes it on.
struct Sample {
  std::string_view device;
  std::string_view field;
  std::string_view value;
  std::optional<Micros> unix_time;
};

// The field of a device that has only one.
inline constexpr std::string_view sole_field = "value";

// Takes what a parser finds.
class SampleSink {
 public:
  virtual ~SampleSink() = default;

  virtual void add(const Sample& sample) = 0;
  // `where` names the device or the line.
  virtual void add_malformed(std::string_view where, std::string_view cause) = 0;
};

}  // namespace grove::gateway
