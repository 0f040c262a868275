#pragma once

#include <functional>

#include "gateway/journal/journal_disk.h"

namespace grove::journal {

// One host's copy of the journal: its disk, and what is known to be on it.
class Copy {
 public:
  // Keeps the reference. `before_overruling` may read the copy while it still has all committed records.
  explicit Copy(JournalDisk& disk, std::function<void()> before_overruling = {});

  const Roster& roster() const { return contents_.promises.roster; }
  const Term& promised() const { return contents_.promises.term; }
  const std::optional<Signature>& signature() const { return contents_.promises.signature; }
  const Outline& outline() const { return contents_.outline; }
  Position last() const { return outline().last(); }
  LogIndex synced_index() const { return synced_index_; }
  bool is_synced() const { return synced_index_ == last().index; }
  // The furthest that any host is known to have committed. This copy may not reach it.
  const Position& committed() const { return contents_.committed; }
  // The records up to here are this copy's for good.
  LogIndex committed_index() const { return outline().holds(committed()) ? committed().index : 0; }
  bool is_committed(const Position& position) const {
    return position.index <= committed_index() && outline().holds(position);
  }
  Record read(LogIndex index) const;

  void set_roster(const Roster& later);
  void promise(const Term& term);
  void set_signature(std::optional<Signature> signature);
  void note_committed(const Position& position);

  void append(LogIndex index, const Record& record);
  void sync();
  // The last sync has failed for that.
  bool awaits_room() const { return awaits_room_; }
  void drop_from(LogIndex index);
  // The same for records that differ from a primary's. If any was committed, an only copy has gone back or a
  // person has given it up, and this may be the last of it.
  void overrule_from(LogIndex index);
  // The last record stays, and so may others.
  void forget_before(LogIndex index);

 private:
  JournalDisk& disk_;
  std::function<void()> before_overruling_;
  JournalDisk::Contents contents_;
  LogIndex synced_index_;
  bool awaits_room_ = false;
  LogIndex once_committed_index_ = 0;  // The last committed_index() that was not 0.
};

}  // namespace grove::journal
