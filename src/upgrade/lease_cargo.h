#pragma once

#include "gateway/spool/cargo.h"
#include "upgrade/old_spool/spool.h"

namespace grove::upgrade {

// What an old lease has yet to deliver. The log may have any of its fixed rows and supplements, so each
// reading keeps its row or its number, and the collector leaves out what it has.
struct LeaseCargo {
  gateway::RowStore rows;
  std::vector<Addition> additions;
  // Acknowledged values that were to replace a repeat which cannot be withdrawn.
  std::vector<old::Reading> displaced;
};

// Whether the log is sure to have the repeat in the series of the lease's own id.
using CanWithdraw = std::function<bool(const old::Reading&)>;

// Only the first `sent_supplements` of the lease's may have been sent.
LeaseCargo cargo_of(const old::SpooledLease& lease, std::size_t sent_supplements,
                    const CanWithdraw& can_withdraw);

}  // namespace grove::upgrade
