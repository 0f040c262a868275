#pragma once

#include <unordered_map>

#include "base/bytes.h"
#include "base/units.h"
#include "clients/devices/mqtt/digest.h"

namespace grove::mqtt {

// The last retained message of each topic. A bridge publishes them all again when it reconnects, and they
// look like those of a device whose value is steady, except that the bridge has just announced itself.
class RetainedValues {
 public:
  static constexpr std::size_t max_topics = 200'000;
  static constexpr Micros republishing_time = 10 * second;
  // Mosquitto may publish a topic twice in one go.
  static constexpr Micros echo_time = 2 * second;

  explicit RetainedValues(bool only_changes_count) : only_changes_count_(only_changes_count) {}

  void note_bridge_connected(Micros now);
  // False if a bridge may have published it again.
  bool take(Digest topic, Digest content, Micros now);

  bool has_changed() const { return !changed_.empty(); }
  void save(ByteWriter& out, bool everything);
  void load(ByteReader& in);

 private:
  bool only_changes_count_;
  std::unordered_map<Digest, Digest> contents_;
  std::unordered_map<Digest, Digest> changed_;
  Micros republishing_until_ = 0;
  std::unordered_map<Digest, Micros> republished_at_;
};

}  // namespace grove::mqtt
