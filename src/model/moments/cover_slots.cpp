#include "model/moments/cover_slots.h"

#include "base/assert.h"

namespace grove {
namespace {

// Of all slots together, which bounds their memory to about 30 MB.
constexpr std::size_t max_models = std::size_t{1} << 18;
// A link's covers may have this many times the series of its largest...
constexpr std::size_t largest_covers_of_link = 4;
// ...or this many series.
constexpr std::size_t least_series_of_link = 8192;

CoverSlots::Slot fresh_slot(CoverRef cover, RecordOrder order) {
  CoverSlots::Slot slot{std::move(cover)};
  slot.models.edit() = SeriesModels(*slot.cover, order);
  return slot;
}

// For each of the series, calls takes(its position, slot, index into that slot's cover) for the slots that
// have it, in their order, until that returns true.
template <class Takes>
void look_up(const SensorSet& series, std::span<const CoverSlots::Slot> slots, Takes takes) {
  struct Wanted {
    SeriesId id = 0;
    std::uint32_t position = 0;
  };
  std::vector<Wanted> wanted;
  wanted.reserve(series.size());
  series.for_each([&](SeriesId id) { wanted.push_back({id, static_cast<std::uint32_t>(wanted.size())}); });
  for (const CoverSlots::Slot& slot : slots) {
    const auto first = std::ranges::lower_bound(wanted, slot.cover->series.front().series, {}, &Wanted::id);
    const auto end = std::ranges::upper_bound(wanted, slot.cover->series.back().series, {}, &Wanted::id);
    SeriesFinder finder(*slot.cover);
    auto left = first;
    for (auto each = first; each != end; ++each) {
      const std::optional<std::size_t> index = finder.find(each->id);
      if (!index || !takes(each->position, slot, *index)) *left++ = *each;
    }
    wanted.erase(left, end);
  }
}

}  // namespace

std::vector<const CoverSeries*> CoverSlots::last_of(const SensorSet& series) const {
  std::vector<const CoverSeries*> found(series.size());
  look_up(series, slots_, [&](std::size_t position, const Slot& known, std::size_t index) {
    found[position] = &known.cover->series[index];
    return true;
  });
  return found;
}

std::size_t CoverSlots::series_count() const {
  std::size_t count = 0;
  for (const Slot& slot : slots_) count += slot.models->size();
  return count;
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
  Slot slot = fresh_slot(std::move(cover), order_);
  look_up(series_ids(*slot.cover), slots_, [&](std::size_t position, const Slot& known, std::size_t index) {
    if (known.cover->series[index] != slot.cover->series[position]) return false;
    slot.models.edit().copy(position, *known.models, index);
    return true;
  });
  make_room_for(*slot.cover);
  return *slots_.insert(slots_.begin(), std::move(slot));
}

void CoverSlots::make_room_for(const Cover& cover) {
  std::size_t models = cover.series.size();
  for (const Slot& slot : slots_) models += slot.models->size() + slot.waves.model_count();
  for (; !slots_.empty() && (slots_.size() == max_slots || models > max_models); slots_.pop_back())
    models -= slots_.back().models->size() + slots_.back().waves.model_count();
  if (memory_ != CoverMemory::of_link) return;
  std::size_t largest = cover.series.size();
  for (const Slot& slot : slots_) largest = std::max(largest, slot.models->size());
  const std::size_t most = std::max(least_series_of_link, largest_covers_of_link * largest);
  while (series_count() + cover.series.size() > most) slots_.pop_back();
}

void CoverSlots::save(ByteWriter& out) const {
  out.number(slots_.size());
  for (const Slot& slot : slots_) {
    encode(out, *slot.cover);
    encode(out, slot.next_round);
    encode(out, slot.silent);
    slot.models->save(out);
    slot.waves.save(out);
  }
}

void CoverSlots::load(ByteReader& in, bool has_waves) {
  slots_.resize(in.number<std::size_t>(max_slots));
  for (Slot& slot : slots_) {
    slot = fresh_slot(decode_cover(in), order_);
    decode(in, slot.next_round);
    decode(in, slot.silent);
    for (const SensorRange range : slot.silent.ranges())
      require_format(slot.cover->sensors.contains(range),
                     "a checkpoint has a silent sensor outside its cover");
    slot.models.edit().load(in);
    if (has_waves) slot.waves.load(in, *slot.cover, order_);
  }
}

}  // namespace grove
