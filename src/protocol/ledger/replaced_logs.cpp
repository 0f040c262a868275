#include "protocol/ledger/replaced_logs.h"

#include "protocol/ledger/edit_kinds.h"

namespace grove {

void ReplacedLogs::add(const Ledger& ledger, LogPosition end, const std::optional<LostLog>& note,
                       LogPosition end_put_aside) {
  if (!ledger.campus()) return;
  --unread_;
  if (note) end = std::max(end, end_put_aside);
  if (!newest_ || end > newest_->end)
    newest_ = {end, ledger.founded_unix(), note ? *note : ledger.as_lost(), ledger.campus()};
}

LostLog ReplacedLogs::note_for(const Ledger& backup, LogPosition backup_end, const Campus& installed) const {
  LostLog lost{.is_of_restore = true};
  if (newest_ && newest_->founded_unix == backup.founded_unix() && newest_->end >= backup_end)
    lost = newest_->lost;
  lost.is_whole &= unread_ == 0;
  // A log that was itself restored since the backup may lack edits too.
  if (lost.edits && (unread_ != 0 || lost.edits->history != backup.roll_call().history())) lost.edits.reset();
  // Only a bundle makes rounds wait for such an edit. Without that they wait for a person.
  if (lost.is_whole && has_changed_hands(*backup.campus(), *newest_->campus))
    lost.is_whole = has_changed_hands(*backup.campus(), installed);
  return lost;
}

}  // namespace grove
