#include "gateway/admission/admission.h"

namespace grove::gateway {
namespace {

// Whether a number that a device sends stands for the same value under both ids.
bool mean_alike(const Campus& campus, SensorId one, SensorId other) {
  const auto meaning_of = [&](SensorId id) {
    Calibration meaning = campus.sensors[id].calibration ? *campus.sensors[id].calibration : Calibration();
    if (meaning.unit.empty()) meaning.unit = campus.metric_of(id).unit;
    return meaning;
  };
  return meaning_of(one) == meaning_of(other);
}

}  // namespace

void Admission::date_edits(const SensorTable& table, Instant now) const {
  if (table.edited_until() != never || !spool.collector()) return;
  Round end = 0;
  for (Slot slot = 0; slot < table.sensors().size(); ++slot) {
    const bool has_departed = table.has_departed(slot);
    if (!has_departed && table.sensors()[slot].former_ids.empty()) continue;
    const std::span<const Spool::SeatRef> own = spool.seats_of(spool.number_of(table.id_of(slot)));
    if (!has_departed)
      end = std::max(end, own.empty() ? clock().round_at(sealer.present(now)) : own[0].seat().rounds.first);
    for (const Spool::SeatRef seat : own) {
      if (has_departed || seat.id() != table.id_of(slot)) end = std::max(end, seat.seat().rounds.end);
    }
    if (end == no_round) return;
  }
  table.set_edited_until(clock().start_of(end));
}

bool Admission::follows_edits(const Batch& batch, const Batch::Offer& offer) const {
  return offer.unix_time >= followed_at_ || offer.unix_time == batch.arrival();
}

bool Admission::awaits_edit_round(const Batch& batch) const {
  return batch.has_former_values() && seats.expects_seats() &&
         std::ranges::any_of(batch.offers, [&](const Batch::Offer& offer) {
           const SensorId id = batch.table().id_of(offer.sensor);
           const SensorNumber number = spool.number_of(id);
           if (follows_edits(batch, offer) || !seats.has_open_seat(number) || campus().sensors[id].retired())
             return false;
           return !mean_alike(campus(), id, spool.seats_of(number).back().id()) &&
                  round_of(offer.unix_time) >= holds.taken_end(number);
         });
}

void Admission::read_by_own_round(const Batch& batch, Reading& reading) const {
  const std::span<const ParsedValue> values = batch.former_values(reading.sent);
  if (values.empty()) return;
  const std::vector<SensorId>& ids = batch.table().sensors()[reading.sent.sensor].former_ids;
  const bool is_new = follows_edits(batch, reading.sent);
  const auto means_alike = [&](SensorId id) { return mean_alike(campus(), id, reading.id); };
  const std::optional<Round> round = round_of(reading.offer.unix_time);
  const Spool::SeatRef* const seat = round ? spool.seat_for(spool.number_of(reading.id), *round) : nullptr;
  if (seat == nullptr) {
    // A held value would count in later rounds, and nothing says in which unit it is.
    if (!is_new && !std::ranges::all_of(ids, means_alike)) reading.offer.value.refusal = Verdict::late;
    return;
  }
  const auto former =
      std::ranges::find_if(ids, [&](SensorId id) { return read_alike(campus(), id, seat->id()); });
  // A seat lasts until the collector has offered the next. What is sent in a new unit meanwhile is converted,
  // and a held value is mostly for the next.
  if (former == ids.end() ||
      (is_new && (!means_alike(*former) || batch.table().is_held(reading.sent.sensor))))
    return;
  reading.id = seat->id();
  reading.offer.value = values[former - ids.begin()];
}

bool Admission::has_former_seat_for(SensorNumber sensor, Micros unix_time) const {
  const std::optional<Round> round = round_of(unix_time);
  const Spool::SeatRef* const seat = round ? spool.seat_for(sensor, *round) : nullptr;
  if (seat == nullptr || *round < holds.open_from(sensor)) return false;
  return !seat->seat().is_open() || (!seats.is_wanted(sensor) && unix_time < followed_at_);
}

}  // namespace grove::gateway
