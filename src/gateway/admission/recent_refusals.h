#pragma once

#include <deque>
#include <vector>

#include "gateway/admission/verdict_report.h"
#include "protocol/wire/trouble.h"

namespace grove::gateway {

// Tells the status what a gateway has lately refused.
class RecentRefusals {
 public:
  static constexpr Micros window = Trouble::refusal_window;

  // Call it every few seconds.
  std::vector<Trouble> troubles(VerdictReport& report, Micros now);

 private:
  std::deque<std::pair<Micros, VerdictCounts>> earlier_;
  VerdictCounts before_window_;
  VerdictReport::Examples examples_;
};

}  // namespace grove::gateway
