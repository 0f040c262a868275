#pragma once

#include "results/counter_rules.h"
#include "results/meter_layout.h"

namespace grove {

// Returns what the counter's next reading adds. The counter starts anew if its previous reading was of
// another metric or unit.
Decimal take_reading(CounterState& state, const MeterLayout& layout, SeriesId series, Decimal reading);

// The stored form of all counters' states. Both lists are by counter.
Bytes encode_counter_states(std::span<const CounterState> states);
// The layout may be that of a later version of the campus. Throws MalformedInput.
std::vector<CounterState> decode_counter_states(ByteView bytes, const MeterLayout& layout);

}  // namespace grove
