#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/bytes.h"
#include "protocol/seats/reports.h"

namespace grove::gateway {

// The readings without timestamps that are stored, and whose writers may not know it. An equal reading may be
// a retry, which would count in another round. It does no I/O. Times are those of a steady clock.
//
// Time alone ends no doubt, since a writer retries for as long as an outage lasts. The answer to an equal
// reading does, once it is read.
class UnansweredWrites {
 public:
  // For so long a writer may send newer values ahead of a retry. InfluxDB's clients do for 3 minutes.
  static constexpr Micros retry_time = 300 * second;
  static constexpr std::size_t max_readings = std::size_t{1} << 20;

  using Key = std::uint64_t;
  using Ticket = std::uint64_t;
  // Whether a look at the writer's connection since that time has shown that it has the answer.
  using HasArrived = std::function<bool(Micros since)>;

  enum class Novelty : std::uint8_t {
    fresh,
    doubtful,  // It may be a retry or a new reading, so it neither counts nor gets success.
  };

  enum class Fate : std::uint8_t {
    answered,
    unknown,  // The writer may try again, and its readings may or may not count.
  };

  struct Begun {
    Ticket ticket = 0;
    std::vector<Novelty> novelties;  // One for each key.
  };

  struct Note {
    bool replaces = false;  // Earlier notes are no longer needed.
    Bytes bytes;
  };

  // Keys are stored, so the function is part of the format.
  static Key key_of(std::string_view sensor, std::uint64_t digest);

  // Throws MalformedInput.
  void restore(std::span<const Bytes> notes, Micros now);

  // Nothing while the answer to an equal reading is still on its way, or too many are unanswered. It keeps
  // `has_answer_arrived` until end().
  std::optional<Begun> begin(std::span<const Key> keys, HasArrived has_answer_arrived, Micros came_at,
                             Micros now);
  // Of the write's fresh readings. Store take_note() together with them.
  void note_stored(Ticket ticket, std::vector<Key> keys);
  void end(Ticket ticket, Fate fate, Micros now);

  // For the gateway that gets these sensors next, and at that gateway.
  UnansweredDigests digests_of(const std::map<SensorId, std::string_view>& sensors, Micros now) const;
  void inherit(std::string_view sensor, const std::set<std::uint32_t>& digests, Micros now);
  // For a sensor whose unanswered values are not known. They may be those of its next write, or of any in the
  // `retry_time` from then on.
  void doubt_next_write(std::string_view sensor) { doubt_next_write(key_of(sensor, 0)); }

  std::optional<Note> take_note();

 private:
  struct Write {
    HasArrived has_answer_arrived;
    Micros came_at = 0;
    std::vector<Key> keys;
    std::vector<Key> stored;
    std::vector<std::pair<Key, Micros>> retried;  // Taken out of `lost_`, each with its time.
  };

  bool awaits_answer(std::span<const Key> keys, Micros came_at) const;
  void doubt_next_write(Key key);
  void take_for_lost(std::span<const Key> keys, Micros now);
  void forget_old(Micros now);
  std::vector<Key> keys_in_doubt(Micros now) const;

  absl::flat_hash_map<Ticket, Write> open_;
  absl::flat_hash_map<Key, Ticket> latest_;    // Among the open writes.
  std::unordered_multimap<Key, Micros> lost_;  // Each since then, or since restore().
  absl::flat_hash_set<Key> unknown_;           // Stand for sensors whose next write is in doubt.
  // Since the last sweep: when the last write came whose answer was not read, by reading and by sensor.
  absl::flat_hash_map<Key, Micros> last_unread_;
  Ticket next_ticket_ = 0;
  Micros next_sweep_ = 0;

  // The notes hold the keys that are lost or unknown, and the stored and retried ones of open writes.
  std::vector<Key> added_;
  std::vector<Key> removed_;
  std::size_t key_count_ = 0;
  std::size_t noted_count_ = 0;
};

}  // namespace grove::gateway
