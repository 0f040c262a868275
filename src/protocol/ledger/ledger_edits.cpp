// When an edit takes effect, and where its new ids start.
#include "protocol/ledger/edit_kinds.h"
#include "protocol/ledger/ledger.h"

namespace grove {
namespace {

// Then its new ids need not wait for the next round. Only a binding lease goes on under an old id until then.
bool changes_no_bound_series(const Campus& present, const PreparedCampus& next, const SensorSet& suspects,
                             const Leases& leases) {
  bool changes = false;
  suspects.for_each([&](SensorId id) {
    const Lease* const last = leases.last_holder_of(id);
    if (present.sensors[id].retired() || last == nullptr || !last->binding) return;
    next.namesakes->for_all(id, [&](SensorId each) {
      const Sensor& sensor = next.campus->sensors[each];
      changes |= !sensor.retired() && sensor.series != present.sensors[id].series;
    });
  });
  return !changes && next.campus->sensors.size() > present.sensors.size();
}

// Whether the new id has the quantity, the unit and the group of the one that it replaces.
bool is_redefined(const Campus& campus, SensorId former, SensorId id) {
  const auto meaning_of = [&](SensorId each) {
    return std::tie(campus.metric_of(each).name, campus.metric_of(each).unit,
                    campus.series[campus.sensors[each].series].group);
  };
  return campus.sensors[former].retired_in == campus.sensors[id].added_in &&
         meaning_of(former) == meaning_of(id);
}

}  // namespace

// Readings may trail the clock by a batch or an outage, so only in a replay do they date an edit.
Ledger::EditRounds Ledger::rounds_of(const SetCampus& edit, Micros unix_time) const {
  if (!campus()) return {};
  const Round earliest = std::max(first_editable_round(), effective_rounds_.back());
  if (edit.lost_round) {
    // Sources may have run on, but no row has become complete while rounds wait for a person.
    Round open_from = std::max(final_below(), effective_rounds_.back());
    for (const Round complete : shown_complete_) open_from = std::max(open_from, complete);
    open_from = seats_.unheard().awaits_person() ? std::min(open_from, earliest) : earliest;
    // Tags alone change no row.
    const Round round =
        std::max(*edit.lost_round, changes_ids(*edit.campus) ? open_from : effective_rounds_.back());
    return {round, round, round};
  }
  // A restore has lost its own time, and senders must be able to send its rounds again.
  const bool is_redone = edit.lost_ids_end == edit.campus->sensors.size();
  if (is_redone || !dates_edits_by_clock(unix_time)) {
    const Round round =
        std::max(earliest, std::min({clock_.round_at(unix_time) + 1, present(), roll_call_.held_present()}));
    return {round, round, round};
  }
  const Round round = clock_.round_at(unix_time - (doubted_leap_ > max_credible_lead ? doubted_leap_ : 0));
  const SensorSet suspects = suspects_of_edit(*campus_.prepared, *edit.prepared);
  // The present round may have readings of a former tenant.
  const bool begins_at_once = changes_no_bound_series(*campus(), *edit.prepared, suspects, leases_) &&
                              !changes_tags(*campus(), *edit.prepared, suspects);
  return {std::max(earliest, begins_at_once ? round : round + 1), std::max(earliest, round), earliest};
}

// Call it once the leases of retired ids have ended, while those are still expected.
void Ledger::start_new_id(SensorId id, EditRounds rounds) {
  // A gateway that may have the sensor takes its earlier rounds itself. After a restore that may be any
  // sensor, but one that a sender had, or that no known gateway can have, is likely to get the sender's rows
  // again.
  bool was_senders = false;
  bool was_bound = false;
  namesakes_->for_each(id, [&](SensorId other) {
    if (const Lease* const last = leases_.last_holder_of(other))
      (last->binding ? was_bound : was_senders) = true;
  });
  const bool is_restoring = roll_call_.holds_rounds() || seats_.awaits_gateways();
  if (seats_.free_from(id, seat_view()) != 0 &&
      !(is_restoring && !was_bound && (was_senders || !seats_.knows_gateway())))
    return;
  const auto has_source = [&](SensorId former) {
    return leases_.was_ever_leased(former) || campus()->sensors[former].added_in > 1 || imports_history();
  };
  // A sender that is between uploads stays awaited, or the first to upload would close all of its rounds.
  namesakes_->for_each(id, [&](SensorId other) {
    const Lease* const last = leases_.last_holder_of(other);
    if (goes_by_clock() && campus()->sensors[other].retired_in == campus()->version && expected(other) &&
        has_source(other) && (last == nullptr || last->state == LeaseState::released))
      frontiers_.set_expected(id, true);
  });
  if (const std::optional<SensorId> former = leases_.predecessor_of(id, *campus(), *namesakes_)) {
    const Round first = std::max(leases_.spoken_end(*former, frontiers_), final_below());
    if (first >= rounds.effective) return;
    frontiers_.bring_back(id, first);
    frontiers_.set_expected(id, expected(*former) && has_source(*former));
    return;
  }
  // A sender turns values into steps of the newest metric. They are true for earlier rounds too, if only its
  // range, resolution or statistics have changed.
  bool means_the_same = false;
  Round spoken_end = 0;
  namesakes_->for_each(id, [&](SensorId other) {
    const Lease* const last = leases_.last_holder_of(other);
    means_the_same |= last != nullptr && !last->binding && is_redefined(*campus(), other, id);
    spoken_end = std::max(spoken_end, leased(other) ? no_round : leases_.spoken_end(other, frontiers_));
  });
  const Round first = std::max(spoken_end, means_the_same ? rounds.editable : rounds.first_open);
  if (first >= rounds.effective) return;
  frontiers_.bring_back(id, first);
  stand_ins_.follow_seat(id, {{first, rounds.effective}}, {rounds.effective, no_round}, final_below(),
                         *namesakes_);
}

void Ledger::await_former_rounds(std::vector<Round>& complete_below) const {
  if (final_below() >= effective_rounds_.back()) return;
  for_each_cohort([&](const Cohort& cohort) {
    const Lease* const last = last_holder_of(cohort);
    if (last != nullptr && last->seating) return;
    const Round closed = closed_below(cohort.sensors.first);
    if (closed >= effective_rounds_.back()) return;
    for (SensorId id = cohort.sensors.first; id < cohort.sensors.end; ++id) {
      Round first = closed;
      for (const FormerSeries& former :
           leases_.former_series_of(id, closed, *campus(), *namesakes_, effective_rounds_))
        complete_below[former.series] =
            std::min(complete_below[former.series], std::exchange(first, former.end));
    }
  });
}

}  // namespace grove
