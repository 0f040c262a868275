#include "gateway/admission/admission.h"

#include "base/assert.h"
#include "gateway/admission/input_notes.h"
#include "gateway/admission/scales.h"

namespace grove::gateway {

Admission::Admission(IntakeSettings given, Spool folded, VerdictReport& verdicts, std::uint64_t own_term,
                     Instant now)
    : settings(std::move(given)),
      term(own_term),
      term_began_at(now.steady),
      spool(std::move(folded)),
      sealer(settings.lateness),
      report(verdicts),
      holds(spool, sealer, report),
      seats(spool, holds, sealer, report) {
  ways_.restore(spool);
  places_.restore(spool);
  recent_.restore(spool.notes(RecentReadings::note_key));
  waiting_.restore(spool.notes(WaitingReadings::note_key));
  unanswered->restore(spool.notes(unanswered_writes_key), now.steady);
  restore_edit_times(now);
  std::optional<Micros> served_at;
  spool.for_each_lease([&](const SpooledLease& lease) {
    if (lease.terms().is_closed) return;
    const LeaseProgress& progress = lease.progress();
    served_at = std::max(served_at.value_or(0),
                         std::min(clock().start_of(std::max(progress.passed_below, progress.repeated_below)),
                                  clock().start_of(progress.sealed_below) + settings.lateness));
  });
  if (!served_at) return;
  sealer.await_senders(now);
  sealer.resume(served_at, now);
}

void Admission::serve(const std::shared_ptr<const Campus>& next, std::span<const SensorId> sensors,
                      Instant now) {
  GROVE_ASSERT(std::ranges::is_sorted(sensors));
  std::exchange(newest_plain_, next->sensors.alike<Micros>()).for_each([&](SensorNumber number, Micros time) {
    if (newest_plain_.stores(number)) newest_plain_[number] = time;
  });
  renumber_waiting(*next, sensors);
  if (next != spool.campus()) {
    const HoldKeeper::PollPeriods former = holds.poll_periods();
    const std::shared_ptr<const Campus> last = spool.campus();
    spool.set_campus(next);
    note_edit(last.get(), now);
    store_edit_times();
    holds.follow_edit(former, sensors);
  }
  report.set_campus(next);
  seats.want(sensors, now);
}

void Admission::await_senders(Instant now) {
  if (spool.collector()) sealer.await_senders(now);
}

// A backlog that is still being read may fill the spool by itself.
std::size_t Admission::usable(std::size_t limit) const {
  return spool.has_unread_backlog() ? limit / 8 + 1 : limit;
}

bool Admission::is_at_limit() const {
  return spool.reading_count() >= usable(settings.max_spooled_readings) ||
         spool.size_bytes() >= usable(settings.max_spooled_bytes);
}

// Each segment is sure of its share, so one that is stalled cannot crowd the others out.
bool Admission::is_full(SegmentId segment) const {
  const auto account = spool.accounts().find(segment);
  if (!is_at_limit() || account == spool.accounts().end()) return false;
  std::size_t readings = 0;
  std::size_t bytes = 0;
  for (const SpooledLease& lease : account->second.leases) {
    readings += lease.reading_count();
    bytes += lease.size_bytes();
  }
  const auto is_over = [&](std::size_t all, std::size_t own, std::size_t limit) {
    return all >= limit && (spool.accounts().size() == 1 || own * spool.accounts().size() >= limit);
  };
  return is_over(spool.reading_count(), readings, usable(settings.max_spooled_readings)) ||
         is_over(spool.size_bytes(), bytes, usable(settings.max_spooled_bytes));
}

std::optional<std::set<SegmentId>> Admission::stalled_segments(Instant now) const {
  std::set<SegmentId> stalled;
  bool one_flows = !is_at_limit();
  if (one_flows) return stalled;
  for (const auto& [segment, heard] : seats.all_heard()) {
    const Micros silence = now.steady - heard.in_touch_at;
    if (!is_full(segment)) {
      one_flows |= silence < stall_time / 2;
    } else if (silence < stall_time) {
      return std::nullopt;
    } else {
      stalled.insert(segment);
    }
  }
  return one_flows && !stalled.empty() ? std::optional(stalled) : std::nullopt;
}

bool Admission::has_room(Instant now, Sender sender) {
  if (overfilled_by_broker_ && !is_full(*overfilled_by_broker_)) overfilled_by_broker_.reset();
  const bool stops_brokers = overfilled_by_broker_ || waiting_.size() >= max_waiting;
  if (stalled_segments(now) && !(sender == Sender::broker && stops_brokers)) return true;
  await_senders(now);
  return false;
}

bool Admission::is_awaited(SensorId sensor, bool is_from_broker, Instant now) const {
  if (campus().sensors[sensor].retired() || seats.has_seat(sensor)) return false;
  const auto found = seats.all_heard().find(campus().sensors[sensor].segment);
  if (found == seats.all_heard().end() || found->second.lacks_seats_since == never) return false;
  // A broker's reading can wait without its batch, which would hold up all others of its session.
  const bool has_former_seat = seats.has_open_seat(spool.number_of(sensor));
  if (is_from_broker && !has_former_seat) return false;
  // Under its former id it counts all the same.
  const Micros patience = has_former_seat ? stall_time / 5 : stall_time;
  return now.steady - found->second.lacks_seats_since < patience && !found->second.held.contains(sensor);
}

bool Admission::can_admit(const Batch& batch, Instant now) {
  const auto waits = [&](const Batch::Offer& offer) {
    return is_awaited(batch.table().id_of(offer.sensor), !batch.session.empty(), now);
  };
  if (!seats.expects_seats() || std::ranges::none_of(batch.offers, waits)) return true;
  await_senders(now);
  return false;
}

bool Admission::awaits_time(const Batch& batch, Instant now) const {
  if (!sealer.lacks_time(now)) return false;
  const Micros horizon = sealer.latest_present(now) + settings.max_ahead;
  return std::ranges::any_of(batch.offers,
                             [&](const Batch::Offer& offer) { return offer.unix_time > horizon; });
}

bool Admission::leaves_with_sender(const Batch& batch) {
  const auto lacks_seat = [&](const Batch::Offer& offer) {
    const SensorId id = batch.table().id_of(offer.sensor);
    const SensorNumber number = spool.number_of(id);
    return seats.is_wanted(number) && spool.seats_of(number).empty() &&
           !seats.heard(campus().sensors[id].segment).held.contains(id);
  };
  return batch.can_be_resent && seats.expects_seats() && !batch.offers.empty() &&
         std::ranges::all_of(batch.offers, lacks_seat);
}

bool Admission::has_late_reading(const Batch& batch) const {
  return std::ranges::any_of(batch.offers, [&](const Batch::Offer& offer) {
    return has_former_seat_for(spool.number_of(batch.table().id_of(offer.sensor)), offer.unix_time);
  });
}

std::optional<Batch::Offer> Admission::present_value(SensorId sensor) const {
  const auto found = spool.holds().find(spool.number_of(sensor));
  if (found == spool.holds().end() || !found->second.timeline.is_live()) return std::nullopt;
  const auto [at, held] = found->second.timeline.present();
  const Metric& metric = campus().metrics[found->second.metric_of(held)];
  const ParsedValue value = rescaled(HeldSensor::steps_of(held), metric, campus().metric_of(sensor));
  if (value.refusal) return std::nullopt;
  return Batch::Offer{.value = value, .unix_time = clock().start_of(at.round) + at.offset};
}

void Admission::for_each_present_value(
    const std::function<void(SensorId, const Batch::Offer&, Micros)>& visit) const {
  for (const auto& [number, held] : spool.holds()) {
    if (spool.seats_of(number).empty()) continue;
    const Spool::SeatRef seat = spool.seats_of(number).back();
    const std::optional<Batch::Offer> value = present_value(seat.id());
    if (!value) continue;
    const Round repeated_below =
        std::min(seat.lease->progress().repeated_below, seat.lease->repeats_of(seat.position).end());
    visit(seat.id(), *value,
          clock().start_of(std::max(repeated_below, clock().round_at(value->unix_time) + 1)));
  }
}

}  // namespace grove::gateway
