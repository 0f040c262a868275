#include "model/moments/cover_slots.h"

#include "base/assert.h"

namespace grove {
namespace {

// Of all slots together, which bounds their memory to about 30 MB.
constexpr std::size_t max_models = std::size_t{1} << 18;

CoverSlots::Slot fresh_slot(CoverRef cover) {
  CoverSlots::Slot slot{std::move(cover)};
  slot.models.reserve(slot.cover->series.size());
  for (std::size_t index = 0; index < slot.cover->series.size(); ++index)
    slot.models.emplace_back(slot.cover->series[index], slot.cover->shapes[index]);
  return slot;
}

}  // namespace

const CoverSeries* CoverSlots::last_of(SeriesId series) const {
  for (const Slot& slot : slots_) {
    if (const CoverSeries* part = find_series(*slot.cover, series)) return part;
  }
  return nullptr;
}

std::optional<std::size_t> CoverSlots::find(const CoverRef& cover) const {
  const auto slot =
      std::ranges::find_if(slots_, [&](const Slot& known) { return same_cover(known.cover, cover); });
  if (slot == slots_.end()) return std::nullopt;
  return slot - slots_.begin();
}

CoverSlots::Slot& CoverSlots::use(std::size_t position) {
  GROVE_ASSERT(position < slots_.size());
  const auto slot = slots_.begin() + static_cast<std::ptrdiff_t>(position);
  std::rotate(slots_.begin(), slot, slot + 1);
  return slots_.front();
}

// A series with as many sensors as in an earlier cover very likely has the same ones, so it keeps its model:
// a straggler or another tree then costs the other series nothing.
CoverSlots::Slot& CoverSlots::add(CoverRef cover) {
  Slot slot = fresh_slot(std::move(cover));
  for (std::size_t index = 0; index < slot.models.size(); ++index) {
    const CoverSeries& part = slot.cover->series[index];
    for (const Slot& known : slots_) {
      const CoverSeries* same = find_series(*known.cover, part.series);
      if (same == nullptr || *same != part) continue;
      slot.models[index] = known.models[same - known.cover->series.data()];
      break;
    }
  }
  make_room_for(*slot.cover);
  return *slots_.insert(slots_.begin(), std::move(slot));
}

void CoverSlots::make_room_for(const Cover& cover) {
  std::size_t models = cover.series.size();
  for (const Slot& slot : slots_) models += slot.models.size() + slot.waves.model_count();
  for (; !slots_.empty() && (slots_.size() == max_slots || models > max_models); slots_.pop_back())
    models -= slots_.back().models.size() + slots_.back().waves.model_count();
}

void CoverSlots::save(ByteWriter& out) const {
  out.number(slots_.size());
  for (const Slot& slot : slots_) {
    encode(out, *slot.cover);
    encode(out, slot.next_round);
    encode(out, slot.silent);
    for (const SeriesModel& model : slot.models) encode(out, model);
    slot.waves.save(out);
  }
}

void CoverSlots::load(ByteReader& in, bool has_waves) {
  slots_.resize(in.number<std::size_t>(max_slots));
  for (Slot& slot : slots_) {
    slot = fresh_slot(decode_cover(in));
    decode(in, slot.next_round);
    decode(in, slot.silent);
    for (SeriesModel& model : slot.models) decode(in, model);
    if (has_waves) slot.waves.load(in, *slot.cover);
  }
}

}  // namespace grove
