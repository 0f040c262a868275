#include "protocol/consensus/restart_rule.h"

#include <algorithm>

#include "base/history_id.h"

namespace grove {
namespace {

constexpr std::size_t peers_that_must_vouch = 2;

}  // namespace

void RestartRule::on_answer(ReplicaId peer, std::uint64_t probe_number, const Answer& answer) {
  if (probe_number >= first_probe_number_) answers_[peer] = answer;
}

bool RestartRule::all_are_empty(LogPosition own_log) const {
  return is_empty(own_log) && answers_.size() == peer_count_ &&
         std::ranges::all_of(answers_, [](const auto& entry) { return is_empty(entry.second.log); });
}

bool RestartRule::vouches(const Answer& answer, LogPosition own_log) const {
  return !answer.unproven || (!is_empty(answer.log) && (!is_empty(own_log) || overridden_));
}

// A founding has the term that the operator gave, until a majority has terms and holds an election. Any other
// term is one that a replacement has learnt from replicas with a log.
bool RestartRule::is_founding(Term own_term, Term highest_term) const {
  if (highest_term == std::max(log_origin.term, first_term_of(history_of(highest_term)))) return true;
  std::size_t with_term = own_term != 0 ? 1 : 0;
  for (const auto& [peer, answer] : answers_) with_term += answer.term != 0 ? 1 : 0;
  return 2 * with_term > peer_count_ + 1;
}

std::optional<RestartRule::Findings> RestartRule::conclude(Term own_term, LogPosition own_log,
                                                           std::uint64_t next_probe_number) {
  Findings findings{.highest_term = own_term};
  std::size_t vouching = one_peer_waived_ ? 1 : 0;
  for (const auto& [peer, answer] : answers_) {
    findings.highest_term = std::max(findings.highest_term, answer.term);
    findings.best_log = std::max(findings.best_log, answer.log);
    if (vouches(answer, own_log)) ++vouching;
  }
  const bool nobody_was_bootstrapped = findings.highest_term == 0;
  if (nobody_was_bootstrapped) return std::nullopt;
  const bool begins_log = all_are_empty(own_log) && is_founding(own_term, findings.highest_term);
  if (vouching < std::min(peers_that_must_vouch, peer_count_) && !begins_log) return std::nullopt;
  floor_ = findings.best_log;
  answers_.clear();
  one_peer_waived_ = false;
  first_probe_number_ = next_probe_number;
  return findings;
}

}  // namespace grove
