#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "grove/verdict.h"
#include "protocol/wire/trouble.h"

namespace grove {

// The readings of one segment that a sender has lately had refused.
class RefusalTally {
 public:
  void add(Verdict verdict, std::uint64_t count, std::string_view sensor);
  // Call it every few seconds. It is empty once nothing was refused for Trouble::refusal_window.
  std::vector<Trouble> troubles(Micros now);

 private:
  struct Kind {
    std::uint64_t fresh = 0;  // Since the last call of troubles().
    std::deque<std::pair<Micros, std::uint64_t>> earlier;
    std::string example;  // A sensor.
  };

  std::map<Verdict, Kind> kinds_;
};

}  // namespace grove
