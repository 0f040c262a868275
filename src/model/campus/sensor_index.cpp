// Apart from lookup.cpp, so that relays link no Unicode library.
#include <bit>
#include <limits>

#include "model/campus/limits.h"
#include "model/campus/lookup.h"
#include "model/campus/names.h"

namespace grove {
namespace {

constexpr SensorId empty_slot = std::numeric_limits<SensorId>::max();
// A slot's other bits are of the name's hash, which spares most looks at other sensors.
constexpr SensorId id_mask = max_ids - 1;
static_assert(std::has_single_bit(max_ids));

SensorId mark_of(std::uint64_t hash) { return static_cast<SensorId>(hash >> 33) & ~id_mask; }

std::size_t hash_of(std::string_view name) {
  const std::hash<std::string_view> hash;
  return is_ascii(name) ? hash(name) : hash(normalized(name));
}

bool differ_only_in_form(std::string_view one, std::string_view other) {
  return !(is_ascii(one) && is_ascii(other)) && normalized(one) == normalized(other);
}

}  // namespace

SensorIndex::SensorIndex(const Campus& campus)
    : sensors_(&campus.sensors), slots_(std::bit_ceil(campus.sensors.stored().size() * 2 + 1), empty_slot) {
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (sensor.retired()) return;
    const auto [slot, match] = search(sensor.name);
    if (slots_[slot] == empty_slot) slots_[slot] = id | mark_of(hash_of(sensor.name));
    if (match && !first_duplicate_) first_duplicate_ = id;
  });
}

// A stored campus may have one name in two forms, so the very same bytes win.
SensorIndex::Found SensorIndex::search(std::string_view name) const {
  std::optional<SensorId> in_other_form;
  const std::size_t hash = hash_of(name);
  for (std::size_t probe = hash;; ++probe) {
    const std::size_t slot = probe & (slots_.size() - 1);
    if (slots_[slot] == empty_slot) return {slot, in_other_form};
    if ((slots_[slot] & ~id_mask) != mark_of(hash)) continue;
    const SensorId id = slots_[slot] & id_mask;
    if ((*sensors_)[id].name == name) return {slot, id};
    if (!in_other_form && differ_only_in_form((*sensors_)[id].name, name)) in_other_form = id;
  }
}

std::optional<SensorId> SensorIndex::find(std::string_view name) const { return search(name).sensor; }

}  // namespace grove
