// Terms, votes and the election timer.

#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

// The timeout grows while elections fail.
constexpr unsigned max_timeout_multiple = 4;
constexpr unsigned elections_per_multiple = 3;
// A term begins only if a majority is in reach. Its vote then waits for the candidate's disk and the voter's,
// so terms that elect nobody double the timeout. To hand on the lead takes two.
constexpr unsigned usual_terms_without_leader = 2;
constexpr unsigned max_doublings = 5;
// Replicas that all see the leader go at once stand in the order of their numbers, this far apart.
constexpr Micros candidacy_stagger = 15 * millisecond;

}  // namespace

void Consensus::adopt_term(Term term) {
  core_->adopt_term(term);
  follow_core();
}

// Acts on a change of the core's term or role, before any message can tell of it.
void Consensus::follow_core() {
  if (core_->term() == tenure_.term && core_->role() == tenure_.role) return;
  if (core_->term() > storage_.term()) {
    storage_.save_term(core_->term());
    ++terms_without_leader_;
  }
  tenure_ = {.term = core_->term(), .role = core_->role()};
  for (Member& member : members_) {
    member.feed.reset();
    member.probe_answered_in_term = 0;
    member.has_answered_leader = false;
  }
  forget_votes();
  if (!leads()) return delay_election();

  election_at_ = never;
  elections_without_leader_ = terms_without_leader_ = 0;
  tenure_.leader = settings_.id;
  tenure_.elected_at = now_;
  for (Member& member : members_) member.feed.emplace(storage_.last().index);
  append_own({});
  tenure_.opening_index = storage_.last().index;
}

Micros Consensus::election_timeout() const {
  return std::min(patience_.wait(settings_.election_timeout, now_),
                  max_timeout_multiple * settings_.election_timeout);
}

void Consensus::delay_election() {
  const unsigned multiple =
      stands_last() ? max_timeout_multiple
                    : std::min(1 + elections_without_leader_ / elections_per_multiple, max_timeout_multiple);
  const unsigned failed_terms =
      std::max(terms_without_leader_, usual_terms_without_leader) - usual_terms_without_leader;
  const Micros timeout = std::max(multiple * settings_.election_timeout, election_timeout())
                         << std::min(failed_terms, max_doublings);
  election_at_ = now_ + timeout + static_cast<Micros>(random_() % (timeout / 2));
}

void Consensus::hasten_election() {
  if (!stands_last()) election_at_ = std::min(election_at_, now_ + settings_.id * candidacy_stagger);
}

void Consensus::campaign() {
  tenure_.leader = 0;
  const bool log_is_synced = storage_.synced_index() == storage_.last().index;
  if (!log_is_synced) {
    election_at_ = now_ + candidacy_stagger;
    return;
  }
  ++elections_without_leader_;
  delay_election();
  if (!membership_.has(settings_.id) || is_behind_floor() || applier_->is_stuck() || !applier_->is_whole())
    return;
  // Past its pre-vote, libraft begins the next term without another. With no majority in reach that would
  // only lengthen the timeouts, so it goes on asking in this term.
  const auto has_heard = [&](const Member& member) { return member.heard_term == tenure_.term; };
  if (tenure_.vote_request && !holds_for_majority(has_heard)) return;
  core_->on_synced(storage_.last().index);
  tenure_.has_yielded = false;
  forget_votes();
  ask_for_votes(core_->campaign());
}

void Consensus::ask_for_votes(const std::optional<replica_message::VoteRequest>& request) {
  follow_core();
  if (!request) return;
  tenure_.vote_request = request->pre_vote ? std::nullopt : request;
  broadcast(*request);
}

void Consensus::handle(Member& from, const replica_message::VoteRequest& request) {
  const bool has_leader =
      leads() || (tenure_.leader != 0 && now_ - tenure_.leader_heard_at < settings_.election_timeout * 2 / 3);
  const bool granted = !has_leader && applier_->is_whole() && restart_rule_.may_lead(request.last) &&
                       core_->grant(from.link.peer(), request);
  if (granted) {
    delay_election();
    // Two whose pre-votes cross would both begin the term and vote for themselves. So the one with the
    // shorter log, or else the higher number, gives up. It always hears the rival's request before the
    // rival's grant.
    tenure_.has_yielded |=
        request.pre_vote && (storage_.last() < request.last || from.link.peer() < settings_.id);
  } else if (!has_leader && request.last < storage_.last()) {
    // Not only at a pre-vote: a candidate that has passed one begins term after term without another, and
    // each would put off the timers of those that could win.
    hasten_election();
  }
  from.link.send(replica_message::Vote{.pre_vote = request.pre_vote, .granted = granted}, now_);
}

void Consensus::handle(Member& from, const replica_message::Vote& vote) {
  if (core_->role() != RaftCore::Role::candidate || vote.pre_vote != core_->is_in_pre_vote()) return;
  from.has_voted |= vote.granted;
  count_votes();
}

void Consensus::forget_votes() {
  for (Member& member : members_) member.has_voted = false;
}

void Consensus::count_votes() {
  if (core_->role() != RaftCore::Role::candidate || !membership_.has(settings_.id)) return;
  const auto counts = [&](const Member& member) {
    return member.has_voted && (core_->is_in_pre_vote() ? !tenure_.has_yielded : is_fresh(member));
  };
  if (holds_for_majority(counts)) ask_for_votes(core_->on_majority_vote());
}

}  // namespace grove
