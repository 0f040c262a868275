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

  // False if the offer's round takes no reading of its sensor here any more.
  bool can_count(const SensorTable& table, const Batch::Offer& offer) const;

  void add_all(const RefusedWrites& writes);
  void note_taken(const Batch& batch);
  // Call it several times a second. Only the time in which the gateway takes writes counts towards a wait.
  void review(bool takes_writes, bool has_disk_room, Micros now);

 private:
  struct KnownSensor {
    SensorId id = 0;
    bool is_wanted = false;  // Otherwise it has only a seat for late readings.
  };
  using KnownSensors = std::map<std::string_view, KnownSensor>;

  KnownSensors known_sensors() const;
  std::optional<Round> round_at(Micros unix_time) const;
  const Spool::SeatRef* seat_for(SensorId sensor, Micros unix_time) const;
  bool is_settled(SensorId sensor, Micros unix_time) const;
  RefusedWrites::IsSettled settled_test() const;
  RefusedWrites::HasLeft departure_test() const;
  void keep_rounds_open();

  Spool& spool_;
  Sealer& sealer_;
  Micros lateness_;
  RefusedWrites writes_;
  std::uint64_t noted_version_ = 0;
  Micros next_note_ = 0;
  Micros next_look_for_departures_ = 0;
  Micros serves_since_ = never;  // The last review, if the gateway took writes then.
};

}  // namespace grove::gateway
