#pragma once

#include <vector>

#include "clients/gateway/leases/admission.h"
#include "protocol/source/source.h"

namespace grove::gateway {

// The way of one lease's readings to the collector: it passes and seals rounds, gives its Source what the
// spool has made durable, and takes the verdicts back. A new one goes on from the spool. It does no I/O.
class RoundFeed {
 public:
  // Keeps the admission and the transport.
  RoundFeed(const SpooledLease& lease, Admission& admission, Transport& transport);
  RoundFeed(const RoundFeed&) = delete;
  RoundFeed& operator=(const RoundFeed&) = delete;
  ~RoundFeed() = default;

  Source& source() { return source_; }
  const Source& source() const { return source_; }

  bool has_verdicts() const { return !row_verdicts_.empty() || !supplement_verdicts_.empty(); }
  void take_verdicts(SpooledLease& lease);
  // Requires an attached source. Returns when it next has something to do.
  Micros pass_and_seal(SpooledLease& lease, Instant now);
  void feed_source(SpooledLease& lease);

 private:
  struct SupplementRun {
    std::uint64_t end = 0;
    Verdict verdict = Verdict::saved;
  };

  Round first_unfilled_round(SpooledLease& lease);
  Round limit_by_credit(SpooledLease& lease, Round end) const;

  Admission& admission_;
  std::vector<VerdictRun> row_verdicts_;
  std::vector<SupplementRun> supplement_verdicts_;
  Source source_;
  Round fed_below_;
  std::uint64_t fed_supplements_;
  HeldReading first_unfilled_;
  std::vector<std::uint64_t> row_;
};

}  // namespace grove::gateway
