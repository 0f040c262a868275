#include "gateway/admission/admission.h"
#include "gateway/admission/scales.h"

namespace grove::gateway {

std::uint32_t Admission::place_of_session(const Batch& batch) const {
  return std::ranges::find(settings.sessions, batch.session) - settings.sessions.begin();
}

// A batch may have been read just before an edit.
SensorId Admission::wanted_id_of(SensorId sensor) const {
  if (!campus().sensors[sensor].retired()) return sensor;
  SensorId wanted = sensor;
  for (const auto& [segment, account] : spool.accounts()) {
    account.wanted.for_each([&](SensorId id) {
      if (spool.number_of(id) == spool.number_of(sensor)) wanted = id;
    });
  }
  return wanted;
}

void Admission::let_wait(const Batch& batch, const Batch::HoldEnd& end) {
  if (waiting_.size() == 0) return;
  if (const SensorId sensor = wanted_id_of(batch.table().id_of(end.sensor));
      waiting_.size() < max_waiting / 2 || !batch.session.empty() ? waiting_.has(sensor)
                                                                  : waiting_.ends_with_value(sensor))
    waiting_.add(sensor, {place_of_session(batch), end.unix_time, end.arrival, {}, end.kind});
}

bool Admission::lets_wait(Judging& judging, std::uint32_t place) {
  const Batch& batch = judging.batch;
  const Batch::Offer& offer = batch.offers[place];
  const SensorId sensor = batch.table().id_of(offer.sensor);
  const SensorNumber number = spool.number_of(sensor);
  if (seats.has_open_seat(number) || !seats.is_wanted(number) || offer.unix_time > judging.horizon ||
      has_former_seat_for(number, offer.unix_time))
    return false;
  const SensorId wanted = wanted_id_of(sensor);
  WaitingReadings::Entry entry{place_of_session(batch), offer.unix_time, batch.arrival()};
  const bool is_from_broker = judging.sender == Sender::broker;
  if (!is_from_broker && !has_room_to_wait(batch, offer)) {
    // It is refused, and has still shown that a value which waits is no longer true.
    if (waiting_.ends_with_value(wanted) && batch.table().is_held(offer.sensor)) waiting_.add(wanted, entry);
    return false;
  }
  Reading reading{offer, sensor, offer};
  read_by_own_round(batch, reading);
  if (!reading.offer.value.refusal) entry.steps = reading.offer.value.steps;
  waiting_.add(wanted, in_scale(reading.id, entry, campus().metric_of(wanted)));
  if (reading.offer.value.refusal) return false;
  is_from_broker ? judging.undecided.push_back(place) : reject(judging, reading, Verdict::overloaded, true);
  return true;
}

// These senders cannot be made to pause, so they get half of the room. A polled value is held only while its
// device is watched, which a value that waits cannot show.
bool Admission::has_room_to_wait(const Batch& batch, const Batch::Offer& offer) {
  const SensorId sensor = batch.table().id_of(offer.sensor);
  return waiting_.size() < max_waiting / 2 && !(batch.is_polled && batch.table().is_held(offer.sensor)) &&
         !seats.heard(campus().sensors[sensor].segment).held.contains(sensor);
}

void Admission::refuse_waiting(SensorId sensor, std::span<const WaitingReadings::Entry> entries,
                               Verdict verdict) {
  for (const WaitingReadings::Entry& entry : entries) {
    if (entry.steps) report.add(round_of(entry.unix_time), sensor, verdict);
  }
}

// A value that is refused still ends the hold.
WaitingReadings::Entry Admission::in_scale(SensorId sensor, WaitingReadings::Entry entry,
                                           const Metric& metric) {
  if (!entry.steps) return entry;
  const ParsedValue value = rescaled(*entry.steps, campus().metric_of(sensor), metric);
  if (value.refusal) refuse_waiting(sensor, {&entry, 1}, *value.refusal);
  entry.steps = value.refusal ? std::nullopt : std::optional(value.steps);
  return entry;
}

void Admission::keep_out_of_journal(const Campus& campus, const std::set<SegmentId>& segments) {
  std::set<SensorId> sensors;
  for (const SegmentId segment : segments)
    sensors.insert(campus.segments[segment].sensors.begin(), campus.segments[segment].sensors.end());
  waiting_.keep_out_of_notes(std::move(sensors));
}

void Admission::note_waiting() {
  if (const std::optional<InputNote> note = waiting_.take_note()) spool.add_note(*note);
  report.flush();
}

void Admission::renumber_waiting(const Campus& next, std::span<const SensorId> sensors) {
  if (waiting_.size() == 0) return;
  report.set_campus(spool.campus());
  std::unordered_map<std::string_view, SensorId> ids;
  for (const SensorId id : sensors) ids[next.lasting_name(id)] = id;
  std::vector<std::pair<SensorId, WaitingReadings::Entry>> kept;
  for (const SensorId sensor : waiting_.sensors()) {
    const auto found = ids.find(campus().lasting_name(sensor));
    if (found == ids.end()) {
      refuse_waiting(sensor, waiting_.take_all(sensor), Verdict::retired);
      continue;
    }
    for (const WaitingReadings::Entry& entry : waiting_.take_all(sensor))
      kept.emplace_back(found->second, in_scale(sensor, entry, next.metric_of(found->second)));
  }
  for (const auto& [sensor, entry] : kept) waiting_.add(sensor, entry);
  note_waiting();
}

void Admission::decide_waiting(const SeatAnswer& answer, Instant now) {
  std::vector<SensorId> seated;
  for (const SensorId sensor : waiting_.sensors()) {
    if (seats.has_open_seat(spool.number_of(sensor))) {
      seated.push_back(sensor);
    } else if (answer.held.contains(sensor)) {
      refuse_waiting(sensor, waiting_.take_answered(sensor), Verdict::held);
    }
  }
  if (!seated.empty()) {
    const SensorTable table(campus(), seated);
    for (Slot slot = 0; slot < seated.size(); ++slot)
      admit_waiting(table, slot, waiting_.take_all(seated[slot]), now);
  }
  note_waiting();
}

void Admission::admit_waiting(const SensorTable& table, Slot sensor,
                              std::span<const WaitingReadings::Entry> entries, Instant now) {
  for (auto next = entries.begin(); next != entries.end();) {
    const std::uint32_t session = next->session;
    Batch batch(table, now.unix_time);
    if (session < settings.sessions.size()) batch.session = settings.sessions[session];
    for (; next != entries.end() && next->session == session; ++next) {
      if (next->steps) {
        batch.offers.push_back({sensor, {*next->steps}, next->unix_time});
      } else {
        batch.hold_ends.push_back({sensor, next->unix_time, batch.offers.size(), next->kind, next->arrival});
      }
    }
    admit(batch, now, {}, Sender::broker);
  }
}

}  // namespace grove::gateway
