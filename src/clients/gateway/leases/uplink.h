#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "clients/gateway/leases/admission.h"
#include "protocol/source/source.h"

namespace grove::gateway {

// What the uplinks need from the process or the simulator around them.
class UplinkHost {
 public:
  virtual ~UplinkHost() = default;

  virtual Micros unix_time() = 0;
  virtual std::uint64_t new_token() = 0;
  // The spool needs a write. Once that has ended, the uplinks whose leases it changed must be polled.
  virtual void request_write() = 0;
  // The collector's campus is, or may be, newer than the gateway's.
  virtual void request_campus() = 0;
  virtual void note(SegmentId segment, const std::string& text) = 0;
};

// Holds one segment's lease, one after another: it passes and seals rounds, gives its Source what the spool
// has made durable, and takes the verdicts back. It does no I/O.
class Uplink final : public Machine {
 public:
  // Keeps the references. It locks `guard` whenever it uses the admission.
  Uplink(SegmentId segment, Admission& admission, std::mutex& guard, UplinkHost& host, Transport& transport)
      : segment_(segment), admission_(admission), guard_(guard), host_(host), transport_(transport) {}

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  // Throws UserError if the collector has had more under the lease than the spool knows of.
  Micros poll(Micros now) override;

 private:
  struct SupplementRun {
    std::uint64_t end = 0;
    Verdict verdict = Verdict::saved;
  };

  Micros exchange(Instant now);
  void leave_if_due(SpooledLease& lease, Instant now);
  LeaseTerms terms_for(std::uint64_t token, std::vector<SensorId> sensors) const;
  SpooledLease* open_lease(Instant now);
  void start_source(SpooledLease& lease);
  void follow_collector(SpooledLease& lease, Instant now);
  void refuse_stale_spool(const SpooledLease& lease) const;
  void take_verdicts(SpooledLease& lease);
  void end_lease(SpooledLease& lease, Instant now);
  Micros pass_and_seal(SpooledLease& lease, Instant now);
  Round first_unfilled_round(SpooledLease& lease);
  Round limit_by_credit(SpooledLease& lease, Round end) const;
  void feed_source(SpooledLease& lease);
  void say_goodbye(SpooledLease& lease);

  SegmentId segment_;
  Admission& admission_;
  std::mutex& guard_;
  UplinkHost& host_;
  Transport& transport_;
  Micros next_request_at_ = 0;

  // These last as long as one Source.
  std::optional<Source> source_;
  std::vector<VerdictRun> row_verdicts_;
  std::vector<SupplementRun> supplement_verdicts_;
  Round fed_below_ = 0;
  std::uint64_t fed_supplements_ = 0;
  bool was_attached_ = false;
  bool has_bequeathed_ = false;
  HeldReading first_unfilled_;
  std::vector<std::uint64_t> row_;
};

}  // namespace grove::gateway
