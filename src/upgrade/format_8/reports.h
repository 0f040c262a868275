#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/round_clock.h"
#include "upgrade/format_8/unchanged.h"

namespace grove::format_8 {

// What gateways tell the collector beside their readings, and its answers. Any may be lost, repeated or late.

// Of a gateway's name, and of each part of a host's entry.
inline constexpr std::size_t max_report_text_bytes = 256;

// A journal's part in a segment that a person has given up. Hosts remind a restored log of these.
struct RetiredPart {
  SegmentId segment = 0;
  JournalId journal = 0;

  auto operator<=>(const RetiredPart&) const = default;
  GROVE_FIELDS(segment, journal)
};

// From each host: which journal is it part of, and who else is?
struct HostReport {
  JournalId journal = 0;   // 0 if it has none.
  JournalId proposal = 0;  // Random, for a journal that it may have to begin.
  // Hosts that agree in either of these two are of one gateway.
  std::string gateway;
  std::uint64_t sensors_digest = 0;
  journal::HostEntry host;
  journal::RosterRequest roster;
  bool is_primary = false;
  bool is_free = false;                 // Nothing depends on its copy, so it may be sent to another journal.
  bool is_doubtful = false;             // It has been away, and wants to hear how far the log has its leases.
  std::vector<journal::HostName> gone;  // Spares that are to be struck off, perhaps itself.
  std::set<RetiredPart> predecessors;   // As answers have named them.

  GROVE_FIELDS(journal, proposal, gateway, sensors_digest, host, roster, is_primary, is_free, is_doubtful,
               gone, predecessors)
};

// By sensor: the values of writes without timestamps whose answers may have been lost. 0 stands for any.
using UnansweredDigests = std::map<SensorId, std::set<std::uint32_t>>;
inline constexpr std::size_t max_unanswered_digests = 4;  // For each sensor of a report.
// InfluxDB's clients retry for 3 minutes.
inline constexpr Micros write_retry_time = 300 * second;

// A gateway's queue at its MQTT brokers.
struct BrokerQueue {
  std::string client_id;  // Empty if it has none.
  std::uint64_t sensors_digest = 0;
  bool is_left = false;  // For good.

  bool operator==(const BrokerQueue&) const = default;
  GROVE_FIELDS(client_id, sensors_digest, is_left)
};

// From a primary: what its journal has committed about one segment.
struct SeatReport {
  JournalId journal = 0;
  Pass pass;
  std::uint64_t serial = 0;  // It rises with each change of what follows.
  SensorSet wanted;
  std::uint64_t wanted_digest = 0;
  Micros origin_unix = 0;           // Of its leases' rounds.
  std::vector<SeatedLease> leases;  // In order. Those that it has delivered in this history are left out.
  UnansweredDigests unanswered;     // Of the sensors that it gives up.
  BrokerQueue queue;

  GROVE_FIELDS(journal, pass, serial, wanted, wanted_digest, origin_unix, leases, unanswered, queue)
};

struct GatewayReport {
  SegmentId segment = 0;  // From the sender's certificate or token, not from the sender.
  std::variant<HostReport, SeatReport> content;

  GROVE_FIELDS(segment, content)
};

}  // namespace grove::format_8
