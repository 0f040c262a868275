#include "gateway/admission/succession.h"

#include "gateway/admission/input_notes.h"

namespace grove::gateway {
namespace {

constexpr auto left_queues_key = "left queues";

std::string key_of(const std::string& session) { return std::string(left_queues_key) + ' ' + session; }

std::vector<LeftQueue> noted_queues(const Spool& spool, const std::string& key) {
  std::vector<LeftQueue> queues;
  for (const Bytes& note : spool.notes(key)) {
    if (ByteReader in(note); !note.empty()) queues.push_back(decoded<LeftQueue>(in));
  }
  return queues;
}

void note_left_queue(Spool& spool, const std::string& key, const LeftQueue& queue) {
  if (std::ranges::count(noted_queues(spool, key), queue.client_id, &LeftQueue::client_id) > 0) return;
  InputNote note{key, false, {}};
  ByteWriter out(note.bytes);
  encode(out, queue);
  spool.add_note(note);
}

}  // namespace

UnansweredDigests unanswered_in(const SeatReport& report, const Admission& admission, Micros now) {
  std::map<SensorId, std::string_view> names;
  for (const SeatedLease& lease : report.leases) {
    lease.seats.for_each([&](SensorId id, const Seat&) {
      if (!admission.seats.is_wanted(admission.spool.number_of(id)))
        names[id] = admission.campus().sensors[id].name;
    });
  }
  return admission.unanswered->digests_of(names, now);
}

void inherit(const SeatAnswer& answer, Admission& admission, std::uint64_t sensors_digest, Micros now) {
  const IdTable<Sensor>& sensors = admission.campus().sensors;
  const auto is_new = [&](SensorId id) {
    return id < sensors.size() && !admission.seats.has_open_seat(admission.spool.number_of(id));
  };
  for (const auto& [id, digests] : answer.unanswered) {
    if (is_new(id)) admission.unanswered->inherit(sensors[id].name, digests, now);
  }
  answer.orphans.for_each([&](SensorId id) {
    if (is_new(id)) admission.unanswered->doubt_next_write(sensors[id].name);
  });
  if (auto note = admission.unanswered->take_note())
    admission.spool.add_note({unanswered_writes_key, note->replaces, std::move(note->bytes)});
  for (const BrokerQueue& queue : answer.left_queues)
    note_left_queue(admission.spool, left_queues_key,
                    {queue.client_id, queue.sensors_digest == sensors_digest});
}

std::vector<LeftQueue> left_queues(const Spool& spool) { return noted_queues(spool, left_queues_key); }

void pass_on_left_queues(Admission& admission) {
  const std::vector<LeftQueue> queues = left_queues(admission.spool);
  if (queues.empty()) return;
  for (const std::string& session : admission.settings.sessions) {
    for (const LeftQueue& queue : queues) note_left_queue(admission.spool, key_of(session), queue);
  }
  admission.spool.add_note({left_queues_key, true, {}});
}

std::vector<LeftQueue> left_queues(const Spool& spool, const std::string& session) {
  return noted_queues(spool, key_of(session));
}

void forget_left_queue(Spool& spool, const std::string& session, const std::string& client_id) {
  const std::vector<LeftQueue> queues = left_queues(spool, session);
  spool.add_note({key_of(session), true, {}});
  for (const LeftQueue& queue : queues) {
    if (queue.client_id != client_id) note_left_queue(spool, key_of(session), queue);
  }
}

}  // namespace grove::gateway
