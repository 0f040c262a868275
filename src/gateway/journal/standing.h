#pragma once

#include <set>

#include "gateway/journal/copy.h"
#include "gateway/journal/other_host.h"

namespace grove::journal {

// How far a host may trust its copy. A start trusts nothing, since any disk may be an old one.
class Standing {
 public:
  // Keeps the references.
  Standing(HostName self, const Copy& copy, const OtherHosts& others)
      : self_(std::move(self)), copy_(copy), others_(others) {}

  // Its roster is no older than any that it has acted on. Until then it takes part in nothing.
  bool knows_roster() const { return knows_roster_ && !awaits_strangers_; }
  // Its copy has every committed record, and no record can be committed without it.
  bool is_current() const { return is_current_; }
  // It is the only member, and its copy lacks committed records. No waiting will mend that.
  bool has_lost_only_copy() const;
  // It is the only member, and a spare that may have more does not answer.
  bool awaits_spare() const;
  bool has_heard_keeper() const { return has_heard_keeper_; }
  std::uint64_t question() const { return question_; }

  // A restored keeper may list hosts that are long gone, so only these need to confirm the roster.
  void note_first_hosts();
  void on_connected() { ++question_; }
  void trust_disk() { is_disk_trusted_ = true; }
  // A person has then given up all its copies.
  void set_retired(bool is_retired) { is_retired_ = is_retired; }
  // Before the copy takes it.
  void on_roster(const Roster& later);
  void on_keepers_answer(bool names_newest_roster) {
    has_heard_keeper_ = true;
    knows_roster_ |= names_newest_roster;
  }
  // It has synced all that its primary had when it began to follow.
  void on_caught_up() { is_current_ = copy_.roster().has(self_); }
  // Draws what follows from the others' statuses.
  void review(Micros running_for, HistoryId history);

 private:
  bool must_hear_spares() const;
  bool has_heard_all() const;
  bool is_furthest() const;

  HostName self_;
  const Copy& copy_;
  const OtherHosts& others_;
  std::set<HostName> first_hosts_;
  bool has_heard_keeper_ = false;
  bool is_disk_trusted_ = false;
  bool is_retired_ = false;
  bool knows_roster_ = false;
  bool awaits_strangers_ = false;
  bool is_current_ = false;
  bool was_current_ = false;
  std::uint64_t question_ = 0;
};

}  // namespace grove::journal
