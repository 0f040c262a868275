#include "model/moments/supplement.h"

#include "model/moments/partial_codec.h"

namespace grove {

std::uint64_t Supplement::reading_count() const {
  std::uint64_t count = 0;
  for (const Partial& partial : partials) count += partial.cell_count();
  return count;
}

void encode(ByteWriter& out, const Supplement& supplement) {
  encode(out, supplement.segment);
  encode(out, supplement.token);
  encode(out, supplement.first);
  encode(out, supplement.seal);
  out.number(supplement.partials.size());
  PartialEncoder encoder;
  for (const Partial& partial : supplement.partials) encoder.encode(out, partial);
}

void decode(ByteReader& in, Supplement& supplement) {
  decode(in, supplement.segment);
  decode(in, supplement.token);
  decode(in, supplement.first);
  decode(in, supplement.seal);
  supplement.partials.resize(in.number<std::size_t>(std::min(in.remaining(), max_supplement_readings)));
  PartialDecoder decoder;
  for (Partial& partial : supplement.partials) {
    decoder.decode(in, partial);
    require_format(grove::reading_count(partial) == partial.cell_count() && partial.skips.empty() &&
                       partial.silent.empty(),
                   "a supplement has skips");
  }
}

}  // namespace grove
