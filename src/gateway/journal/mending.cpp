#include "gateway/journal/mending.h"

namespace grove::journal {
namespace {

constexpr std::size_t usual_patch_bytes = std::size_t{1} << 20;

void append_all(Copy& copy, LogIndex index, const std::vector<Record>& records) {
  for (const Record& record : records) {
    require_format(
        index < no_round && record.term <= copy.promised() && copy.outline().can_add({record.term, index}),
        "a record is out of order");
    copy.append(index++, record);
  }
}

}  // namespace

Patch patch_for(const Lack& lack, const Copy& copy, JournalDisk& disk) {
  Patch patch{lack.last, std::max(lack.last.index + 1, copy.outline().first_index())};
  if (lack.last.index != 0 && !copy.outline().holds(lack.last)) return patch;
  if (lack.last == copy.last()) patch.debris = disk.debris();
  std::size_t bytes = 0;
  for (LogIndex index = patch.first_index; index <= copy.last().index && bytes < usual_patch_bytes; ++index)
    bytes += sizeof(Record) + patch.records.emplace_back(copy.read(index)).content.size();
  return patch;
}

void mend(Copy& copy, JournalDisk& disk, const Patch& patch) {
  if (patch.last != copy.last()) return;
  append_all(copy, patch.first_index, patch.records);
  if (const auto spliced = patch.debris.empty() ? std::nullopt : disk.splice(patch.debris))
    append_all(copy, copy.last().index + 1, {*spliced});
  for (auto own = disk.set_aside_after(copy.last()); !own.empty(); own = disk.set_aside_after(copy.last()))
    append_all(copy, copy.last().index + 1, own);
  copy.sync();
}

}  // namespace grove::journal
