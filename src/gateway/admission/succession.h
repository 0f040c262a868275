#pragma once

#include "gateway/admission/admission.h"

// What passes through the collector from one journal to the next that has a sensor.
namespace grove::gateway {

// Those of the sensors that have left the report's leases for another gateway.
UnansweredDigests unanswered_in(const SeatReport& report, const Admission& admission, Micros now);
// Call it before the seats hear the answer. `sensors_digest` is that of all this gateway's sensors.
void inherit(const SeatAnswer& answer, Admission& admission, std::uint64_t sensors_digest, Micros now);

// A queue that a gateway which had some of these sensors has left at the brokers.
struct LeftQueue {
  std::string client_id;
  bool had_same_sensors = false;  // So no third gateway will come to read it.

  GROVE_FIELDS(client_id, had_same_sensors)
};
// Those that it has heard of, and has yet to pass on to its sessions. Throws MalformedInput.
std::vector<LeftQueue> left_queues(const Spool& spool);
// From then on each session knows which are left to read at its own broker.
void pass_on_left_queues(Admission& admission);
// Throws MalformedInput.
std::vector<LeftQueue> left_queues(const Spool& spool, const std::string& session);
void forget_left_queue(Spool& spool, const std::string& session, const std::string& client_id);

}  // namespace grove::gateway
