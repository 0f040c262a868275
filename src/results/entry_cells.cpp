#include "results/entry_cells.h"

#include "protocol/collector/collector_host.h"
#include "results/accepted_partials.h"
#include "results/repeat_cells.h"
#include "store/marks.h"

namespace grove {
namespace {

void add_entry(store::Batch& batch, const AppliedEntry& applied, const LogEntry& entry, Round final_below) {
  for_each_accepted_partial(entry, applied.rejected, [&](const Partial& partial) {
    batch.add(partial);
    if (partial.shift != 0) return;
    store::add_marks(batch, partial);
    store::add_wave_marks(batch, partial, final_below);
  });
}

store::Entry store_entry(LogIndex index, Micros unix_time, const Ledger& ledger) {
  // Retention goes by this, so no sender may take it ahead of the clock. A replay does so by finality.
  const Round clock_round = ledger.campus() ? ledger.clock().round_at(unix_time) : 0;
  return {index, unix_time, ledger.clock(),
          ledger.campus() ? retention_of(*ledger.campus()) : store::Retention(),
          std::max(ledger.final_below(), std::min({ledger.present(), ledger.readings_end(), clock_round}))};
}

}  // namespace

store::Retention retention_of(const Campus& campus) {
  const auto time = [](Micros setting) { return setting == 0 ? never : setting; };
  return {time(campus.retention), time(campus.minute_retention), time(campus.hour_retention)};
}

store::Entry append_entry(store::Store& blocks, const AppliedEntry& applied, const LogEntry& entry,
                          const Ledger& ledger, Round final_below,
                          std::shared_ptr<const store::Summarizer> summarizer) {
  store::Entry stored = store_entry(applied.index, entry.unix_time, ledger);
  stored.summarizer = std::move(summarizer);
  const bool is_taken = blocks.append(stored, [&](store::Batch& batch) {
    add_entry(batch, applied, entry, final_below);
    if (!applied.repeats.empty()) add_repeats(batch, applied.repeats, *ledger.campus());
  });
  GROVE_ASSERT(is_taken);
  return stored;
}

}  // namespace grove
