#include "upgrade/format_9/supplement.h"

#include <utility>

#include "model/moments/partial_codec.h"

namespace grove::format_9 {

// Neighbours mostly share the high bits of their sensors and rounds.
void encode(ByteWriter& out, const std::vector<Repeat>& repeats) {
  out.number(repeats.size());
  Repeat last;
  for (const Repeat& repeat : repeats) {
    out.number(repeat.sensor ^ last.sensor);
    out.number(repeat.rounds.first ^ last.rounds.first);
    out.number(repeat.rounds.size());
    out.number(repeat.steps + 1);
    last = repeat;
  }
}

void decode(ByteReader& in, std::vector<Repeat>& repeats) {
  repeats.resize(in.number<std::size_t>(std::min(in.remaining(), max_supplement_readings)));
  Repeat last;
  for (Repeat& repeat : repeats) {
    repeat.sensor = in.number<SensorId>() ^ last.sensor;
    const Round first = in.number(no_round - 1) ^ last.rounds.first;
    repeat.rounds = {first, first + in.number(no_round - first)};
    repeat.steps = in.number() - 1;
    last = repeat;
  }
}

std::uint64_t Supplement::reading_count() const {
  std::uint64_t count = 0;
  for (const Partial& partial : partials) count += partial.cell_count();
  return count;
}

void decode(ByteReader& in, Supplement& supplement) {
  decode_all(in, supplement.segment, supplement.token, supplement.first, supplement.end, supplement.seal,
             supplement.repeats, supplement.repeated_below, supplement.has_gap);
  require_format(std::max({supplement.first, supplement.end, supplement.seal.below,
                           supplement.repeated_below}) < no_round,
                 "a supplement is out of range");
  supplement.end += supplement.first;
  supplement.partials.assign(in.number<std::size_t>(std::min(in.remaining(), max_supplement_readings)), {});
  PartialDecoder decoder(RecordOrder::by_series);
  for (Partial& partial : supplement.partials) {
    decoder.decode(in, partial);
    require_format(grove::reading_count(partial) == partial.cell_count() && partial.skips.empty() &&
                       partial.silent.empty(),
                   "a supplement has skips");
  }
}

}  // namespace grove::format_9
