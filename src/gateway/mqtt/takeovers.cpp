#include "gateway/mqtt/takeovers.h"

namespace grove::gateway {

bool Takeovers::find_leased(const Admission& admission) {
  if (std::vector<Bytes> notes = admission.spool.notes(takeovers_key(session_)); notes != notes_) {
    notes_ = std::move(notes);
    names_.clear();
    for (const SensorNumber sensor : read_takeovers(notes_)) {
      if (sensor < admission.campus().sensors.size())
        names_[sensor] = admission.campus().sensors[sensor].name;
    }
    list_slots();
  }
  leased_.clear();
  for (const auto& [sensor, name] : names_) {
    if (admission.seats.has_open_seat(sensor)) leased_.insert(leased_.end(), sensor);
  }
  return !leased_.empty();
}

bool Takeovers::pass_mark() {
  if (leased_.empty()) return false;
  for (const SensorNumber sensor : leased_) names_.erase(sensor);
  ended_.merge(std::exchange(leased_, {}));
  list_slots();
  return true;
}

void Takeovers::follow(const std::shared_ptr<const SensorTable>& table) {
  if (std::exchange(table_, table) != table) list_slots();
}

void Takeovers::list_slots() {
  slots_.clear();
  if (!table_) return;
  for (const auto& [sensor, name] : names_) {
    if (const SensorTable::Name* const found = table_->find_name(name)) slots_.push_back(found->sensor);
  }
  std::ranges::sort(slots_);
}

}  // namespace grove::gateway
