#include "results/counter_states.h"

namespace grove {
namespace {

void put_decimal(ByteWriter& out, Decimal number) {
  const auto bits = static_cast<Uint128>(number.units);
  encode_all(out, static_cast<std::uint64_t>(bits), static_cast<std::uint64_t>(bits >> 64), number.scale);
}

Decimal take_decimal(ByteReader& in) {
  const std::uint64_t low = in.number();
  const auto units = static_cast<Int128>(Uint128{in.number()} << 64 | low);
  const Int128 limit = power_of_ten(max_decimal_digits);
  require_format(-limit < units && units < limit, "a counter's stored reading has too many digits");
  return {units, in.number<std::uint32_t>(max_decimal_digits)};
}

}  // namespace

// Each is stored under the counter's newest series.
Bytes encode_counter_states(std::span<const CounterState> states, const MeterLayout& layout) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (std::size_t counter = 0; counter < states.size(); ++counter) {
    if (!states[counter].has_reading) continue;
    out.number(layout.counters()[counter].back());
    put_decimal(out, states[counter].highest);
    put_decimal(out, states[counter].previous);
  }
  return bytes;
}

std::vector<CounterState> decode_counter_states(ByteView bytes, const MeterLayout& layout) {
  std::vector<CounterState> states(layout.counters().size());
  for (ByteReader in(bytes); !in.done();) {
    const auto series = in.number<SeriesId>();
    require_format(!layout.series_of_counter(series).empty(), "a stored state is of no counter");
    states[layout.counter_of(series)] = {true, take_decimal(in), take_decimal(in)};
  }
  return states;
}

}  // namespace grove
