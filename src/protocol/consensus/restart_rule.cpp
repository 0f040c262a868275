#include "protocol/consensus/restart_rule.h"

#include <algorithm>
#include <utility>

#include "base/history_id.h"

namespace grove {

void RestartRule::on_answer(ReplicaId peer, std::uint64_t probe_number, const Answer& answer) {
  latest_answers_[peer] = answer;
  if (probe_number >= first_probe_number_) answers_[peer] = answer;
}

bool RestartRule::all_are_empty(LogPosition own_log) const {
  for (ReplicaId id = 1; id <= membership_.last_voter(); ++id) {
    const auto answer = answers_.find(id);
    if (id != own_id_ && (answer == answers_.end() || !is_empty(answer->second.log))) return false;
  }
  return is_empty(own_log);
}

bool RestartRule::shows_loss(const Answer& answer, const LogStorage& own) const {
  if (is_empty(answer.log)) return !answer.is_founder;
  // Only the operator cuts the log of a lone replica.
  return !is_lone() && std::max(own.last(), sum_up(0).best_log) < answer.once_reached;
}

bool RestartRule::shows_loss(const LogStorage& own) const {
  return shows_loss({.log = own.last(), .is_founder = own.is_founder(), .once_reached = own.once_reached()},
                    own);
}

bool RestartRule::vouches(const Answer& answer, const LogStorage& own) const {
  if (!answer.unproven) return true;
  // Every log may have been cut.
  if (overridden_) return !is_empty(answer.log) || answer.is_founder;
  return !shows_loss(answer, own) && !shows_loss(own);
}

bool RestartRule::is_vouched_for(const LogStorage& own, unsigned replica_count) const {
  unsigned vouching = one_peer_waived_ || resumed_term_ != 0 ? 1 : 0;
  for (const auto& [peer, answer] : answers_)
    vouching += peer <= replica_count && vouches(answer, own) ? 1 : 0;
  return vouching >= peers_that_must_vouch(replica_count);
}

RestartRule::Findings RestartRule::sum_up(Term own_term) const {
  Findings found{.highest_term = own_term};
  for (const auto& [peer, answer] : answers_) {
    found.highest_term = std::max(found.highest_term, answer.term);
    if (membership_.has(peer)) found.best_log = std::max(found.best_log, answer.log);
  }
  return found;
}

// No entry is ever of such a term, and an election needs a majority of founders.
Term RestartRule::founding_term(const LogStorage& own) const {
  const Term term = sum_up(own.term()).highest_term;
  const bool is_operators = term == std::max(log_origin.term, first_term_of(history_of(term)));
  return is_operators && all_are_empty(own.last()) ? term : 0;
}

std::optional<RestartRule::Findings> RestartRule::conclude(const LogStorage& own,
                                                           std::uint64_t next_probe_number) {
  if (is_lone() ? shows_loss(own)
                : !is_vouched_for(own, membership_.count) || !is_vouched_for(own, membership_.former_count))
    return std::nullopt;
  const Findings findings =
      sum_up(std::max({own.term(), membership_.since.term, std::exchange(resumed_term_, 0)}));
  floor_ = findings.best_log;
  answers_.clear();
  one_peer_waived_ = false;
  first_probe_number_ = next_probe_number;
  return findings;
}

}  // namespace grove
