#include "protocol/collector/credit_floor.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

double pace_of(Round rounds, Micros time, const Tempo& tempo) {
  return static_cast<double>(rounds) / static_cast<double>(time) * static_cast<double>(tempo.window_time()) /
         tempo.window_rounds;
}

}  // namespace

// In overload the front is not told, so that relays take nobody above the floor for a straggler.
void CreditFloor::set(Round floor, Round front, const Tempo& tempo, Micros now) {
  // On long paths rounds come in lumps, and one lump must not pass for overload.
  if (now - sampled_at_ >= std::max(second, tempo.window_time() / 4)) {
    const Round gain = front - std::min(front, sampled_front_);
    earlier_speed_ =
        std::exchange(speed_, static_cast<double>(gain) * second / static_cast<double>(now - sampled_at_));
    if (pace_of(gain, now - sampled_at_, tempo) > overload_pace)
      loaded_until_ = now + second + 2 * tempo.window_time();
    sampled_front_ = front;
    sampled_at_ = now;
  }
  front_ = front;
  const Round lead = is_loaded(now) ? 0 : front - floor;
  if (floor != credit_.floor || lead != credit_.lead) credit_ = {credit_.serial + 1, floor, lead};
}

void CreditFloor::on_mark(const Mark& mark, const Tempo& tempo, Micros now) {
  const Round backlog = mark.backlog.value_or(0);
  const Round untold_lead = front_ - credit_.front();
  if (tempo.is_loaded(backlog - std::min(backlog, untold_lead)))
    loaded_until_ = std::max(loaded_until_, now + tempo.window_time());
}

void CreditFloor::observe(const Ledger& ledger, const Tempo& tempo, Micros now) {
  motions_.resize(ledger.campus()->sensors.size());
  for (const Leases::Mover& lease : ledger.leases().movers()) {
    Motion& motion = motions_[lease.first_starter];
    const Round position = ledger.frontiers().rounds_of(lease.first_starter).end();
    if (std::exchange(motion.position, position) != position) motion.moved_at = now;
    const Micros span = now - motion.sampled_at;
    if (span <= tempo.window_time() / 4) continue;
    motion.pace = pace_of(position - std::min(position, motion.sampled_position), span, tempo);
    motion.usual_pace += (std::min(motion.pace, 2.0) - motion.usual_pace) / 8;
    motion.sampled_position = position;
    motion.sampled_at = now;
  }
}

// Sources that have been idle while others moved do not count.
Round CreditFloor::find_front(const Ledger& ledger, const Tempo& tempo, Micros now) {
  const std::vector<Leases::Mover>& leases = ledger.leases().movers();
  Round foremost = 0;
  for (const Leases::Mover& lease : leases)
    foremost = std::max(foremost, motions_[lease.first_starter].position);
  moving_.clear();
  for (const Leases::Mover& lease : leases) {
    const Motion& motion = motions_[lease.first_starter];
    const Micros idle_at = motion.moved_at + tempo.window_time();
    if (motion.position < foremost && now >= idle_at) continue;
    moving_.push_back({motion.position, lease.sensor_count});
    if (motion.position < foremost)
      next_change_ = std::min({next_change_, idle_at, now + tempo.window_time() / 4 + 1});
  }
  return weighted_median(moving_);
}

void CreditFloor::update(const Ledger& ledger, const Tempo& tempo, Micros now) {
  next_change_ = never;
  const Round window = tempo.window_rounds;
  const Round slowest = ledger.spoken_below();
  // Then nobody is far enough behind to matter, and the sources need not be looked at one by one.
  if (ledger.leases().movers().empty() || ledger.frontiers().foremost() <= slowest + window / 32)
    return set(slowest, slowest, tempo, now);

  observe(ledger, tempo, now);
  const Round front = find_front(ledger, tempo, now);
  const auto behind_front = [&](Round rounds) { return front - std::min(front, rounds); };
  const Round least = std::max(behind_front(window), std::min(credit_.floor, front));
  Round floor = front;
  for (const Leases::Mover& lease : ledger.leases().movers()) {
    const Motion& motion = motions_[lease.first_starter];
    if (now >= motion.moved_at + tempo.window_time()) continue;
    if (is_loaded(now) && motion.usual_pace >= healthy_pace &&
        motion.position >= behind_front(windows_to_wait_for * window)) {
      floor = std::min(floor, motion.position);
    } else if (motion.position >= least) {
      floor = std::min(floor, motion.pace >= 2 * healthy_pace
                                  ? motion.position
                                  : std::max(motion.position, behind_front(window / 2)));
    }
  }
  set(floor, front, tempo, now);
}

}  // namespace grove
