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

Decimal take_reading(CounterState& state, const MeterLayout& layout, SeriesId series, Decimal reading) {
  if (state.series != series && layout.quantity_of(state.series) != layout.quantity_of(series)) state = {};
  state.series = series;
  return state.take(reading, layout.is_held(series));
}

Bytes encode_counter_states(std::span<const CounterState> states) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const CounterState& state : states) {
    if (!state.has_reading) continue;
    out.number(state.series);
    put_decimal(out, state.highest);
    put_decimal(out, state.previous);
  }
  return bytes;
}

std::vector<CounterState> decode_counter_states(ByteView bytes, const MeterLayout& layout) {
  std::vector<CounterState> states(layout.counters().size());
  for (ByteReader in(bytes); !in.done();) {
    const auto series = in.number<SeriesId>();
    require_format(!layout.series_of_counter(series).empty(), "a stored state is of no counter");
    states[layout.counter_of(series)] = {true, take_decimal(in), take_decimal(in), series};
  }
  return states;
}

}  // namespace grove
