#include "protocol/collector/grace.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

// Its source has said goodbye, and no other has come since.
bool has_left(const Lease* last_holder) {
  return last_holder != nullptr && last_holder->state == LeaseState::released;
}

// The silence of a source that has left, or has heard of its lease's end, shows no outage.
bool is_awaited_under_lease(const Ledger& ledger, const Cohort& cohort) {
  // An active lease has not ended, so it need not be looked at.
  if (cohort.place.is_leased()) return true;
  const Lease* const lease = ledger.last_holder_of(cohort);
  return cohort.place.expected && lease != nullptr && !lease->is_end_known && !has_left(lease);
}

// The leased, and those that left after going further than the rest.
bool has_been_reporting(const Ledger& ledger, const Cohort& cohort) {
  return is_awaited_under_lease(ledger, cohort) ||
         (ledger.frontier(cohort) > ledger.final_below() && !cohort.is_retired && cohort.was_ever_leased());
}

// Whether most of those are awaited, apart from the number `attended` in each segment.
bool most_are_awaited(std::vector<std::size_t> attended, const Ledger& ledger) {
  std::size_t reporting = 0;
  std::size_t awaited = 0;
  ledger.for_each_cohort([&](const Cohort& cohort) {
    if (!has_been_reporting(ledger, cohort)) return;
    const std::size_t count = cohort.size();
    reporting += count;
    if (!is_awaited_under_lease(ledger, cohort)) return;
    std::size_t& left = attended[cohort.segment];
    awaited += count - std::min(count, left);
    left -= std::min(count, left);
  });
  return 2 * awaited > reporting;
}

// The time of the last goodbye.
Micros end_of_uploads(const Ledger& ledger) {
  Micros end = 0;
  ledger.for_each_cohort([&](const Cohort& cohort) {
    const Lease* const last = ledger.last_holder_of(cohort);
    if (has_left(last)) end = std::max(end, last->changed_unix);
  });
  return end;
}

// Nobody is overdue for the rounds that a wrong clock or a mistyped number has leapt over.
Round credible_end(const Ledger& ledger, Micros unix_time) {
  Round end =
      ledger.goes_by_clock() || !ledger.strays().doubted_leaps().empty() ? ledger.present() : no_round;
  if (!ledger.goes_by_clock())
    end = std::min(end, ledger.last_readings().undoubted_end(ledger.timely_below(unix_time)));
  return std::max(end, ledger.replays().end());
}

}  // namespace

void Grace::Milestones::note(Round reached, Micros memory, Micros now) {
  if (all_.empty() || all_.back().reached != reached) all_.push_back({now, reached});
  while (all_.size() > 1 && now - all_[1].time >= memory) all_.pop_front();
}

Round Grace::Milestones::reached_at(Micros time) const {
  const auto later = std::ranges::upper_bound(all_, time, {}, &Milestone::time);
  return later == all_.begin() ? 0 : std::prev(later)->reached;
}

// A lease that resumes where it stood earns a new grace, or it would lapse again at once.
Grace::Motion& Grace::observe(const Ledger& ledger, const Lease& lease, Micros now) {
  Motion& motion = motions_[lease.first_starter];
  const Round rounds = ledger.frontiers().rounds_of(lease.first_starter).size();
  if (motion.rounds != rounds || motion.incarnation != lease.incarnation)
    motion = {lease.incarnation, rounds, now};
  return motion;
}

void Grace::on_attach(const Ledger& ledger, const Attach& attach, Micros now) {
  const Lease* const lease = ledger.leases().find(attach.token);
  if (lease == nullptr || !lease->has_track()) return;
  Motion& motion = observe(ledger, *lease, now);
  if (attach.offered.end > ledger.frontier(lease->first_starter)) motion.moved_at = now;
}

void Grace::restart(Micros now) {
  started_ = now;
  of_most_.clear();
  of_present_.clear();
}

Round Grace::reached_by_most(const Ledger& ledger) {
  std::vector<WeightedRound> frontiers;
  ledger.for_each_cohort([&](const Cohort& cohort) {
    if (!has_been_reporting(ledger, cohort)) return;
    const Round frontier = ledger.frontier(cohort);
    if (frontiers.empty() || frontiers.back().round != frontier) frontiers.push_back({frontier});
    frontiers.back().sensors += cohort.size();
  });
  return weighted_median(frontiers);
}

Round Grace::due_after(const Milestones& milestones, Micros wait, Micros now) const {
  return now - started_ < wait ? 0 : milestones.reached_at(now - wait);
}

Grace::Overdue Grace::overdue(const Ledger& ledger, const Tempo& tempo, const RoundSet& reached,
                              const SegmentBoard& board, Micros now, Micros unix_time) {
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
  const Round credible = credible_end(ledger, unix_time);
  const Round most = std::min(waits_for_nobody ? slowest : reached_by_most(ledger), credible);
  // History has no deadline: its files may be sent one by one, until a source gets to the live rounds.
  if (ledger.imports_history() && most <= ledger.history_end()) restart(now);
  of_most_.note(most, outage, now);
  of_present_.note(std::min(ledger.present(), credible), outage, now);
  // Whoever was a round behind when it began would lose its whole backlog to those that return first.
  is_paused_ = !waits_for_nobody && most_are_awaited(std::move(attended), ledger);
  if (is_paused_) started_ = now;
  if (waits_for_nobody || is_paused_) return {};
  // A short grace must not end before word of such a cut could have come.
  const Micros standstill = now - of_most_.last_change();
  if (standstill >= grace / 2 && standstill < cut_notice_time &&
      most_are_awaited(std::vector<std::size_t>(campus.segments.size()), ledger))
    return {};

  // A source that is still filling in its rounds keeps its grace, however far behind it is.
  std::vector<std::uint64_t> idle;  // Tokens, in order.
  ledger.leases().table().for_each_active([&](const Lease& lease, LeaseTable::Slot) {
    if (!lease.binding && now - observe(ledger, lease, now).moved_at >= grace) idle.push_back(lease.token);
  });
  std::ranges::sort(idle);
  const auto dues_by = [&](const Milestones& milestones) {
    return std::pair(due_after(milestones, grace, now), due_after(milestones, outage, now));
  };
  const std::pair dues = dues_by(of_most_);
  const std::pair dues_after_goodbye = dues_by(of_present_);
  // A replay that is ahead of the clock has given up the live rounds, so it waits for no further upload.
  const Round replayed = ledger.replays().end() > ledger.timely_below(unix_time) ? ledger.replays().end() : 0;
  // A restart or an outage may put the decision off, and must not change who took part in the last uploads.
  const Micros took_part_since = ledger.leases().active().empty()
                                     ? std::min(unix_time, end_of_uploads(ledger) + grace) - 2 * grace
                                     : never;
  Overdue overdue{.excused = {.below = dues_after_goodbye.first}};
  ledger.for_each_cohort([&](const Cohort& cohort) {
    if (!cohort.place.expected) return;
    const Round frontier = ledger.frontier(cohort);
    const bool has_path = now - cut_off_at_[cohort.segment] >= grace;
    const Lease* const last = ledger.last_holder_of(cohort);
    const bool is_gone = !cohort.place.is_leased() && has_left(last);
    const auto [due_with_path, due_without] = is_gone ? dues_after_goodbye : dues;
    if (is_gone && frontier < replayed) return overdue.expired.append(cohort.sensors);
    if (frontier >= (has_path ? due_with_path : due_without)) return;
    // If it were no longer awaited, whoever uploads first next time would close all of its rounds.
    if (is_gone && last->changed_unix >= took_part_since)
      return overdue.excused.sensors.append(cohort.sensors);
    if (!cohort.place.is_leased() || std::ranges::binary_search(idle, last->token))
      overdue.expired.append(cohort.sensors);
  });
  return overdue;
}

}  // namespace grove
