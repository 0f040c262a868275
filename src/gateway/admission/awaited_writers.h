#pragma once

#include "gateway/admission/refused_writes.h"
#include "gateway/admission/sealer.h"
#include "gateway/spool/spool.h"

namespace grove::gateway {

// A primary's refused writes. It keeps their rounds from being sealed, and notes them in the journal, so that
// the wait outlasts a restart or a takeover.
class AwaitedWriters {
 public:
  // Keeps the references. Throws MalformedInput.
  AwaitedWriters(Spool& spool, Sealer& sealer, Micros lateness);

  std::size_t write_count() const { return writes_.size(); }

  // Whether the sensor's round at this time takes no reading any more, since it has one or is sealed.
  bool is_settled(SensorId sensor, Micros unix_time) const;

  void add_all(const RefusedWrites& writes);
  void note_taken(const Batch& batch);
  // Call it several times a second. Only the time in which the gateway takes writes counts towards a wait.
  void review(bool takes_writes, bool has_disk_room, Micros now);

 private:
  RefusedWrites::IsSettled settled_test() const;
  void keep_rounds_open();

  Spool& spool_;
  Sealer& sealer_;
  Micros lateness_;
  RefusedWrites writes_;
  std::uint64_t noted_version_ = 0;
  Micros next_note_ = 0;
  Micros serves_since_ = never;  // The last review, if the gateway took writes then.
};

}  // namespace grove::gateway
