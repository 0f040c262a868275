#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "gateway/admission/sensor_notes.h"

namespace grove::gateway {

// The input that alone has brought each held sensor's present value, where that is known. A way is the name
// of a broker's session, or empty for any other input. A value needs to end only if its own session is lost.
class HoldWays {
 public:
  static constexpr Micros bridge_time = second;

  // Throws MalformedInput.
  void restore(const Spool& spool) { ways_.restore(spool); }
  // A value has come that is the present one, or a copy of it, or may become it.
  void note_offer(const std::string& sensor, std::string_view way);
  // That value has become the present one.
  void note_present(const std::string& sensor, std::string_view way) { ways_.set(sensor, way); }
  std::optional<std::string_view> way_of(const std::string& sensor) const { return ways_.of(sensor); }

  // These are not stored, and without them a hold ends sooner.
  // That session has brought all that was published before this time.
  void note_watch(const std::string& way, Micros until) { watched_until_[way] = until; }
  // How long the sessions that may have brought the sensor's value have been heard, or never. `own` is left
  // out.
  Micros watched_until(const std::string& sensor, std::string_view own) const;
  // That session has ended the present value.
  void note_end(const std::string& sensor, std::string_view way, Micros arrival);
  // Whether another session that had the same value has ended it since then, and so has dated that end.
  bool has_ended_elsewhere(const std::string& sensor, std::string_view own, Micros since) const;

  // Of the changes, if there are any.
  std::optional<InputNote> take_note() { return ways_.take_note(); }

 private:
  SensorNotes ways_{"ways of held values"};
  absl::flat_hash_map<std::string, Micros> watched_until_;
  absl::flat_hash_map<std::string, std::pair<std::string, Micros>> shared_ends_;
};

}  // namespace grove::gateway
