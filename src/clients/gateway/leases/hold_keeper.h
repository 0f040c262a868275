#pragma once

#include <optional>
#include <vector>

#include "clients/gateway/leases/sealer.h"
#include "clients/gateway/leases/verdict_report.h"
#include "clients/gateway/payloads/batch.h"
#include "clients/gateway/spool/spool.h"

namespace grove::gateway {

// Turns the reports of sensors with `hold_s` into readings in the spool. It does no I/O.
class HoldKeeper {
 public:
  // What became of a report.
  struct Taken {
    bool is_plain = false;  // It is to be treated as a reading of a sensor without a hold.
    std::optional<Verdict> refusal;
  };

  // Keeps the references.
  HoldKeeper(Spool& spool, const Sealer& sealer, VerdictReport& report, std::size_t max_spooled_readings)
      : spool_(spool), sealer_(sealer), report_(report), max_spooled_readings_(max_spooled_readings) {}

  // The lease must bind, and have the sensor.
  Taken take(SpooledLease& lease, const GatewaySensor& sensor, const Batch::Offer& offer, const Batch& batch,
             Instant now);
  // The sensor is dead or bad. The lease need not bind. `horizon` is the latest time that a reading may have.
  void end(SpooledLease& lease, SensorId sensor, const Batch::HoldEnd& end, const RoundClock& clock,
           Micros horizon, Instant now);
  // The sensor has no `hold_s`, but may have had one before an edit.
  void drop(SpooledLease& lease, SensorId sensor, const RoundClock& clock, Instant now);

  // Adds the readings that are due, as far as the spool has room. Rounds before `ended` may be sent. Returns
  // the first round in which a held value has yet to count, or no_round. No round from there on may be
  // sealed.
  Round fill(SpooledLease& lease, Round ended, bool spool_is_full, Instant now);
  // Whether a lease that is leaving has done what it must for its held values.
  static bool lets_go(const SpooledLease& lease);
  // The reports that have had no verdict, and are not among the lease's readings.
  static std::vector<HeldReading> unanswered(const SpooledLease& lease);

  static HoldBequest bequest(const SpooledLease& lease) { return lease.holds().bequest(); }
  // For a lease that binds, and has no held values yet.
  void inherit(SpooledLease& lease, const HoldBequest& bequest);

 private:
  void end_at(SpooledLease& lease, SensorId sensor, HeldValue::Moment at);
  void fill_before(SpooledLease& lease, Round end);
  void report_replaced(Round round, SensorId sensor);

  Spool& spool_;
  const Sealer& sealer_;
  VerdictReport& report_;
  std::size_t max_spooled_readings_;
};

}  // namespace grove::gateway
