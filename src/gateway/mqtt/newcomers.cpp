#include "gateway/mqtt/newcomers.h"

namespace grove::gateway {

void Newcomers::restore(Served served, const std::vector<std::string>& names) {
  served_ = std::move(served);
  names_.insert(names.begin(), names.end());
}

void Newcomers::follow(const std::shared_ptr<const SensorTable>& table) {
  if (table_ == table) return;
  table_ = table;
  slots_.clear();
  leased_.clear();
  std::set<Slot> slots;
  for (const std::string& name : names_) {
    if (const SensorTable::Name* const found = table->find_name(name)) slots.insert(found->sensor);
  }
  for (Slot slot = 0; served_ && slot < table->sensors().size(); ++slot) {
    if (table->has_departed(slot) || !table->has_moved_in(slot, *served_)) continue;
    slots.insert(slot);
    names_.insert(table->sensors()[slot].name);
  }
  slots_.assign(slots.begin(), slots.end());
  served_ = table->served();
}

bool Newcomers::find_leased(const Admission& admission) {
  leased_.clear();
  std::ranges::copy_if(slots_, std::back_inserter(leased_),
                       [&](Slot slot) { return admission.seats.has_seat(table_->id_of(slot)); });
  return !leased_.empty();
}

bool Newcomers::pass_mark() {
  if (leased_.empty()) return false;
  const auto is_leased = [&](Slot slot) { return std::ranges::binary_search(leased_, slot); };
  std::erase_if(names_, [&](const std::string& name) {
    const SensorTable::Name* const found = table_->find_name(name);
    return found != nullptr && is_leased(found->sensor);
  });
  std::erase_if(slots_, is_leased);
  leased_.clear();
  return true;
}

}  // namespace grove::gateway
