#include "nodes/api/copy_health.h"

#include "nodes/api/restore_health.h"

namespace grove {

CopyHealth::CopyHealth(const Ledger& ledger, std::size_t segment_count) {
  const auto add = [](std::vector<SegmentId>& list, SegmentId segment) {
    if (list.empty() || list.back() != segment) list.push_back(segment);
  };
  for (const auto& [key, account] : ledger.seats().accounts()) {
    const auto entry = ledger.journals().all().find(key.journal);
    if (key.segment >= segment_count || account.leases.empty() || entry == ledger.journals().all().end())
      continue;
    if (!journals.empty() && journals.back().segment == key.segment) {
      for (const JournalId journal : {journals.back().journal, key.journal})
        names[journal] = gateway_text(journal, ledger);
    }
    journals.push_back(key);
    if (entry->second.keeper.roster().members.size() > 1) add(with_two_copies, key.segment);
    if (entry->second.keeper.roster().members.size() != 1) continue;
    add(with_one_copy, key.segment);
    if (entry->second.has_lost_copy) add(with_lost_copy, key.segment);
  }
}

std::vector<JournalId> CopyHealth::journals_of(SegmentId segment) const {
  std::vector<JournalId> found;
  for (const SeatBook::Key key : std::ranges::equal_range(journals, segment, {}, &SeatBook::Key::segment))
    found.push_back(key.journal);
  return found;
}

}  // namespace grove
