#pragma once

#include <string_view>

#include "lab/cluster/lab.h"

namespace grove::bench {

// The links that have "x-rtt-ms" or "x-loss" in the text that `campus` was parsed from. Throws UserError
// naming the link.
std::vector<lab::LongLink> read_long_links(const Campus& campus, std::string_view text);

// By segment: the round trip from its home relay to the collector, on the quickest path.
std::vector<Micros> round_trips_of_segments(const Campus& campus, std::span<const lab::LongLink> links);

}  // namespace grove::bench
