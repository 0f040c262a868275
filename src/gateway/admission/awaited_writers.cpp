#include "gateway/admission/awaited_writers.h"

namespace grove::gateway {
namespace {

constexpr auto note_key = "refused writes";
// Each note replaces the last, so large ones are written seldom.
constexpr Micros least_note_gap = 200 * millisecond;
constexpr Micros note_gap_per_byte = 20;
// A full disk's reserve is for the records that let old ones go.
constexpr std::size_t max_writes_on_full_disk = 16;
// After a longer gap between two reviews the process was frozen.
constexpr Micros longest_review_gap = second;
// Each look lists all the gateway's sensors.
constexpr Micros departures_period = 5 * second;

}  // namespace

AwaitedWriters::AwaitedWriters(Spool& spool, Sealer& sealer, Micros lateness)
    : spool_(spool), sealer_(sealer), lateness_(lateness) {
  for (const Bytes& note : spool.notes(note_key)) writes_ = RefusedWrites::load(note);
  noted_version_ = writes_.version();
  keep_rounds_open();
}

void AwaitedWriters::add_all(const RefusedWrites& writes) {
  writes_.add_all(writes, settled_test());
  keep_rounds_open();
}

void AwaitedWriters::note_taken(const Batch& batch) {
  if (!writes_.empty()) writes_.note_taken(batch, lateness_, settled_test());
}

void AwaitedWriters::review(bool takes_writes, bool has_disk_room, Micros now) {
  const Micros since = std::exchange(serves_since_, takes_writes ? now : never);
  if (!writes_.empty() && takes_writes && since < now) {
    writes_.note_service(std::min(now - since, longest_review_gap), spool_.campus()->outage);
    if (now >= next_look_for_departures_) {
      writes_.note_departures(departure_test(), lateness_);
      next_look_for_departures_ = now + departures_period;
    }
    keep_rounds_open();
  }
  if (noted_version_ == writes_.version() || now < next_note_ ||
      (!has_disk_room && writes_.size() > max_writes_on_full_disk))
    return;
  const InputNote note{note_key, true, writes_.save()};
  spool_.add_note(note);
  noted_version_ = writes_.version();
  next_note_ = now + std::max(least_note_gap, std::ssize(note.bytes) * note_gap_per_byte);
}

// What the writer has gathered since may be older than that reading, by as much as any reading may be late.
void AwaitedWriters::keep_rounds_open() {
  const Micros oldest = writes_.oldest_time();
  sealer_.keep_open_from(oldest == never ? never : std::max<Micros>(oldest - lateness_, 0));
}

bool AwaitedWriters::can_count(const SensorTable& table, const Batch::Offer& offer) const {
  const SensorId sensor = table.id_of(offer.sensor);
  return !is_settled(sensor, offer.unix_time) &&
         (!table.has_departed(offer.sensor) || seat_for(sensor, offer.unix_time) != nullptr);
}

std::optional<Round> AwaitedWriters::round_at(Micros unix_time) const {
  if (!spool_.collector() || unix_time < spool_.collector()->clock.origin_unix) return std::nullopt;
  return spool_.collector()->clock.round_at(unix_time);
}

const Spool::SeatRef* AwaitedWriters::seat_for(SensorId sensor, Micros unix_time) const {
  const std::optional<Round> round = round_at(unix_time);
  if (!round || !spool_.campus() || !spool_.campus()->sensors.stores(sensor)) return nullptr;
  return spool_.seat_for(spool_.number_of(sensor), *round);
}

bool AwaitedWriters::is_settled(SensorId sensor, Micros unix_time) const {
  if (!spool_.campus() || !spool_.campus()->sensors.stores(sensor)) return false;
  const std::optional<Round> round = round_at(unix_time);
  if (const Spool::SeatRef* const seat = seat_for(sensor, unix_time))
    return *round < seat->lease->progress().sealed_below || seat->lease->is_filled(*round, seat->position);
  // A further seat can only follow the last.
  const std::span<const Spool::SeatRef> seats = spool_.seats_of(spool_.number_of(sensor));
  return !seats.empty() && (!round || *round < seats.back().seat().rounds.first);
}

AwaitedWriters::KnownSensors AwaitedWriters::known_sensors() const {
  KnownSensors known;
  const auto name_of = [&](SensorId id) -> std::string_view { return spool_.campus()->sensors[id].name; };
  for (const auto& [segment, account] : spool_.accounts())
    account.wanted.for_each([&](SensorId id) { known[name_of(id)] = {id, true}; });
  spool_.for_each_lease([&](const SpooledLease& lease) {
    for (const SensorId id : lease.sensors()) {
      if (spool_.campus()->sensors.stores(id)) known.try_emplace(name_of(id), KnownSensor{id, false});
    }
  });
  return known;
}

// These two look the names up only if they are asked at all.
RefusedWrites::IsSettled AwaitedWriters::settled_test() const {
  return [this, known = KnownSensors()](const std::string& sensor, Micros unix_time) mutable {
    if (known.empty()) known = known_sensors();
    const auto found = known.find(sensor);
    return found != known.end() && is_settled(found->second.id, unix_time);
  };
}

RefusedWrites::HasLeft AwaitedWriters::departure_test() const {
  return [this, known = KnownSensors()](const std::string& sensor, Micros unix_time) mutable {
    if (known.empty()) known = known_sensors();
    const auto found = known.find(sensor);
    return found == known.end() ||
           (!found->second.is_wanted && seat_for(found->second.id, unix_time) == nullptr);
  };
}

}  // namespace grove::gateway
