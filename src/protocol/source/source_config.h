#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/machine.h"
#include "model/moments/source_sensor.h"
#include "protocol/seats/seats.h"

namespace grove {

struct Campus;

// For a source that acknowledges readings to others. Its lease never lapses and cannot be fenced, and rounds
// wait for its seal. The fields are 0 for a new token, and otherwise say where the earlier run stood.
struct Binding {
  std::uint64_t first_supplement = 0;  // The number of the first that this run will give.
  Round sealed_below = 0;              // No earlier run gave a higher seal.
  Micros lateness = 0;                 // As in a Seal.
  std::optional<Pass> pass;            // Of a gateway.
};

struct SourceConfig {
  std::vector<Peer> relays;           // The segment's, the home first.
  double mbps = 0;                    // What this source may use of its segment.
  std::vector<SourceSensor> sensors;  // Of one segment, in increasing order of id.
  std::uint64_t sensors_digest = 0;   // Lets the collector refuse a source whose campus file differs.

  // Random and not 0. A new token fences every earlier source of these sensors. A source that kept its
  // readings across a restart may reuse its token and hear their true verdicts: it must then offer the
  // same values as before from first_round on, and nothing new in a round that it had passed.
  std::uint64_t token = 0;
  // Unless it is 0, the source first asks to resume a lease of this token, and takes `token` if it has none.
  std::uint64_t former_token = 0;
  bool token_was_granted = false;  // Whether an earlier run with this token got as far as attached().
  std::optional<Binding> binding;
  // A later run may offer readings that this one refused, so the log must know those rounds from saved ones.
  bool may_restart = false;
  // Random. With it the source learns which rounds other runs with its token have passed.
  std::uint64_t run = 0;

  Round first_round = 0;  // The source has nothing to offer before this round.
  std::size_t max_buffer_bytes = std::size_t{256} << 20;
  // What a round counts for against that limit, at least. It is the same for all sources of a campus, so
  // that under overload their buffers fill together and large segments are not refused more than small ones.
  std::size_t bytes_per_round = 1;
};

std::vector<Peer> relays_of(const Campus& campus, SegmentId segment);
// `sensors` are of one segment and in increasing order.
SourceConfig source_config(const Campus& campus, std::span<const SensorId> sensors, std::uint64_t token);

}  // namespace grove
