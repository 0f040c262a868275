#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "lab/generate/generator.h"

namespace grove {

// The standard fixes the engine's output but not that of its distributions, so this uses none of them.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : engine_(seed) {}

  std::size_t between(std::size_t low, std::size_t high) { return low + engine_() % (high - low + 1); }
  std::size_t below(std::size_t end) { return between(0, end - 1); }
  bool chance(unsigned percent) { return below(100) < percent; }

 private:
  std::mt19937_64 engine_;
};

// A relay that sensors can call home.
struct Floor {
  std::string relay;
  std::string backup;  // Empty if there is no other relay.
  std::string building;
  std::size_t level = 0;
};

// Adds the shape's relays and links to `file`.
std::vector<Floor> lay_out(const CampusShape& shape, Dice& dice, CampusFile& file);

}  // namespace grove
