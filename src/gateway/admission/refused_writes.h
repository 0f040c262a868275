#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/codec.h"
#include "gateway/payloads/batch.h"

namespace grove::gateway {

// The writes that have been answered with 503, and whose writers are awaited. A writer waits longer after
// each such answer, and its readings would meanwhile become late. So their rounds stay open. It does no I/O.
//
// A write is known by its oldest reading, which each of its retries has too.
class RefusedWrites {
 public:
  // For so long the gateway must take writes before it gives a writer up. Telegraf waits up to 60 s between
  // two tries, and InfluxDB's client libraries up to 125 s.
  static constexpr Micros back_off = 180 * second;
  // Further ones are awaited together, for the whole of that time.
  static constexpr std::size_t max_writes = 16'384;

  // Whether the sensor's round at this time takes no reading any more, since it has one, is sealed, or lies
  // before the lease.
  using IsSettled = std::function<bool(const std::string& sensor, Micros unix_time)>;
  // Whether the sensor is no longer the gateway's, not even for a late reading of this time.
  using HasLeft = std::function<bool(const std::string& sensor, Micros unix_time)>;

  bool empty() const { return writes_.empty(); }
  std::size_t size() const { return writes_.size(); }
  // The Unix time of the oldest awaited reading, or `never`.
  Micros oldest_time() const;

  // A retry dates its untimed readings anew, so a batch that has no others needs no round kept open.
  // Readings that can still count come first, since a settled one suggests that the retry has been taken.
  void note_refused(const Batch& batch, const std::function<bool(const Batch::Offer&)>& can_count = {});
  // For a write whose body has not been read.
  void note_refused_unread(Micros unix_time) { add({"", unix_time}, {}); }
  // Another host, or this one before it served, has refused those.
  void add_all(const RefusedWrites& others, const IsSettled& is_settled = {});
  // The batch has been judged, which may show that writers are back.
  void note_taken(const Batch& batch, Micros lateness, const IsSettled& is_settled);
  // No write can show that the writer of such a reading is back, since the gateway would not know its sensor.
  // It gets the time for a first retry, and then the lateness.
  void note_departures(const HasLeft& has_left, Micros lateness);
  // The gateway has taken writes for this much longer. A writer that it still refuses after `longest` is
  // given up too.
  void note_service(Micros time, Micros longest);

  // It rises with each change of what is saved.
  std::uint64_t version() const { return version_; }
  // Each wait begins anew after a load.
  Bytes save() const;
  // Throws MalformedInput.
  static RefusedWrites load(ByteView bytes);

 private:
  using Key = std::pair<std::string, Micros>;  // The oldest reading's sensor and time.

  struct Wait {
    Micros length = back_off;
    bool was_retried = false;
    // In time of service: since its last refusal, and since its first.
    Micros waited = 0;
    Micros age = 0;
  };

  void add(Key key, Wait wait);
  void shorten(Wait& wait, Micros time_left);

  std::map<Key, Wait> writes_;
  std::uint64_t version_ = 0;
};

}  // namespace grove::gateway
