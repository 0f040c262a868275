#include "upgrade/old_log/partial_format_1.h"

#include "model/moments/rice.h"

namespace grove::old {
namespace {

constexpr std::size_t max_slots = 64;

// By series and then round. A sensor that the campus lacks is in a partial that the ledger refuses.
std::vector<std::uint32_t> skip_counts(const Partial& partial, const Campus* campus) {
  const std::vector<CoverSeries>& parts = partial.cover->series;
  std::vector<std::uint32_t> counts(parts.size() * partial.round_count());
  for (const Skip& skip : partial.skips) {
    require_format(partial.cover->sensors.contains(skip.sensor), "a skip is outside its cover");
    if (campus == nullptr || skip.sensor >= campus->sensors.size()) continue;
    const auto part =
        std::ranges::lower_bound(parts, campus->sensors[skip.sensor].series, {}, &CoverSeries::series);
    if (part == parts.end()) continue;
    for (std::uint32_t offset = skip.first; offset < skip.end; ++offset)
      ++counts[(part - parts.begin()) * partial.round_count() + offset];
  }
  return counts;
}

}  // namespace

CoverRef Format1PartialDecoder::read_cover(ByteReader& in) {
  const auto code = in.number<std::size_t>(2 * max_slots - 1);
  const std::size_t slot = code / 2;
  if (code % 2 == 1 && slot <= slots_.size()) {
    slots_.resize(std::max(slots_.size(), slot + 1));
    slots_[slot] = decode_cover(in);
  }
  require_format(slot < slots_.size(), "a partial refers to a cover that was never named");
  return slots_[slot];
}

Partial Format1PartialDecoder::decode(ByteReader& in, const Campus* campus) {
  Partial partial{decoded<RoundRange>(in)};
  const std::uint32_t round_count = partial.round_count();
  require_format(!partial.rounds.empty() && partial.rounds.size() <= max_partial_rounds,
                 "a partial has no rounds, or too many");
  partial.cover = read_cover(in);
  require_format(partial.cover->with_extremes.empty(), "format 1 has no extremes");
  decode_skips(in, round_count, partial.cover->sensors.end_id(), partial.skips);

  std::size_t bits = 0;
  for (const RecordShape shape : partial.cover->shapes) bits += shape.sum_bits + shape.square_bits;
  CodeReader sums(in.raw(whole_bytes(bits * round_count)));
  const std::vector<std::uint32_t> skipped = skip_counts(partial, campus);
  pack_records(partial, [&](std::size_t index, std::uint32_t offset) {
    const RecordShape shape = partial.cover->shapes[index];
    return Record{partial.cover->series[index].count - skipped[index * round_count + offset],
                  sums.get_wide(shape.sum_bits), sums.get_wide(shape.square_bits)};
  });
  return partial;
}

void Format1PartialDecoder::load(ByteReader& in) {
  slots_.resize(in.number<std::size_t>(max_slots));
  for (CoverRef& cover : slots_) cover = decode_cover(in);
}

}  // namespace grove::old
