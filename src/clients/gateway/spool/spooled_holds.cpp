#include "clients/gateway/spool/spooled_holds.h"

namespace grove::gateway {

HeldValue::Outcome SpooledHolds::add_report(SensorId sensor, const HeldValue::Report& report) {
  const HeldValue::Outcome outcome = holds_.values_[sensor].add(report);
  if (outcome > HeldValue::Outcome::replaces) return outcome;
  if (outcome == HeldValue::Outcome::held) {
    ++holds_.waiting_reports_;
    ++spool_.reading_count_;
  }
  log_change(spool_.changes_, Change::report, lease_.terms().segment, sensor, report);
  spool_.note_changed(lease_);
  return outcome;
}

void SpooledHolds::end(SensorId sensor, HeldValue::Moment at) {
  holds_.values_[sensor].end(at);
  log_change(spool_.changes_, Change::end_hold, lease_.terms().segment, sensor, at);
  spool_.note_changed(lease_);
}

void SpooledHolds::inherit(const HoldBequest& bequest) {
  for (const auto& [sensor, value] : bequest.holds) {
    if (std::ranges::binary_search(lease_.terms().sensors, sensor)) set(sensor, value);
  }
}

void SpooledHolds::set(SensorId sensor, const HeldValue& hold) {
  const bool is_new = holds_.values_.emplace(sensor, hold).second;
  require_format(is_new, "a sensor has two held values");
  holds_.waiting_reports_ += hold.waiting_reports();
  spool_.reading_count_ += hold.waiting_reports();
  log_change(spool_.changes_, Change::hold, lease_.terms().segment, sensor, hold);
  spool_.note_changed(lease_);
}

// A replay moves the holds on without filling, since the readings are in the log too.
void SpooledHolds::take(Round end, bool fills, const OnLost& lost) {
  spool_.reading_count_ -= std::exchange(holds_.waiting_reports_, 0);
  for (auto& entry : holds_.values_) {
    const std::uint32_t position = lease_.terms().position_of(entry.first);
    entry.second.take(
        {std::max(lease_.terms().starts[position], lease_.progress().sealed_below), end},
        [&](Round round, std::uint64_t steps, bool is_repeat) {
          return !fills || spool_.add(lease_, {round, position, steps, is_repeat});
        },
        [&](const HeldValue::Report& report) { lost(entry.first, report); });
    holds_.waiting_reports_ += entry.second.waiting_reports();
  }
  spool_.reading_count_ += holds_.waiting_reports_;
  log_change(spool_.changes_, Change::holds_taken, lease_.terms().segment, end);
}

void SpooledHolds::replay(Change kind, ByteReader& in) {
  if (kind == Change::holds_taken) {
    require_format(lease_.terms().binds(), "the spool has held values without a lease");
    return take(decoded<Round>(in), false, [](SensorId, const HeldValue::Report&) {});
  }
  const auto sensor = decoded<SensorId>(in);
  require_format(std::ranges::binary_search(lease_.terms().sensors, sensor),
                 "a held value in the spool has no sensor");
  if (kind == Change::hold) return set(sensor, decoded<HeldValue>(in));
  if (kind == Change::end_hold) return end(sensor, decoded<HeldValue::Moment>(in));
  add_report(sensor, decoded<HeldValue::Report>(in));
}

void SpooledHolds::add_to_snapshot(Bytes& log) const {
  for (const auto& [sensor, hold] : holds_.values_)
    log_change(log, Change::hold, lease_.terms().segment, sensor, hold);
}

}  // namespace grove::gateway
