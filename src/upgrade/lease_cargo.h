#pragma once

#include "gateway/admission/converted_lease.h"
#include "upgrade/old_spool/settle.h"

namespace grove::upgrade {

// What an old lease has yet to deliver. The log may have any of its fixed rows and supplements, so each
// reading keeps its row or its number, and the collector leaves out what it has. The cells of held sensors
// that were amended, or that a restore may have taken out of the log, follow under new numbers.
struct LeaseCargo {
  gateway::RowStore rows;
  std::vector<Addition> additions;
  gateway::SentBeforeUpgrade sent;  // From `rows_end` on.
};

// A repeat that was given under a former id has that one's scale, and says how many ids back that is.
struct RepeatSteps {
  static constexpr int value_bits = 54;

  explicit RepeatSteps(std::uint64_t packed)
      : ids_back(packed >> value_bits), value(packed % (std::uint64_t{1} << value_bits)) {}

  std::uint64_t ids_back;
  std::uint64_t value;
};

// Only the first `sent_supplements` of the lease's may have been sent.
LeaseCargo cargo_of(const old::SpooledLease& lease, std::size_t sent_supplements,
                    std::span<const old::HeldRun> held);

}  // namespace grove::upgrade
