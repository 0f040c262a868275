#pragma once

#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {

// Which retained messages that equal their topic's last are new readings.
enum class RetainedRepeats : std::uint8_t { when_due, none, all };

// The last retained message of each topic. A bridge publishes them all again when it reconnects, with the
// bytes of a device whose value is steady. So a repeat is the device's only if it comes when the device's
// next reading is due, or if the topic's bridge is one that announces itself and has not just done so.
class RetainedValues {
 public:
  static constexpr std::size_t max_topics = 200'000;
  static constexpr Micros republishing_time = 10 * second;
  // Mosquitto may publish a topic twice in one go.
  static constexpr Micros echo_time = 2 * second;
  // The least pause of a bridge before it connects again.
  static constexpr Micros reconnection_time = second;

  explicit RetainedValues(RetainedRepeats repeats) : repeats_(repeats) {}

  // A reading is due in each round, whatever else a device's rhythm is.
  void set_round(Micros period) { round_ = period; }
  // Unix time less the steady clock's. A rhythm is stored in Unix time, since it outlasts the process.
  void set_clock_offset(Micros offset) { clock_offset_ = offset; }
  bool knows(Digest topic) const { return contents_.contains(topic); }
  bool is_last(Digest topic, Digest content) const {
    const auto known = contents_.find(topic);
    return known != contents_.end() && known->second == content;
  }
  void note_bridge_connected(Micros now);
  // Whether a bridge is publishing all that it has retained, and nothing is known of this topic's.
  bool may_be_old(Digest topic, Micros now) const {
    return now < republishing_until_ && !contents_.contains(topic);
  }
  // False if a bridge may have published it again. Some pass messages on unretained until they reconnect, so
  // the caller says if it may repeat one of those, or be old.
  bool take(Digest topic, Digest content, bool may_repeat_unknown, Micros now);

  bool has_changed() const { return !changed_.empty() || !changed_rhythms_.empty(); }
  void save(ByteWriter& out, bool everything);
  void load(ByteReader& in);
  // What notes of 0.5.0 and earlier lack.
  void save_rhythms(ByteWriter& out, bool everything);
  void load_rhythms(ByteReader& in);

 private:
  // When a topic's messages come.
  struct Rhythm {
    std::optional<Micros> taken_at;  // Not if that was before a restart.
    Micros taken_unix_time = 0;
    std::optional<Micros> doubted_at;  // Since then, like the next three.
    int doubted_count = 0;
    Micros doubted_gap = 0;
    int even_gaps = 0;
    Micros period = 0;
    bool has_announced_bridge = false;
  };

  bool is_devices_own(Digest topic, Rhythm& rhythm, Micros now);
  bool is_due(Rhythm& rhythm, Micros now) const;

  RetainedRepeats repeats_;
  Micros round_ = 0;
  std::unordered_map<Digest, Digest> contents_;
  std::unordered_map<Digest, Digest> changed_;
  std::unordered_map<Digest, Rhythm> rhythms_;
  std::unordered_set<Digest> changed_rhythms_;
  Micros clock_offset_ = 0;
  Micros republishing_until_ = 0;
  std::unordered_map<Digest, Micros> republished_at_;
};

}  // namespace grove::mqtt
