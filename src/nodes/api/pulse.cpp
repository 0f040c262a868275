#include "nodes/api/pulse.h"

#include <algorithm>

namespace grove {

void Pulse::add(const Activity::Record& record, Micros hold, Micros patience, bool is_silent) {
  ++sensors_;
  silent_ += is_silent ? 1 : 0;
  if (!record.heard_at) return;
  // A repeat is no sign of life. It shows only that the device reported within its hold.
  const Micros reported_at = *record.heard_at - std::min(hold, *record.heard_at);
  alive_at_ = std::max(alive_at_, reported_at);
  // Patience lasts three readings, so half of it is past the first that was missed, and before the second.
  if (is_silent) note_missed(reported_at + patience / 2);
}

Pulse& Pulse::operator+=(const Pulse& other) {
  sensors_ += other.sensors_;
  silent_ += other.silent_;
  alive_at_ = std::max(alive_at_, other.alive_at_);
  for (const Micros time : other.missed_at_) note_missed(time);
  return *this;
}

void Pulse::note_missed(Micros time) {
  missed_at_[1] = std::max(missed_at_[1], std::min(time, missed_at_[0]));
  missed_at_[0] = std::max(missed_at_[0], time);
}

bool Pulse::has_stopped() const {
  // One silent sensor among several slower ones is more likely broken itself.
  const Micros missed_at = missed_at_[sensors_ > 2 ? 1 : 0];
  return sensors_ != 0 && (silent_ == sensors_ || missed_at > alive_at_);
}

}  // namespace grove
