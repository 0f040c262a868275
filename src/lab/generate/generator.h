#pragma once

#include <cstdint>

#include "model/campus/campus_file.h"

namespace grove {

enum class Layout : std::uint8_t {
  campus,  // Core and district relays, and buildings whose floors also link to each other.
  ring,    // Buildings in a ring, which the collector joins at two places.
  chain,   // One long line with the collector at an end, where each relay also reaches the next but one.
  grid,    // A square lattice with the collector at a corner.
  mesh,    // Random links, in which no single relay or link cuts anything off.
};

enum class Grouping : std::uint8_t {
  none,      // One huge series for each metric.
  building,  // Series with a few homes each.
  floor,     // Many small series, with one home each.
  tenant,    // Series that cut across buildings.
};

struct CampusShape {
  std::uint32_t sensors = 24'000;
  std::uint32_t relays = 500;
  std::uint64_t seed = 1;
  Layout layout = Layout::campus;
  Grouping grouping = Grouping::none;
  std::uint32_t metrics = 2;  // Up to max_generated_metrics.
  std::uint32_t tenants = 24;
  double link_scale = 1;  // Multiplies the relays' links, which are otherwise 10, 100 or 1000 Mbit/s.
  double segment_mbps = 10;
};

inline constexpr std::uint32_t max_generated_metrics = 6;

// A campus with exactly that many sensors and relays, the same for a shape on every machine.
// build_campus() numbers it, and to_json() writes it. Throws UserError if the shape is past a limit.
CampusFile generate_campus(const CampusShape& shape);

}  // namespace grove
