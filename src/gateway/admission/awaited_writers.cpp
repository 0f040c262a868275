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

bool AwaitedWriters::is_settled(SensorId sensor, Micros unix_time) const {
  if (!spool_.collector() || unix_time < spool_.collector()->clock.origin_unix || !spool_.campus() ||
      !spool_.campus()->sensors.stores(sensor))
    return false;
  const Round round = spool_.collector()->clock.round_at(unix_time);
  const Spool::SeatRef* const seat = spool_.seat_for(spool_.number_of(sensor), round);
  return seat != nullptr &&
         (round < seat->lease->progress().sealed_below || seat->lease->is_filled(round, seat->position));
}

RefusedWrites::IsSettled AwaitedWriters::settled_test() const {
  // The names are looked up only if it is asked at all.
  return [this, ids = std::map<std::string_view, SensorId>()](const std::string& sensor,
                                                              Micros unix_time) mutable {
    if (ids.empty()) {
      for (const auto& [segment, account] : spool_.accounts())
        account.wanted.for_each([&](SensorId id) { ids[spool_.campus()->sensors[id].name] = id; });
    }
    const auto id = ids.find(sensor);
    return id != ids.end() && is_settled(id->second, unix_time);
  };
}

}  // namespace grove::gateway
