#pragma once

#include <map>
#include <optional>

#include "protocol/consensus/log_storage.h"
#include "protocol/consensus/replica_status.h"

namespace grove {

// A replica cannot tell that its disk is old, so after every start it learns from its peers what it may
// have promised: their highest term bounds its votes, and their best log bounds its acknowledgments.
//
// So many members must vouch for it that they include another of every majority that it was part of: two of
// three or four, and three of five. That one remembers, as long as only one disk is lost at a
// time. An empty disk is a loss that shows. So while a replica is empty, another that has yet to be vouched
// for may be a second loss, and neither's word counts for the other. Only a founder is empty without a loss.
// A log that damage has cut is such a loss too, unless another is known to be as long as it was.
class RestartRule {
 public:
  struct Answer {
    Term term = 0;
    LogPosition log;
    bool unproven = false;  // It has yet to meet this rule itself.
    bool is_founder = false;
    LogPosition once_reached;
  };

  struct Findings {
    Term highest_term = 0;
    LogPosition best_log;
  };

  explicit RestartRule(ReplicaId own_id) : own_id_(own_id) {}

  // The newest that this replica or any that has answered knows of. Only its members' answers count.
  void set_membership(const Membership& membership) { membership_ = membership; }

  // Whether a replica with this log may have this one's vote. That goes for its own log too.
  bool may_lead(LogPosition log) const { return log >= floor_; }
  LogPosition floor() const { return floor_; }

  // The operator accepts the risk: this survey needs one peer fewer, and its own loss is no longer held
  // against this replica.
  void override() { one_peer_waived_ = overridden_ = true; }
  bool overridden() const { return overridden_; }
  bool override_is_pending() const { return one_peer_waived_; }
  // This process had met the rule, and has then emptied its disk for a leader of this term. It has promised
  // nothing since, so that is no loss, and it needs one peer fewer.
  void resume_in(Term term) { resumed_term_ = term; }

  void on_answer(ReplicaId peer, std::uint64_t probe_number, const Answer& answer);
  const std::map<ReplicaId, Answer>& answers() const { return answers_; }
  // Also those of surveys that have ended.
  const std::map<ReplicaId, Answer>& latest_answers() const { return latest_answers_; }
  // Every member has answered, and none holds an entry.
  bool all_are_empty(LogPosition own_log) const;
  // If they are, the term in which the operator has told them to begin a log. Otherwise 0.
  Term founding_term(const LogStorage& own) const;
  bool shows_loss(const Answer& answer, const LogStorage& own) const;
  bool shows_loss(const LogStorage& own) const;

  // Ends a survey once enough peers have vouched, and begins the next. A later survey replaces the
  // floor, which may be an entry that was never synced and that nobody holds any more.
  std::optional<Findings> conclude(const LogStorage& own, std::uint64_t next_probe_number);

 private:
  bool vouches(const Answer& answer, const LogStorage& own) const;
  bool is_vouched_for(const LogStorage& own, unsigned replica_count) const;
  bool is_lone() const { return membership_.count == 1; }
  Findings sum_up(Term own_term) const;

  ReplicaId own_id_;
  Membership membership_;
  bool one_peer_waived_ = false;
  bool overridden_ = false;
  Term resumed_term_ = 0;
  std::uint64_t first_probe_number_ = 1;
  std::map<ReplicaId, Answer> answers_;
  std::map<ReplicaId, Answer> latest_answers_;
  LogPosition floor_;
};

}  // namespace grove
