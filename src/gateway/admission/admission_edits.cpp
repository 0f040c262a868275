#include "gateway/admission/admission.h"
#include "gateway/admission/scales.h"

namespace grove::gateway {

namespace {

constexpr auto followed_at_key = "edit followed at";

}  // namespace

// Some releases kept only the time of the last edit, and earlier ones not even that.
void Admission::restore_edit_times(Instant now) {
  first_followed_at_ = followed_at_ = now.unix_time;
  if (spool.campus()) {
    for (const Sensor& sensor : spool.campus()->sensors.stored())
      first_followed_version_ = std::max(first_followed_version_, sensor.retired_in);
  }
  for (const Bytes& note : spool.notes(followed_at_key)) {
    ByteReader in(note);
    decode(in, followed_at_);
    first_followed_at_ = followed_at_;
    if (!in.done()) decode_all(in, first_followed_at_, first_followed_version_, meanings_);
  }
}

void Admission::store_edit_times() {
  InputNote note{followed_at_key, true};
  ByteWriter out(note.bytes);
  encode_all(out, followed_at_, first_followed_at_, first_followed_version_, meanings_);
  spool.add_note(note);
}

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

// An edit must not move the time since which a sensor that it leaves alone has sent in a new unit.
void Admission::note_edit(const Campus* last, Instant now) {
  const Micros present = sealer.present(now);
  if (last == nullptr || campus().version <= last->version) {
    meanings_.clear();
    first_followed_version_ = 0;
    followed_at_ = first_followed_at_ = present;
    return;
  }
  std::multimap<SensorNumber, SensorId> newly_retired;
  campus().sensors.for_each([&](SensorId id, const Sensor& sensor) {
    const bool is_known = last->sensors.stores(id);
    if (is_known && last->sensors[id].retired() == sensor.retired()) return;
    const SensorNumber number = spool.number_of(id);
    if (number == id && !sensor.retired()) return;
    followed_at_ = present;
    if (sensor.retired()) {
      newly_retired.emplace(number, id);
      return;
    }
    const auto [first, end] = newly_retired.equal_range(number);
    const auto differs = [&](const auto& former) { return !mean_alike(campus(), id, former.second); };
    if (first == end || std::any_of(first, end, differs)) meanings_[number][present] = id;
  });
}

bool Admission::follows_edits(const Batch& batch, const Batch::Offer& offer) const {
  if (offer.unix_time >= followed_at_ || offer.unix_time == batch.arrival()) return true;
  const SensorId id = batch.table().id_of(offer.sensor);
  const auto means_alike = [&](SensorId former) { return mean_alike(campus(), id, former); };
  if (campus().sensors[id].retired() ||
      std::ranges::all_of(batch.table().sensors()[offer.sensor].former_ids, means_alike))
    return false;
  const auto own = meanings_.find(spool.number_of(id));
  return offer.unix_time >= (own == meanings_.end() ? first_followed_at_ : own->second.rbegin()->first);
}

// It is from before the last edit, but may be from after an earlier one that ended its seat's meaning.
bool Admission::has_doubtful_meaning(const Batch& batch, const Reading& reading, SensorId seated) const {
  if (reading.sent.unix_time < first_followed_at_) {
    // An earlier release has left only the time of its last edit.
    const auto came_before_that = [&](SensorId id) {
      return seated < id && campus().sensors[id].added_in < first_followed_version_ &&
             !mean_alike(campus(), seated, id);
    };
    return came_before_that(reading.id) ||
           std::ranges::any_of(batch.table().sensors()[reading.sent.sensor].former_ids, came_before_that);
  }
  const auto own = meanings_.find(spool.number_of(seated));
  if (own == meanings_.end()) return false;
  const auto next = own->second.upper_bound(reading.sent.unix_time);
  if (next == own->second.begin() || next == own->second.end()) return false;
  const SensorId sent_as = std::prev(next)->second;
  return seated < sent_as && !mean_alike(campus(), seated, sent_as);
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
  if (!is_new && has_doubtful_meaning(batch, reading, seat->id())) {
    reading.offer.value.refusal = Verdict::late;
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
  if (!seat->seat().is_open()) return true;
  // It will end after all of its cells and repeats, so no other gateway can take a reading for those rounds.
  return !seats.is_wanted(sensor) &&
         (unix_time < followed_at_ || *round < holds.taken_end(sensor) ||
          *round < seat->lease->repeats_of(seat->position).end() || holds.may_repeat_in(sensor, *round));
}

}  // namespace grove::gateway
