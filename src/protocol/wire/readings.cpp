#include "protocol/wire/readings.h"

#include <utility>

#include "base/assert.h"

namespace grove {

RoundRange encode_coded_readings(ByteWriter& out, std::uint64_t generation, Round first,
                                 std::span<const Cell> rows, std::size_t max_bytes, RowCoder& coder) {
  out.number(generation);
  out.number(first);
  return {first, first + coder.encode(out, rows, max_bytes)};
}

void encode_empty_readings(ByteWriter& out, std::uint64_t generation, RoundRange rounds) {
  GROVE_ASSERT(!rounds.empty() && rounds.size() <= max_partial_rounds);
  out.number(generation);
  encode(out, rounds);
  encode_skips(out, {}, static_cast<std::uint32_t>(rounds.size()));
}

void decode_coded_readings(ByteReader& in, RowCoder& coder, Readings& readings) {
  const Round first = in.number(no_round - max_partial_rounds);
  readings.rounds = {first, first + coder.decode(in.rest(), readings.rows)};
  readings.has_rows = true;
}

RoundRange WaveCoders::encode(ByteWriter& out, std::uint64_t generation, Round shift, Round first,
                              std::span<const Cell> rows, const RowLayout& layout) {
  GROVE_ASSERT(shift > 0 && shift <= first);
  out.number(generation);
  out.number(shift);
  out.number(first);
  RowCoder& coder = by_shift_.try_emplace(shift, layout).first->second;
  return {first, first + coder.encode(out, rows, std::numeric_limits<std::size_t>::max() / 2)};
}

void WaveCoders::decode(ByteReader& in, const RowLayout& layout, WaveReadings& wave) {
  wave.shift = in.number(no_round);
  RowCoder& coder = by_shift_.try_emplace(wave.shift, layout).first->second;
  require_format(by_shift_.size() <= max_source_waves, "a source uses too many waves");
  decode_coded_readings(in, coder, wave.readings);
  require_format(wave.shift > 0 && wave.shift <= wave.readings.rounds.first,
                 "a wave has an impossible shift");
}

void decode_plain_readings(ByteReader& in, const RowLayout& layout, Readings& readings) {
  decode(in, readings.rounds);
  require_format(!readings.rounds.empty() && readings.rounds.size() <= max_partial_rounds,
                 "a frame of readings has no rounds, or too many");
  const auto round_count = static_cast<std::uint32_t>(readings.rounds.size());
  const std::span<const std::uint64_t> steps = layout.sensor_steps();
  thread_local std::vector<Skip> skips;
  decode_skips(in, round_count, static_cast<SensorId>(steps.size()), skips);
  readings.has_rows = !in.done();
  if (!readings.has_rows) return;
  require_format(in.remaining() == round_count * layout.plain_bytes(), "rows of the wrong size");

  thread_local std::vector<std::uint64_t> values;
  values.resize(steps.size());
  Cell* const rows = readings.rows.with_room(round_count * layout.columns());
  for (std::uint32_t row = 0; row < round_count; ++row) {
    BitReader fields(in.raw(layout.plain_bytes()));
    for (std::size_t sensor = 0; sensor < steps.size(); ++sensor)
      values[sensor] = fields.get(bits_to_hold(steps[sensor]));
    require_format(layout.to_cells(values, rows + row * layout.columns()), "a reading is out of range");
  }

  std::size_t sensor = 0;
  std::size_t column = 0;
  for (const Skip& skip : skips) {
    while (sensor < skip.sensor) column += RowLayout::columns_for(steps[sensor++]);
    for (std::size_t row = skip.first; row < skip.end; ++row) {
      for (Cell& cell :
           std::span(rows + row * layout.columns() + column, RowLayout::columns_for(steps[sensor])))
        require_format(std::exchange(cell, absent_cell) == 0, "a skip has a value");
    }
  }
}

}  // namespace grove
