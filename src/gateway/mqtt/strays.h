#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>
#include <string>

#include "base/bytes.h"
#include "gateway/payloads/batch.h"

namespace grove::gateway {

// Messages for held sensors under a topic that names another segment. They are refused, but the device may
// only be ahead of an edit that the gateway has yet to read. Its held value has then been outdated.
class Strays {
 public:
  // Throws MalformedInput.
  void restore(std::span<const Bytes> notes);
  void note(const std::string& sensor, std::string_view segment, Micros arrival);
  // The sensor has had a value under its own segment.
  void note_own(const std::string& sensor, const Batch::Offer& offer);
  // It had that one before this run.
  void recall_own(const std::string& sensor, const Batch::Offer& offer) { last_own_[sensor] = offer; }
  // Whether this offer under another segment has the sensor's last value, and so outdates nothing. A copy
  // with the same time also shows that the device publishes under both, which settles its earlier messages.
  bool take_repeat(const std::string& sensor, std::string_view segment, const Batch::Offer& offer,
                   Micros arrival);
  // Ends the holds of those that the batch's table has in a segment that they have named.
  void end_holds(Batch& batch);

  bool has_note() const { return has_changed_; }
  // It replaces all others.
  Bytes take_note();

 private:
  // Segments' names come from publishers.
  static constexpr std::size_t max_segments_each = 8;

  std::map<std::string, std::map<std::string, Micros>> first_arrivals_;  // By sensor and segment.
  absl::flat_hash_map<std::string, Batch::Offer> last_own_;              // Not in the notes.
  bool has_changed_ = false;
};

}  // namespace grove::gateway
