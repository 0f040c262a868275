#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace grove {

// Of each kind of entry, retired ones included. Replicas keep them all in memory.
inline constexpr std::size_t max_ids = std::size_t{1} << 24;

// In service.
inline constexpr std::size_t max_sensors = 4'000'000;
inline constexpr std::size_t max_series = 1'000'000;
inline constexpr std::size_t max_relays = 100'000;
inline constexpr std::size_t max_gateway_hosts = 8;
inline constexpr std::size_t max_links = 1'000'000;
inline constexpr std::size_t max_segments = 1'000'000;
inline constexpr std::size_t max_metrics = 10'000;
inline constexpr std::size_t max_error_codes = 256;
inline constexpr std::size_t max_band_edges = 63;
inline constexpr std::size_t max_tags = 64;

// With fewer than 2^22 sensors, a series' sum of squares stays below 2^128.
inline constexpr std::uint64_t max_steps = std::uint64_t{1} << 53;

inline constexpr std::size_t max_campus_file_bytes = std::size_t{256} << 20;
inline constexpr std::size_t max_json_values = 24'000'000;
inline constexpr std::size_t max_node_name_bytes = 64;  // What a certificate's common name holds.
inline constexpr std::size_t max_text_bytes = 256;      // Any other name, a unit or a tag.

inline constexpr double min_mbps = 1e-6;
inline constexpr double max_mbps = 1e9;
inline constexpr Micros min_round_period = millisecond;
inline constexpr Micros max_round_period = 3600 * second;
inline constexpr Micros max_duration = second * 3600 * 24 * 365 * 100;
inline constexpr Micros max_origin = 4'102'444'800 * second;  // The start of 2100.

}  // namespace grove
