// Probes and what follows from them: the restart rule and confirmed reads. Also the mending of entries.

#include <utility>

#include "base/history_id.h"
#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

constexpr std::size_t batch_bytes = std::size_t{1} << 20;

// Only committed entries are sure to be the same on two replicas.
std::vector<StoredEntry> committed_part(LogIndex first, std::vector<StoredEntry> entries,
                                        LogIndex commit_index) {
  entries.resize(first > commit_index ? 0 : std::min<std::size_t>(entries.size(), commit_index + 1 - first));
  return entries;
}

// A clock names the history that is wanted, and an earlier one may have been named by a faster clock.
Term term_of_new_history(Term wanted, Term known) {
  const Term least = history_of(known) == 0 ? known : first_term_of(history_of(known) + 1);
  return std::max(wanted, least) + 1;  // The first of a history would found a log.
}

}  // namespace

void Consensus::send_probe() {
  probe_wanted_ = false;
  broadcast(replica_message::Probe{++probe_number_});
}

// Among five, a replica can lose its disk and be vouched for by three that have yet to hear of its last vote
// or acknowledgment. One of those three may then complete that majority. But that one has met the restarted
// replica first, and says so. From then on a peer's word counts only once it has answered a later probe.
void Consensus::note_meeting(Member& from, std::uint64_t meetings) {
  if (!from.meetings) ++standing_.meetings;
  // Among three, the leader or candidate is itself one of the vouchers.
  if (std::exchange(from.meetings, meetings) == meetings || members_.size() < last_lasting_replica) return;
  first_fresh_probe_ = probe_number_ + 1;
  probe_wanted_ = true;
}

// Entries that wait for a full or hung disk were promised to nobody. This replica cannot stand with them, so
// as the others' floor they would leave no candidate.
LogPosition Consensus::log_to_report() {
  const LogIndex synced = storage_.synced_index();
  if (synced == storage_.last().index || (storage_.has_room() && !disk_hangs())) return storage_.last();
  if (synced == storage_.base().index) return storage_.base();
  const std::vector<StoredEntry> entries = storage_.read(synced, 1);
  return entries.empty() ? storage_.last() : LogPosition{entries.front().term, synced};
}

void Consensus::send_report(Member& to, std::uint64_t probe_number) {
  const bool knows_all_commits = leads() && commit_index_ >= tenure_.opening_index;
  const LogPosition log = log_to_report();
  const bool is_excused = restart_rule_.overridden() && !restart_rule_.override_is_pending();
  const bool unproven = recovering() || (!restart_rule_.may_lead(log) && !is_excused);
  to.link.send(replica_message::Report{.probe_number = probe_number,
                                       .unproven = unproven,
                                       .last = log,
                                       .leader_commit = knows_all_commits ? commit_index_ : 0,
                                       .is_founder = storage_.is_founder(),
                                       .once_reached = storage_.once_reached()},
               now_);
}

void Consensus::on_report(Member& from, Term term, const replica_message::Report& report) {
  if (recovering() || is_behind_floor()) {
    restart_rule_.on_answer(from.link.peer(), report.probe_number,
                            {term, report.last, report.unproven, report.is_founder, report.once_reached});
    conclude_survey();
  }
  from.probe_answered = std::max(from.probe_answered, report.probe_number);
  if (!recovering()) count_votes();
  if (recovering() || report.unproven || term != core_->term() || report.probe_number == 0) return;
  from.probe_answered_in_term = report.probe_number;
  if (report.leader_commit != 0) tenure_.leader_report = report;
  confirm_reads();
}

// A majority, with the leader among them, was still in this term after the probe was sent, so no later
// leader had committed anything.
void Consensus::confirm_reads() {
  const std::uint64_t probe_number = reached_by_majority(&Member::probe_answered_in_term);
  if (leading_term() != 0) return reads_.confirm(probe_number, commit_index_);
  if (tenure_.matched_index == 0) return;  // What it has applied may yet prove to be of another log.
  const replica_message::Report& leader = tenure_.leader_report;
  reads_.confirm(std::min(probe_number, leader.probe_number), leader.leader_commit);
}

void Consensus::conclude_survey() {
  if (const Term term = restart_rule_.founding_term(storage_); term != 0 && !storage_.is_founder()) {
    storage_.save_term(term);
    storage_.become_founder();
  }
  const bool is_override = restart_rule_.override_is_pending();
  const auto findings = restart_rule_.conclude(storage_, probe_number_ + 1);
  if (!findings) return;
  // A lone replica wins no election, so its new term is made here.
  const Term term = is_override ? term_of_new_history(override_term_, findings->highest_term)
                                : findings->highest_term + (members_.empty() ? 1 : 0);
  if (!recovering()) {
    if (is_override) adopt_term(term);
    return;
  }
  if (term > storage_.term()) storage_.save_term(term);
  begin_membership();
  start_core(newest_checkpoint_at_start_);
  if (!members_.empty()) hasten_election();
}

void Consensus::found_log() {
  if (storage_.term() == 0) storage_.save_term(log_origin.term);
}

void Consensus::override_restart_rule(Term term) {
  if (!waits_for_peers()) return;
  override_term_ = term;
  restart_rule_.override();
}

void Consensus::skip_to_term(Term term) {
  if (!leads() || term <= storage_.term()) return;
  if (!members_.empty()) return adopt_term(term);
  // A lone replica leads only from its core's start.
  if (storage_.synced_index() != storage_.last().index) return;
  storage_.save_term(term);
  start_core(applier_->applied());
}

void Consensus::start_core(LogPosition committed) {
  RaftCore::Start start{.id = settings_.id,
                        .is_lone = members_.empty(),
                        .term = storage_.term(),
                        .committed = committed,
                        .leader_patience = 3 * settings_.election_timeout};
  for (LogIndex next = committed.index + 1; next <= storage_.last().index;) {
    const std::vector<StoredEntry> entries = storage_.read(next, batch_bytes);
    require_format(!entries.empty(), "the end of the log was damaged after it was opened");
    for (const StoredEntry& entry : entries) start.later_terms.push_back(entry.term);
    next += entries.size();
  }
  core_.emplace(start);
  core_->set_time(now_);
  follow_core();
}

void Consensus::request_mending() {
  const auto damaged = storage_.damaged_index();
  if (!damaged || *damaged > commit_index_) return;
  members_[mending_requests_++ % members_.size()].link.send(replica_message::MendRequest{*damaged}, now_);
}

void Consensus::handle(Member& from, const replica_message::MendRequest& request) {
  if (!from.link.has_credit()) return;
  auto entries = committed_part(request.first, storage_.read(request.first, batch_bytes), commit_index_);
  // No entries means that they have been dropped here.
  if (!entries.empty() || request.first <= storage_.base().index)
    from.link.send(replica_message::Mend{request.first, std::move(entries)}, now_);
}

void Consensus::handle(Member& /*from*/, const replica_message::Mend& mend) {
  if (mend.entries.empty()) {
    if (applier_->is_stuck()) skip_lost_entry(mend.first);
    return;
  }
  storage_.mend(mend.first, committed_part(mend.first, mend.entries, commit_index_));
}

void Consensus::handle(Member& /*from*/, const replica_message::Committed& committed) {
  const LogPosition position = committed.position;
  if (position.index <= commit_index_ || position.index > storage_.synced_index()) return;
  if (leads()) return adopt_term(core_->term() + 1);
  const std::vector<StoredEntry> own = storage_.read(position.index, 1);
  if (tenure_.leader != 0 || own.empty() || own.front().term != position.term) return;
  commit_index_ = position.index;
  start_core(position);
}

// A replay that waits for it goes on from the next checkpoint, and the log then begins there.
void Consensus::skip_lost_entry(LogIndex lost) {
  if (lost > applied_index() + 1 || storage_.damaged_index() != lost) return;
  std::optional<Checkpoint> next;
  for (LogIndex end = commit_index_;;) {
    auto earlier = storage_.load_checkpoint(end);
    if (!earlier || earlier->position.index > end || earlier->position.index <= applied_index()) break;
    end = earlier->position.index - 1;
    next = std::move(earlier);
  }
  if (!next) return;
  storage_.drop_before(next->position.index + 1);
  if (storage_.base() == next->position) applier_->restore(*next);
}

}  // namespace grove
