#pragma once

#include "model/campus/campus_file.h"
#include "sim/network.h"

// The gateways' part of a campus file: its segments, sensors and metrics, and the edits of those.
namespace grove::sim {

inline constexpr std::string_view gateway_prefix = "gw-";  // Of its segments and metrics.
inline constexpr std::string_view untimed_metric = "gw-untimed";
inline constexpr std::string_view sparkplug_prefix = "plant.";

inline bool is_for_gateways(std::string_view name) { return name.starts_with(gateway_prefix); }

// The first sensor of its first segment has no hold, and is no Sparkplug node's.
void add_gateway_segments(CampusFile& file, bool has_broker, Random& random);

// Edits that part or the rest, and says how. The result may be no valid campus.
std::string_view edit_site(CampusFile& file, Random& random);

}  // namespace grove::sim
