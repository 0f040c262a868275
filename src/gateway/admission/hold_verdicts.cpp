// The verdicts of held values that have no cell of their own, and so count only as repeats.
#include "gateway/admission/hold_keeper.h"

namespace grove::gateway {

std::vector<std::pair<Round, Addition>> HoldKeeper::receipts_for(Spool::SeatRef seat, Round below) const {
  const SensorNumber sensor = spool_.number_of(seat.id());
  const HoldTimeline& timeline = *timeline_of(sensor);
  std::vector<std::pair<Round, Addition>> receipts;
  for (const Round own : timeline.unanswered()) {
    if (own >= below) break;
    const RoundRange rounds = timeline.repeats_of(own);
    const std::uint64_t own_steps = steps_in(seat, sensor, timeline.value_of(own));
    Round first = no_round;
    seat.lease->repeats_of(seat.position)
        .for_each({rounds.first, std::min({rounds.end, below, seat.seat().rounds.end})},
                  [&](RoundRange run, std::uint64_t steps) {
                    if (steps == own_steps) first = std::min(first, run.first);
                  });
    if (first != no_round)
      receipts.emplace_back(own,
                            Addition{{first, first + 1}, own_steps, seat.position, Addition::Kind::receipt});
  }
  return receipts;
}

void HoldKeeper::settle(Spool::SeatRef seat, Round below) {
  for (const auto& [own, receipt] : receipts_for(seat, below)) {
    spool_.add(*seat.lease, receipt);
    spool_.hold(spool_.number_of(seat.id()), HeldSensor::Answered{own});
  }
}

void HoldKeeper::settle(SpooledLease& lease, Round below) {
  for (std::uint32_t position = 0; !awaiting_seal_.empty() && position < lease.sensors().size(); ++position) {
    const SensorNumber sensor = spool_.number_of(lease.sensors()[position]);
    const HoldTimeline* const timeline = awaiting_seal_.contains(sensor) ? timeline_of(sensor) : nullptr;
    if (timeline == nullptr) continue;
    settle({&lease, position}, below);
    // A value that no seat could repeat has run out of rounds once the timeline has followed the seal.
    if (!timeline->unanswered().empty() && *timeline->unanswered().begin() < below) prepare(sensor);
    refuse_displaced(sensor);
  }
}

// The log keeps the repeats that it has shown, and nothing says how far that is. So a value whose repeats it
// may have shown must not be listed as undelivered.
void HoldKeeper::give_up(SpooledLease& lease) {
  std::map<std::uint32_t, RoundSet> unsaved;  // By position.
  for (const Addition& each : lease.additions()) {
    if (each.kind == Addition::Kind::repeat) unsaved[each.position].add(each.rounds);
  }
  for (std::uint32_t position = 0; position < lease.sensors().size(); ++position) {
    const SensorId id = lease.sensors()[position];
    if (timeline_of(spool_.number_of(id)) == nullptr) continue;
    for (const auto& [own, receipt] : receipts_for({&lease, position}, no_round)) {
      const Round round = receipt.rounds.first;
      if (round < lease.progress().repeated_below && !unsaved[position].contains(round)) {
        report_.add(round, id, Verdict::expired);
      } else {
        spool_.add(lease, receipt);
      }
      spool_.hold(spool_.number_of(id), HeldSensor::Answered{own});
    }
  }
}

bool HoldKeeper::refuse_if_displaced(SensorNumber sensor, Round report) {
  const HoldTimeline& timeline = *timeline_of(sensor);
  const std::span<const Spool::SeatRef> seats = spool_.seats_of(sensor);
  if (!timeline.unanswered().contains(report) || !(seats.empty() || timeline.repeats_of(report).empty()))
    return false;
  report_replaced(report, seats.empty() ? sensor : seats.back().id());
  spool_.hold(sensor, HeldSensor::Answered{report});
  return true;
}

void HoldKeeper::refuse_displaced(SensorNumber sensor) {
  const HoldTimeline* const timeline = timeline_of(sensor);
  while (timeline != nullptr && !timeline->unanswered().empty()) {
    if (refuse_if_displaced(sensor, *timeline->unanswered().begin())) continue;
    awaiting_seal_.insert(sensor);
    return;
  }
  awaiting_seal_.erase(sensor);
}

void HoldKeeper::report_replaced(Round round, SensorId sensor) {
  report_.add(round, sensor, Verdict::duplicate, "another value of the sensor stands in each of its rounds");
}

}  // namespace grove::gateway
