#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <span>

#include "base/bytes.h"
#include "gateway/payloads/batch.h"

namespace grove::gateway {

// Ends the holds that a mapping's will speaks of. Names cannot tell which those are, since one will may stand
// for all devices behind a bridge. So it remembers the topic of each held sensor's last value.
class Wills {
 public:
  enum class Kind : std::uint8_t { none, death, other_word };

  // The campus names the sensors in notes of 0.3.0 and 0.4.0. Throws MalformedInput.
  void restore(std::span<const Bytes> notes, const Campus& campus);
  // What the message is to the batch's mappings.
  Kind take(std::string_view topic, std::string_view payload, Batch& batch) const;
  // The batch's offers from `first_offer` on came under this topic.
  void note_source(std::string_view topic, const Batch& batch, std::size_t first_offer);
  bool knows_source(const std::string& sensor) const { return topics_.contains(sensor); }
  // Empty if it is not known.
  std::string_view source_of(const std::string& sensor) const;
  // Of all whose topics it knows, since their session is lost.
  void end_all_holds(Batch& batch) const;

  struct Note {
    bool replaces = false;  // Earlier notes are no longer needed.
    Bytes bytes;
  };
  bool has_note() const { return !changes_.empty(); }
  Note take_note();

 private:
  void end_holds_under(const std::string& filter, Batch& batch) const;
  bool set_source(const std::string& sensor, std::string_view topic);

  // Sensors go by name, since a held value outlasts an edit that gives its sensor a new id.
  absl::flat_hash_map<std::string, std::string> topics_;
  std::set<std::pair<std::string, std::string>> by_topic_;
  Bytes changes_;
  std::size_t noted_count_ = 0;  // Of the entries in all notes.
};

}  // namespace grove::gateway
