#include "admin/upkeep/stored_ledger.h"

#include "io/storage/disk_log.h"

namespace grove {

Ledger stored_ledger(const std::filesystem::path& data_dir,
                     const std::function<bool(const Ledger&)>& is_enough) {
  DiskLog log(data_dir, storage::OnLoss::refuse);
  Ledger ledger;
  EntryReader reader;
  LogIndex first = log.first_index();
  if (const std::optional<Checkpoint> checkpoint = log.load_checkpoint(log.last().index)) {
    ByteReader in(checkpoint->state);
    ledger.load_checkpoint(in);
    reader.load(in);
    first = checkpoint->position.index + 1;
  }
  log.read(first, log.last().index + 1, [&](LogIndex, ByteView bytes) {
    if (is_enough && is_enough(ledger)) return;
    const LogEntry entry = reader.read(bytes);
    ledger.enter_term(entry.term, entry.unix_time);
    for (const Command& command : entry.commands) ledger.apply(command, entry.unix_time);
    ledger.finish_entry(entry.opens_chapter, entry.unix_time);
  });
  return ledger;
}

}  // namespace grove
