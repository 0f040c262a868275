#include "upgrade/old_spool/settle.h"

#include "upgrade/old_spool/hold_changes.h"

namespace grove::old {
namespace {

class SensorCells final : public HoldTimeline::Cells {
 public:
  SensorCells(SpooledLease& lease, SensorId sensor)
      : lease_(lease), sensor_(sensor), position_(lease.terms.position_of(sensor)) {}

  bool add(Round round, std::uint64_t steps, bool is_repeat) override {
    if (round < first_open_round(lease_, sensor_) || lease_.terms.taken_rounds(sensor_).contains(round) ||
        !lease_.filled.fill(round, sensor_))
      return false;
    const Reading reading{round, position_, steps, is_repeat};
    round < lease_.progress.passed_below ? lease_.supplements.push_back(reading)
                                         : lease_.rows.add_to_own_row(reading);
    return true;
  }
  bool can_amend(Round /*round*/) override { return true; }
  void amend(Round round, std::uint64_t former, std::uint64_t steps, bool is_repeat) override {
    if (former != no_reading)
      lease_.supplements.push_back({round, position_, former, true, Amendment::withdrawal});
    if (steps != no_reading)
      lease_.supplements.push_back({round, position_, steps, is_repeat, Amendment::replacement});
  }
  void lose(Round /*round*/) override {}

 private:
  SpooledLease& lease_;
  SensorId sensor_;
  std::uint32_t position_;
};

void hold(const Deferred& item, Micros duration, RoundClock clock, HoldTimeline& timeline) {
  const HoldTimeline::Moment at{clock.round_at(item.unix_time),
                                std::max<Micros>(item.unix_time - clock.origin_unix, 0) % clock.period};
  if (item.ends_hold)
    return timeline.end({static_cast<HoldTimeline::End::Kind>(item.steps), at, clock.round_at(item.arrival)});
  timeline.add({at, item.steps, at.round + (at.offset + duration + clock.period - 1) / clock.period});
}

// The lost lease had it as a supplement, unless it is a copy of a report that a timeline has yet to count.
void take_back(const Deferred& item, SpooledLease& lease) {
  const auto held = lease.holds.find(item.sensor);
  const bool is_held = held != lease.holds.end();
  if (is_held && held->second.owes(item.round, item.steps)) return;
  lease.supplements.push_back({item.round, lease.terms.position_of(item.sensor), item.steps, false,
                               is_held ? Amendment::replacement : Amendment::none});
}

}  // namespace

void assume_grant(SpooledLease& lease) {
  LeaseTerms& terms = lease.terms;
  if (terms.binds()) return;
  lease.progress = lease.lost_progress.value_or(lease.progress);
  Round first = terms.token_was_granted ? lease.progress.answered_below : no_round;
  for (const Rows* const rows : {&lease.rows, &lease.lost_rows}) {
    rows->for_each([&](Round, const Reading& reading) {
      first = std::min(first, reading.round);
      lease.filled.fill(reading.round, terms.sensors[reading.position]);
    });
  }
  for (const Deferred& item : lease.deferred) {
    if (!item.ends_hold) first = std::min(first, item.round);
  }
  terms.starts = terms.lineage.open_from;
  if (!terms.binds() && first != no_round) terms.starts.assign(terms.sensors.size(), first);
}

bool take_in(const Deferred& item, SensorId sensor, SpooledLease& lease, const Campus& campus) {
  if (item.was_stored && lease.lost_progress) {
    take_back(item, lease);
    return true;
  }
  if (const Micros duration = campus.sensors[sensor].hold; duration > 0 && !item.was_stored) {
    hold(item, duration, lease.terms.clock, lease.holds[sensor]);
    return true;
  }
  return item.ends_hold || SensorCells(lease, sensor).add(item.round, item.steps, false);
}

std::vector<HeldRun> catch_up_holds(SpooledLease& lease) {
  std::vector<HeldRun> runs;
  if (lease.holds.empty()) return runs;
  std::map<SensorId, RoundSet> filled = lease.filled.from(lease.progress.sealed_below);
  for (auto& [sensor, timeline] : lease.holds) {
    SensorCells cells(lease, sensor);
    const Round end = std::max(filled[sensor].end(), timeline.repeats().end());
    timeline.close_before(first_open_round(lease, sensor));
    timeline.repeat(timeline.count_reports(end, cells), cells);
    const std::uint32_t position = lease.terms.position_of(sensor);
    timeline.for_each_written(
        [&](RoundRange rounds, std::uint64_t steps) { runs.push_back({position, rounds, steps}); });
  }
  return runs;
}

}  // namespace grove::old
