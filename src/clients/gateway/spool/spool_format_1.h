#pragma once

#include <vector>

#include "clients/gateway/spool/spooled_lease.h"
#include "model/campus/campus.h"

namespace grove::gateway {

// What a spool of format 1 held. Its lease binds once the gateway attaches with the same token.
struct FormerSpool {
  LeaseTerms terms;
  LeaseProgress progress;
  std::vector<HeldReading> readings;
  std::vector<std::uint64_t> receipts;
};

// Throws MalformedInput, or UserError if the campus never had the spool's sensors.
FormerSpool read_format_1(const std::vector<Bytes>& records, const Campus& campus);

[[noreturn]] void refuse_foreign_spool();

}  // namespace grove::gateway
