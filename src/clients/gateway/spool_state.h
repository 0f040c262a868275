#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/gateway/sensor_table.h"

namespace grove::gateway {

// The deployment's mapping from Unix time to rounds.
struct Calendar {
  Micros origin = 0;
  Micros period = 0;

  // Times before the origin count as round 0.
  Round round_at(Micros time) const { return time <= origin ? 0 : (time - origin) / period; }
  Micros start_of(Round round) const { return origin + static_cast<Micros>(round) * period; }
  bool operator==(const Calendar&) const = default;
};

// Who the gateway is to the collector.
struct Lease {
  std::uint64_t token = 0;
  bool granted = false;
  // Rounds below this may have been sent under an earlier token, so a refusal in them proves nothing.
  Round doubtful_below = 0;
  std::vector<GatewaySensor> sensors;
  std::optional<Calendar> calendar;
};

struct HeldReading {
  Slot sensor = 0;
  std::uint64_t steps = 0;
};

// A round stays whole until all of it is answered, since a restart must offer the same values again.
struct HeldRound {
  std::vector<HeldReading> readings;  // In order of sensors.
  std::size_t answered_count = 0;     // Not stored: after a restart the verdicts are heard again.
};

// What an input must remember together with its readings. Only the input can read the bytes.
struct InputNote {
  std::string input;
  bool replaces = false;  // The input's earlier notes are no longer needed.
  Bytes bytes;
};

// All that a gateway remembers across a restart.
struct SpoolState {
  Lease lease;
  Round answered_below = 0;
  Round sealed_below = 0;  // These rounds may have been sent, so they take no more readings.
  std::map<Round, HeldRound> rounds;
  std::size_t reading_count = 0;
  std::deque<std::uint64_t> receipts;  // Of the latest MQTT deliveries, until there are notes.
  std::map<std::string, std::vector<Bytes>> notes;

  // False if the round has a reading of the sensor already.
  bool add(Round round, Slot sensor, std::uint64_t steps);
  void add_receipt(std::uint64_t receipt);
  void add_note(InputNote note);
  void drop_below(Round round);

  // Applies what the functions below wrote. Throws MalformedInput.
  void replay(ByteView changes);
  Bytes snapshot() const;
};

void write_reading(Bytes& changes, Round round, Slot sensor, std::uint64_t steps);
void write_note(Bytes& changes, const InputNote& note);
void write_progress(Bytes& changes, const SpoolState& state);

}  // namespace grove::gateway
