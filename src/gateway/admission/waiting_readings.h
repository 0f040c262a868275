#pragma once

#include <map>
#include <set>

#include "gateway/payloads/batch.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// What has come for sensors that lack seats. A broker or a writer drops what is refused, and to leave it
// unread would hold up all other sensors. So it waits in the journal: see journal/readings-without-seats.md.
class WaitingReadings {
 public:
  static constexpr auto note_key = "waiting readings";

  // A value, or an end of the held ones before it.
  struct Entry {
    std::uint32_t session = 0;  // Its place in the host's list.
    Micros unix_time = 0;
    Micros arrival = 0;
    std::optional<std::uint64_t> steps;
    Batch::HoldEnd::Kind kind = Batch::HoldEnd::Kind::stamped;

    GROVE_FIELDS(session, unix_time, arrival, steps, kind)
  };

  // Throws MalformedInput.
  void restore(std::span<const Bytes> notes);
  // Nothing if the stored ones are up to date.
  std::optional<InputNote> take_note();
  // These sensors' readings wait in memory alone.
  void keep_out_of_notes(std::set<SensorId> sensors);

  std::size_t size() const { return size_; }
  bool has(SensorId sensor) const { return lines_.contains(sensor); }
  // Whether the last of its entries is a value, which an end could still change.
  bool ends_with_value(SensorId sensor) const {
    return has(sensor) && lines_.at(sensor).entries.back().steps;
  }
  // In increasing order.
  std::vector<SensorId> sensors() const;

  void add(SensorId sensor, const Entry& entry);
  std::vector<Entry> take_all(SensorId sensor) { return take(sensor, lines_.at(sensor).entries.size()); }
  // Call it at each answer that another source has the sensor. Takes those that came before the last such
  // answer, and so before this one's question.
  std::vector<Entry> take_answered(SensorId sensor);

 private:
  struct Line {
    std::vector<Entry> entries;
    std::size_t asked_count = 0;
  };

  std::vector<Entry> take(SensorId sensor, std::size_t count);
  void log(SensorId sensor, const std::variant<Entry, std::size_t>& change);

  std::map<SensorId, Line> lines_;
  std::size_t size_ = 0;
  std::set<SensorId> unnoted_;
  bool owes_whole_note_ = false;
  Bytes changes_;
  std::size_t noted_count_ = 0;
};

}  // namespace grove::gateway
