#pragma once

#include <map>
#include <optional>

#include "protocol/consensus/log_storage.h"
#include "protocol/consensus/replica_status.h"

namespace grove {

// A replica cannot tell that its disk is old, so after every start it learns from its peers what it may
// have promised: their highest term bounds its votes, and their best log bounds its acknowledgments.
class RestartRule {
 public:
  struct Findings {
    Term highest_term = 0;
    LogPosition best_log;
  };

  explicit RestartRule(std::size_t peer_count) : answers_needed_(peer_count) {}

  bool has_answered(ReplicaId peer) const { return answers_.contains(peer); }
  // Whether a replica with this log may have this one's vote. That goes for its own log too.
  bool may_lead(LogPosition log) const { return log >= floor_; }
  LogPosition floor() const { return floor_; }

  // The operator accepts the risk of going by one peer's answer, this once.
  void waive_one_answer() { waived_ = true; }

  void on_answer(ReplicaId peer, std::uint64_t probe_number, Term term, LogPosition log) {
    if (probe_number >= first_probe_number_) answers_[peer] = {term, log};
  }

  // Ends a survey once enough peers have answered, and begins the next. A later survey replaces the
  // floor, which may be an entry that was never synced and that nobody holds any more.
  std::optional<Findings> conclude(Term own_term, std::uint64_t next_probe_number) {
    if (answers_.size() + (waived_ ? 1 : 0) < answers_needed_) return std::nullopt;
    Findings findings{.highest_term = own_term};
    for (const auto& [peer, answer] : answers_) {
      findings.highest_term = std::max(findings.highest_term, answer.highest_term);
      findings.best_log = std::max(findings.best_log, answer.best_log);
    }
    const bool nobody_was_bootstrapped = findings.highest_term == 0;
    if (nobody_was_bootstrapped) return std::nullopt;
    floor_ = findings.best_log;
    answers_.clear();
    waived_ = false;
    first_probe_number_ = next_probe_number;
    return findings;
  }

 private:
  std::size_t answers_needed_;
  bool waived_ = false;
  std::uint64_t first_probe_number_ = 1;
  std::map<ReplicaId, Findings> answers_;
  LogPosition floor_;
};

}  // namespace grove
