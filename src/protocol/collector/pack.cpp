#include "protocol/collector/pack.h"

#include <algorithm>
#include <utility>

namespace grove {
namespace {

constexpr Micros min_stall_time = 300 * millisecond;

// Then nobody is far enough behind to matter, and the sources need not be looked at one by one.
bool all_in_step(const Ledger& ledger, const Tempo& tempo) {
  return ledger.lead() <= tempo.window_rounds / 32;
}

}  // namespace

Pack::Motion& Pack::observe(const Ledger& ledger, SensorId sensor, Micros now) {
  motions_.resize(ledger.campus()->sensors.size());
  Motion& motion = motions_[sensor];
  if (motion.frontier != ledger.frontier(sensor)) motion = {ledger.frontier(sensor), now};
  return motion;
}

Round Pack::reached_by_most(std::vector<Weighted>& frontiers) {
  std::ranges::sort(frontiers, {}, &Weighted::frontier);
  std::uint64_t total = 0;
  for (const Weighted& each : frontiers) total += each.sensors;
  std::uint64_t so_far = 0;
  for (const Weighted& each : frontiers) {
    so_far += each.sensors;
    if (2 * so_far >= total) return each.frontier;
  }
  return 0;
}

Round Pack::floor(const Ledger& ledger, const Tempo& tempo, Micros now) {
  next_stall_ = never;
  if (all_in_step(ledger, tempo)) return ledger.spoken_below();

  Round front = 0;
  for (const Leases::Mover& lease : ledger.leases().movers()) {
    front = std::max(front, ledger.frontier(lease.first_starter));
  }

  const Micros stall_time = min_stall_time + tempo.window_ms * millisecond;
  frontiers_.clear();
  Round lowest = no_round;
  for (const Leases::Mover& lease : ledger.leases().movers()) {
    Motion& motion = observe(ledger, lease.first_starter, now);
    motion.behind_since = motion.frontier < front ? std::min(motion.behind_since, now) : never;
    if (motion.behind_since != never) {
      if (now >= motion.behind_since + stall_time) continue;
      next_stall_ = std::min(next_stall_, motion.behind_since + stall_time);
    }
    frontiers_.push_back({motion.frontier, lease.sensor_count});
    lowest = std::min(lowest, motion.frontier);
  }
  if (frontiers_.empty()) return ledger.spoken_below();
  if (front - lowest <= tempo.window_rounds) return lowest;

  const Round most = reached_by_most(frontiers_);
  const auto keeps_up = [&](const Weighted& each) { return each.frontier + tempo.window_rounds >= most; };
  return std::ranges::find_if(frontiers_, keeps_up)->frontier;
}

void Pack::forgive(Micros now) {
  for (Motion& motion : motions_) {
    if (motion.behind_since != never && now - motion.behind_since < min_stall_time) motion.behind_since = now;
  }
}

void Pack::on_attach(const Ledger& ledger, const Attach& attach, Micros now) {
  const auto lease = ledger.leases().active().find(attach.token);
  if (lease == ledger.leases().active().end()) return;
  Motion& motion = observe(ledger, lease->second.first_starter, now);
  if (attach.offered.end > motion.frontier) motion.moved_at = now;
}

void Pack::restart_grace(Micros now) {
  started_ = now;
  milestones_.clear();
}

// Of those that have been reporting: the leased, and those that left after going further than the rest.
Round Pack::reached_by_most_sensors(const Ledger& ledger) {
  frontiers_.clear();
  for (SensorId sensor = 0; sensor < ledger.campus()->sensors.size(); ++sensor) {
    const Round frontier = ledger.frontier(sensor);
    const bool reports = ledger.expected(sensor) || frontier > ledger.final_below();
    if (!reports || !ledger.leases().was_ever_leased(sensor)) continue;
    if (frontiers_.empty() || frontiers_.back().frontier != frontier) frontiers_.push_back({frontier});
    ++frontiers_.back().sensors;
  }
  return reached_by_most(frontiers_);
}

// What most sensors had reached this long ago.
Round Pack::due_after(Micros wait, Micros now) const {
  const auto later = std::ranges::upper_bound(milestones_, now - wait, {}, &Milestone::time);
  return later == milestones_.begin() || now - started_ < wait ? 0 : std::prev(later)->reached;
}

SensorSet Pack::overdue(const Ledger& ledger, const Tempo& tempo, const std::vector<bool>& reached,
                        Micros now) {
  const Campus& campus = *ledger.campus();
  // One source may send a round as it begins and another as it ends, and either may take a window to arrive.
  const Micros grace = campus.grace + campus.round_period + tempo.window_ms * millisecond;
  const Micros outage = std::max(campus.outage, grace);
  cut_off_at_.resize(campus.segments.size(), started_);
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    const auto is_reached = [&](NodeId relay) { return relay < reached.size() && reached[relay]; };
    if (std::ranges::none_of(campus.segments[segment].relays, is_reached)) cut_off_at_[segment] = now;
  }

  const bool is_moving = std::exchange(spoken_below_seen_, ledger.spoken_below()) < ledger.spoken_below();
  const bool waits_for_nobody = is_moving && all_in_step(ledger, tempo);
  const Round most = waits_for_nobody ? ledger.spoken_below() : reached_by_most_sensors(ledger);
  if (milestones_.empty() || milestones_.back().reached != most) milestones_.push_back({now, most});
  while (milestones_.size() > 1 && now - milestones_[1].time >= outage) milestones_.pop_front();
  if (waits_for_nobody) return {};
  for (const Leases::Mover& lease : ledger.leases().movers()) observe(ledger, lease.first_starter, now);
  const Round due_with_path = due_after(grace, now);
  const Round due_without = due_after(outage, now);
  if (std::max(due_with_path, due_without) <= ledger.spoken_below()) return {};

  // A source that is still filling in its rounds keeps its grace, however far behind it is.
  std::vector<bool> excused(campus.sensors.size());
  for (const auto& [token, lease] : ledger.leases().active()) {
    if (!lease.binding && now - observe(ledger, lease.first_starter, now).moved_at >= grace) continue;
    lease.sensors.for_each([&](SensorId sensor) { excused[sensor] = true; });
  }
  SensorSet sensors;
  for (SensorId sensor = 0; sensor < campus.sensors.size(); ++sensor) {
    const Round due =
        now - cut_off_at_[campus.sensors[sensor].segment] >= grace ? due_with_path : due_without;
    if (!ledger.expected(sensor) || ledger.frontier(sensor) >= due || excused[sensor]) continue;
    sensors.append(sensor);
    // If its source resumes where it stood, that earns a new grace, or it would lapse again at once.
    if (sensor < motions_.size()) motions_[sensor] = {};
  }
  return sensors;
}

}  // namespace grove
