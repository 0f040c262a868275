#pragma once

#include "results/counter_rules.h"
#include "results/meter_layout.h"

// The stored form of all counters' states. Both lists are by counter.
namespace grove {

Bytes encode_counter_states(std::span<const CounterState> states, const MeterLayout& layout);
// The layout may be that of a later version of the campus. Throws MalformedInput.
std::vector<CounterState> decode_counter_states(ByteView bytes, const MeterLayout& layout);

}  // namespace grove
