#include "results/entry_cells.h"

#include "protocol/collector/collector_host.h"
#include "results/accepted_partials.h"
#include "store/marks.h"
#include "store/partial_cells.h"

namespace grove {

void add_entry(store::Batch& batch, const AppliedEntry& applied, const LogEntry& entry) {
  const auto is_rejected = [&](std::uint32_t position) {
    return std::ranges::binary_search(applied.rejected, position);
  };
  for_each_accepted_partial(entry, is_rejected, [&](const Partial& partial) {
    if (partial.is_withdrawn) {  // WITHDRAWALS
      Partial plain = partial;
      plain.is_withdrawn = false;
      return batch.withdraw([&] { store::add_partial(batch, plain); });
    }
    store::add_partial(batch, partial);
    store::add_marks(batch, partial);
  });
}

store::Entry store_entry(LogIndex index, Micros unix_time, const Ledger& ledger) {
  const Micros retention = ledger.campus() ? ledger.campus()->retention : 0;
  return {index,
          unix_time,
          ledger.clock(),
          {.rounds = retention == 0 ? never : retention},
          std::max(ledger.final_below(), std::min(ledger.present(), ledger.readings_end()))};
}

}  // namespace grove
