#include "gateway/journal/copy.h"

#include "base/assert.h"

namespace grove::journal {
namespace {

bool is_given_up(const Position& position, const Roster& roster) {
  return position.term.roster < roster.given_up_before;
}

}  // namespace

Copy::Copy(JournalDisk& disk, std::function<void()> before_overruling)
    : disk_(disk),
      before_overruling_(std::move(before_overruling)),
      contents_(disk.recover()),
      synced_index_(last().index) {
  once_committed_index_ = committed_index();
  // Damage can leave promises that are older than the records.
  contents_.promises.term = std::max(promised(), last().term);
  if (is_given_up(committed(), roster())) contents_.committed = {};
  note_committed(roster().committed);
}

Record Copy::read(LogIndex index) const {
  GROVE_ASSERT(index >= outline().first_index() && index <= last().index);
  return disk_.read(index);
}

void Copy::set_roster(const Roster& later) {
  GROVE_ASSERT(later.revision > roster().revision);
  contents_.promises.roster = later;
  if (signature() && signature()->roster < later.given_up_before) contents_.promises.signature.reset();
  disk_.save(contents_.promises);
  if (is_given_up(committed(), later)) contents_.committed = {};
}

void Copy::promise(const Term& term) {
  GROVE_ASSERT(term >= promised() && term.roster == roster().revision);
  if (term == promised()) return;
  contents_.promises.term = term;
  disk_.save(contents_.promises);
}

void Copy::set_signature(std::optional<Signature> signature) {
  contents_.promises.signature = std::move(signature);
  disk_.save(contents_.promises);
}

void Copy::note_committed(const Position& position) {
  if (position <= committed() || is_given_up(position, roster())) return;
  contents_.committed = position;
  once_committed_index_ = std::max(once_committed_index_, committed_index());
  disk_.mark_committed(position);
}

void Copy::append(LogIndex index, const Record& record) {
  contents_.outline.add({record.term, index});
  disk_.append(index, record);
}

void Copy::sync() {
  awaits_room_ = !is_synced() && !disk_.sync();
  if (!awaits_room_) synced_index_ = last().index;
}

void Copy::drop_from(LogIndex index) {
  if (index > last().index) return;
  disk_.drop_from(index);
  contents_.outline.drop_from(index);
  synced_index_ = std::min(synced_index_, last().index);
  once_committed_index_ = std::min(once_committed_index_, last().index);
}

void Copy::overrule_from(LogIndex index) {
  if (index <= once_committed_index_) {
    if (before_overruling_) before_overruling_();
    disk_.set_aside_from(std::max(index, outline().first_index()));
  }
  drop_from(index);
}

void Copy::forget_before(LogIndex index) {
  index = std::min(index, synced_index_);
  if (index > outline().first_index()) contents_.outline.forget_before(disk_.forget_before(index));
}

}  // namespace grove::journal
