#include "protocol/collector/credit_floor.h"

namespace grove {

void CreditFloor::set(Round floor, Round front, Micros now) {
  if (now - sampled_at_ >= second) {
    const auto gain = static_cast<double>(front - std::min(front, sampled_front_));
    earlier_speed_ = std::exchange(speed_, gain * second / static_cast<double>(now - sampled_at_));
    sampled_front_ = front;
    sampled_at_ = now;
  }
  if (floor != credit_.floor || front != credit_.front())
    credit_ = {credit_.serial + 1, floor, front - floor};
}

void CreditFloor::on_mark(const Mark& mark, const Tempo& tempo, Micros now) {
  if (tempo.is_loaded(mark.backlog.value_or(0))) loaded_until_ = now + tempo.window_time();
}

void CreditFloor::update(const Ledger& ledger, const Tempo& tempo, Micros now) {
  next_change_ = never;
  const Round window = tempo.window_rounds;
  const Round slowest = ledger.spoken_below();
  const std::vector<Leases::Mover>& leases = ledger.leases().movers();
  // Then nobody is far enough behind to matter, and the sources need not be looked at one by one.
  if (leases.empty() || ledger.frontiers().foremost() <= slowest + window / 32)
    return set(slowest, slowest, now);

  const Micros window_time = tempo.window_time();
  motions_.resize(ledger.campus()->sensors.size());
  for (const Leases::Mover& lease : leases) {
    Motion& motion = motions_[lease.first_starter];
    const Round position = ledger.frontiers().rounds_of(lease.first_starter).end();
    if (std::exchange(motion.position, position) != position) motion.moved_at = now;
    const Micros span = now - motion.sampled_at;
    if (span < window_time / 4) continue;
    const auto rounds = static_cast<double>(position - std::min(position, motion.sampled_position));
    motion.is_fast = 2 * rounds * static_cast<double>(window_time) >=
                     static_cast<double>(window) * static_cast<double>(span);
    motion.sampled_position = position;
    motion.sampled_at = now;
  }

  // Sources that have been idle while others moved, or while others waited for them, do not count.
  Round foremost = 0;
  for (const Leases::Mover& lease : leases)
    foremost = std::max(foremost, motions_[lease.first_starter].position);
  moving_.clear();
  for (const Leases::Mover& lease : leases) {
    const Motion& motion = motions_[lease.first_starter];
    const Micros idle_at = motion.moved_at + window_time;
    if (motion.position < foremost && now >= idle_at) continue;
    moving_.push_back({motion.position, lease.sensor_count});
    if (motion.position < foremost)
      next_change_ = std::min(next_change_, std::min(idle_at, now + window_time / 4));
  }
  const Round front = weighted_median(moving_);
  // Under load the others can only gain by waiting for one that has nearly caught up.
  const Round least =
      std::max(front - std::min(front, window), is_loaded(now) ? 0 : std::min(credit_.floor, front));
  Round floor = front;
  for (const Leases::Mover& lease : leases) {
    const Motion& motion = motions_[lease.first_starter];
    if (motion.position < least || now >= motion.moved_at + window_time) continue;
    floor = std::min(floor, motion.is_fast ? motion.position
                                           : std::max(motion.position, front - std::min(front, window / 2)));
  }
  set(floor, front, now);
}

}  // namespace grove
