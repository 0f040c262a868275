#pragma once

#include <string>

#include "model/campus/campus.h"

namespace grove::bench {

// As users write it: rounds/s, `max`, or a percentage of the bound such as `80%`.
struct Rate {
  double number = 0;  // 0 for `max`.
  bool is_percentage = false;

  double rounds_per_s(double bound) const { return is_percentage ? bound * number / 100 : number; }
};

// Throws UserError.
Rate parse_rate(const std::string& text);

// `0.05` or `5%`, from 0 to below 1. Throws UserError, which names the option.
double parse_share(const std::string& option, const std::string& text);

// In rounds/s.
double bound_of(const Campus& campus);

}  // namespace grove::bench
