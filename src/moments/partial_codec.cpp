#include "moments/partial_codec.h"

#include <algorithm>

namespace grove {

void PartialEncoder::encode(ByteWriter& out, const Partial& partial) {
  auto slot = std::ranges::find_if(slots_, [&](const Slot& known) {
    return known.cover == partial.cover ||
           (known.cover->hash == partial.cover->hash && *known.cover == *partial.cover);
  });
  const bool is_new = slot == slots_.end();
  if (is_new) {
    slot = slots_.size() < cover_slots ? slots_.emplace(slots_.end())
                                       : std::ranges::min_element(slots_, {}, &Slot::last_use);
  }
  *slot = {partial.cover, ++uses_};

  grove::encode(out, partial.rounds);
  out.number(static_cast<std::uint64_t>(slot - slots_.begin()) * 2 + (is_new ? 1 : 0));
  if (is_new) grove::encode(out, *partial.cover);
  encode_skips(out, partial.skips, partial.round_count());
  out.raw(partial.sums);
}

void PartialDecoder::decode(ByteReader& in, Partial& partial) {
  grove::decode(in, partial.rounds);
  require_format(!partial.rounds.empty() && partial.rounds.size() <= max_partial_rounds,
                 "a partial has no rounds, or too many");

  const auto code = in.number<std::size_t>(cover_slots * 2 - 1);
  const std::size_t slot = code / 2;
  if (code % 2 == 1 && slot <= slots_.size()) {
    CoverRef cover = decode_cover(in);
    if (slot == slots_.size()) slots_.emplace_back();
    slots_[slot] = std::move(cover);
  }
  require_format(slot < slots_.size(), "a partial refers to a cover that was never named");
  partial.cover = slots_[slot];

  decode_skips(in, partial.round_count(), partial.cover->sensors.end_id(), partial.skips);
  for (const Skip& skip : partial.skips) {
    require_format(partial.cover->sensors.contains(skip.sensor), "a skip is outside its cover");
  }
  const ByteView sums = in.raw(partial.sums_size());
  partial.sums.assign(sums.begin(), sums.end());
}

void PartialDecoder::save(ByteWriter& out) const {
  out.number(slots_.size());
  for (const CoverRef& cover : slots_) encode(out, *cover);
}

void PartialDecoder::load(ByteReader& in) {
  slots_.resize(in.number<std::size_t>(cover_slots));
  for (CoverRef& cover : slots_) cover = decode_cover(in);
}

}  // namespace grove
