#include "protocol/collector/credit_floor.h"

namespace grove {
namespace {

// A hole that is over a window old is being filled on the side.
Round position_of(const RoundSet& rounds, Round window) {
  if (rounds.first_missing() + window >= rounds.end()) return rounds.first_missing();
  return std::ranges::find_if(rounds.ranges(),
                              [&](RoundRange run) { return run.end + window >= rounds.end(); })
      ->end;
}

}  // namespace

void CreditFloor::set(Round floor, Round front) {
  if (floor != credit_.floor || front != credit_.front())
    credit_ = {credit_.serial + 1, floor, front - floor};
}

void CreditFloor::update(const Ledger& ledger, const Tempo& tempo, Micros now) {
  next_change_ = never;
  const Round window = tempo.window_rounds;
  const Round slowest = ledger.spoken_below();
  const std::vector<Leases::Mover>& leases = ledger.leases().movers();
  // Then nobody is far enough behind to matter, and the sources need not be looked at one by one.
  if (leases.empty() || ledger.frontiers().foremost() <= slowest + window / 32) return set(slowest, slowest);

  const Micros window_time = tempo.window_ms * millisecond;
  motions_.resize(ledger.campus()->sensors.size());
  for (const Leases::Mover& lease : leases) {
    Motion& motion = motions_[lease.first_starter];
    const Round position = position_of(ledger.frontiers().rounds_of(lease.first_starter), window);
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
  Round floor = front;
  for (const Leases::Mover& lease : leases) {
    const Motion& motion = motions_[lease.first_starter];
    if (motion.position + window < front || now >= motion.moved_at + window_time) continue;
    floor = std::min(floor, motion.is_fast ? motion.position
                                           : std::max(motion.position, front - std::min(front, window / 2)));
  }
  set(floor, front);
}

}  // namespace grove
