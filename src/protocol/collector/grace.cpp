#include "protocol/collector/grace.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

// A source that has heard of its lease's end says no goodbye, so its silence shows no outage.
bool is_awaited_under_lease(const Ledger& ledger, SensorId sensor) {
  const Lease* const lease = ledger.leases().last_holder_of(sensor);
  return ledger.expected(sensor) && lease != nullptr && !lease->is_end_known;
}

// The leased, and those that left after going further than the rest.
bool has_been_reporting(const Ledger& ledger, SensorId sensor) {
  const bool is_retired = ledger.campus()->sensors[sensor].retired();
  return is_awaited_under_lease(ledger, sensor) || (ledger.frontier(sensor) > ledger.final_below() &&
                                                    !is_retired && ledger.leases().was_ever_leased(sensor));
}

// Whether most of those are awaited, apart from the number `attended` in each segment.
bool most_are_awaited(std::vector<std::size_t> attended, const Ledger& ledger) {
  std::size_t reporting = 0;
  std::size_t awaited = 0;
  ledger.for_each_cohort([&](SensorRange cohort) {
    if (!has_been_reporting(ledger, cohort.first)) return;
    const std::size_t count = cohort.end - cohort.first;
    reporting += count;
    if (!is_awaited_under_lease(ledger, cohort.first)) return;
    std::size_t& left = attended[ledger.campus()->sensors[cohort.first].segment];
    awaited += count - std::min(count, left);
    left -= std::min(count, left);
  });
  return 2 * awaited > reporting;
}

}  // namespace

// A lease that resumes where it stood earns a new grace, or it would lapse again at once.
Grace::Motion& Grace::observe(const Ledger& ledger, const Lease& lease, Micros now) {
  motions_.resize(ledger.campus()->sensors.size());
  Motion& motion = motions_[lease.first_starter];
  const Round rounds = ledger.frontiers().rounds_of(lease.first_starter).size();
  if (motion.rounds != rounds || motion.incarnation != lease.incarnation)
    motion = {lease.incarnation, rounds, now};
  return motion;
}

void Grace::on_attach(const Ledger& ledger, const Attach& attach, Micros now) {
  const auto lease = ledger.leases().active().find(attach.token);
  if (lease == ledger.leases().active().end()) return;
  Motion& motion = observe(ledger, lease->second, now);
  if (attach.offered.end > ledger.frontier(lease->second.first_starter)) motion.moved_at = now;
}

void Grace::restart(Micros now) {
  started_ = now;
  milestones_.clear();
}

Round Grace::reached_by_most(const Ledger& ledger) {
  std::vector<WeightedRound> frontiers;
  ledger.for_each_cohort([&](SensorRange cohort) {
    if (!has_been_reporting(ledger, cohort.first)) return;
    const Round frontier = ledger.frontier(cohort.first);
    if (frontiers.empty() || frontiers.back().round != frontier) frontiers.push_back({frontier});
    frontiers.back().sensors += cohort.end - cohort.first;
  });
  return weighted_median(frontiers);
}

// What most sensors had reached this long ago.
Round Grace::due_after(Micros wait, Micros now) const {
  const auto later = std::ranges::upper_bound(milestones_, now - wait, {}, &Milestone::time);
  return later == milestones_.begin() || now - started_ < wait ? 0 : std::prev(later)->reached;
}

SensorSet Grace::overdue(const Ledger& ledger, const Tempo& tempo, const RoundSet& reached,
                         const SegmentBoard& board, Micros now) {
  const Campus& campus = *ledger.campus();
  // One source may send a round as it begins and another as it ends, and either may take a window to arrive.
  const Micros grace = campus.grace + campus.round_period + tempo.window_time();
  const Micros outage = std::max(campus.outage, grace);
  cut_off_at_.resize(campus.segments.size(), started_);
  std::vector<std::size_t> attended(campus.segments.size());
  for (SegmentId segment = 0; segment < campus.segments.size(); ++segment) {
    attended[segment] = board.most_attended(segment, campus, reached);
    const auto is_reached = [&](NodeId relay) { return reached.contains(relay); };
    if (std::ranges::none_of(campus.segments[segment].relays, is_reached)) cut_off_at_[segment] = now;
  }

  const Round slowest = ledger.spoken_below();
  const bool waits_for_nobody = std::exchange(spoken_below_seen_, slowest) < slowest &&
                                ledger.frontiers().foremost() <= slowest + tempo.window_rounds / 32;
  // Nobody is overdue for the rounds that a wrong clock has leapt over.
  const Round credible =
      ledger.goes_by_clock() || !ledger.strays().doubted_leaps().empty() ? ledger.present() : no_round;
  const Round most = std::min(waits_for_nobody ? slowest : reached_by_most(ledger), credible);
  if (milestones_.empty() || milestones_.back().reached != most) milestones_.push_back({now, most});
  while (milestones_.size() > 1 && now - milestones_[1].time >= outage) milestones_.pop_front();
  // Whoever was a round behind when it began would lose its whole backlog to those that return first.
  is_paused_ = !waits_for_nobody && most_are_awaited(std::move(attended), ledger);
  if (is_paused_) started_ = now;
  if (waits_for_nobody || is_paused_) return {};
  // A short grace must not end before word of such a cut could have come.
  const Micros standstill = now - milestones_.back().time;
  if (standstill >= grace / 2 && standstill < cut_notice_time &&
      most_are_awaited(std::vector<std::size_t>(campus.segments.size()), ledger))
    return {};

  // A source that is still filling in its rounds keeps its grace, however far behind it is.
  std::vector<std::uint64_t> idle;  // Tokens, in order.
  for (const auto& [token, lease] : ledger.leases().active()) {
    if (!lease.binding && now - observe(ledger, lease, now).moved_at >= grace) idle.push_back(token);
  }
  const Round due_with_path = due_after(grace, now);
  const Round due_without = due_after(outage, now);
  SensorSet sensors;
  ledger.for_each_cohort([&](SensorRange cohort) {
    const SensorId first = cohort.first;
    const Round due = now - cut_off_at_[campus.sensors[first].segment] >= grace ? due_with_path : due_without;
    if (!ledger.expected(first) || ledger.frontier(first) >= due) return;
    const Lease* const lease = ledger.leases().active_holder_of(first);
    if (lease == nullptr || std::ranges::binary_search(idle, lease->token)) sensors.append(cohort);
  });
  return sensors;
}

}  // namespace grove
