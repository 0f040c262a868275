#include "model/moments/partial_codec.h"

#include <algorithm>

namespace grove {
namespace {

// Added to the code of a cover's slot.
constexpr std::size_t with_absentees = cover_slots * 2;

}  // namespace

std::size_t PartialEncoder::encode(ByteWriter& out, const Partial& partial) {
  auto slot =
      std::ranges::find_if(slots_, [&](const Slot& known) { return same_cover(known.cover, partial.cover); });
  const bool is_new = slot == slots_.end();
  if (is_new) {
    slot = slots_.size() < cover_slots ? slots_.emplace(slots_.end())
                                       : std::ranges::min_element(slots_, {}, &Slot::last_use);
    slot->absentees = {};
  }
  slot->cover = partial.cover;
  slot->last_use = ++uses_;
  const bool has_absentees = uses_absentees_ && slot->absentees.observe(partial);

  grove::encode(out, partial.rounds);
  out.number(static_cast<std::uint64_t>(slot - slots_.begin()) * 2 + (is_new ? 1 : 0) +
             (has_absentees ? with_absentees : 0));
  if (is_new) grove::encode(out, *partial.cover);
  if (has_absentees) {
    slot->absentees.encode(out, partial);
  } else {
    encode_skips(out, partial.skips, partial.round_count());
  }
  out.raw(partial.sums);
  return partial.sums.size();
}

void PartialDecoder::decode(ByteReader& in, Partial& partial) {
  grove::decode(in, partial.rounds);
  require_format(!partial.rounds.empty() && partial.rounds.size() <= max_partial_rounds,
                 "a partial has no rounds, or too many");

  const auto code = in.number<std::size_t>(2 * with_absentees - 1);
  const std::size_t slot = code % with_absentees / 2;
  if (code % 2 == 1 && slot <= slots_.size()) {
    CoverRef cover = decode_cover(in);
    if (slot == slots_.size()) slots_.emplace_back();
    slots_[slot] = {std::move(cover)};
  }
  require_format(slot < slots_.size(), "a partial refers to a cover that was never named");
  partial.cover = slots_[slot].cover;

  if (code >= with_absentees) {
    slots_[slot].absentees.decode(in, partial);
  } else {
    decode_skips(in, partial.round_count(), partial.cover->sensors.end_id(), partial.skips);
  }
  for (const Skip& skip : partial.skips) {
    require_format(partial.cover->sensors.contains(skip.sensor), "a skip is outside its cover");
  }
  const ByteView sums = in.raw(partial.sums_size());
  partial.sums.assign(sums.begin(), sums.end());
}

void PartialDecoder::save(ByteWriter& out) const {
  out.number(slots_.size());
  for (const Slot& slot : slots_) encode(out, *slot.cover);
}

void PartialDecoder::load(ByteReader& in) {
  slots_.resize(in.number<std::size_t>(cover_slots));
  for (Slot& slot : slots_) slot = {decode_cover(in)};
}

}  // namespace grove
