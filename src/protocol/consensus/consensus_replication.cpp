// The path of an entry: proposed, appended by followers, acknowledged and committed.

#include <fmt/format.h>

#include "base/assert.h"
#include "base/history_id.h"
#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

constexpr std::size_t max_uncommitted_bytes = std::size_t{64} << 20;

LogsDiverge diverged(ReplicaId leader, std::string_view lacks = "does not have") {
  return LogsDiverge{fmt::format(
      "this replica's disk holds committed entries that the leader, replica {}, {}. That follows "
      "an override or a restore. Move its data directory aside and start it again: it will copy the leader",
      leader, lacks)};
}

}  // namespace

std::uint64_t Consensus::leading_term() const {
  return leads() && applied_index() >= tenure_.opening_index ? tenure_.term : 0;
}

bool Consensus::has_room() const {
  return !handover_ && storage_.has_room() && tenure_.uncommitted_bytes < max_uncommitted_bytes &&
         holds_for_majority(can_store);
}

void Consensus::propose(Bytes entry) {
  GROVE_ASSERT(leading_term() != 0);
  GROVE_ASSERT(!entry.empty() && entry.size() <= max_entry_bytes);
  core_->add_entry();
  append_own(std::move(entry));
}

void Consensus::append_own(Bytes content) {
  StoredEntry entry{tenure_.term, std::make_shared<const Bytes>(std::move(content))};
  tenure_.uncommitted_weights.push_back(entry.weight_bytes());
  tenure_.uncommitted_bytes += entry.weight_bytes();
  storage_.append(std::move(entry));
}

void Consensus::hear_leader(const Member& leader) {
  tenure_.leader = leader.link.peer();
  tenure_.leader_heard_at = now_;
  elections_without_leader_ = terms_without_leader_ = 0;
  delay_election();
}

void Consensus::handle(Member& from, const replica_message::Append& append) {
  if (leads() || append.leader_last < commit_index_) throw diverged(from.link.peer());
  const LogIndex previous = append.previous.index;
  const auto turn_down = [&](LogIndex try_after) {
    from.link.send(replica_message::Mismatch{.previous = previous, .try_after = try_after}, now_);
  };
  // The core may have forgotten the terms of committed entries.
  if (previous < commit_index_) {
    hear_leader(from);
    return turn_down(commit_index_);
  }
  const auto outcome = core_->on_append(from.link.peer(), append);
  if (!outcome) throw diverged(from.link.peer());
  follow_core();
  hear_leader(from);
  if (!outcome->matches) {
    return turn_down(previous > storage_.last().index ? storage_.last().index : commit_index_);
  }
  if (outcome->entries_held < append.entries.size()) {
    const LogIndex kept = previous + outcome->entries_held;
    if (kept < storage_.last().index) storage_.truncate_after(kept);
    for (const StoredEntry& entry : std::span(append.entries).subspan(outcome->entries_held)) {
      storage_.append(entry);
    }
  }
  commit_index_ = std::max(commit_index_, core_->commit_index());
  tenure_.leader_commit = append.leader_commit;
  tenure_.matched_index = std::max(tenure_.matched_index, previous + append.entries.size());
  // A disk that is slow must not look like a follower that is gone.
  const bool answer_is_overdue = now_ - tenure_.acknowledged_at >= settings_.election_timeout / 3;
  if (outcome->entries_held == append.entries.size() || answer_is_overdue) tenure_.owes_acknowledgment = true;
}

void Consensus::handle(Member& from, const Checkpoint& checkpoint) {
  const LogPosition position = checkpoint.position;
  if (leads() || position.index <= commit_index_ || !storage_.has_room()) return;
  // A log that holds this entry may hold acknowledged ones after it.
  if (position.index <= storage_.last().index) {
    const std::vector<StoredEntry> own = storage_.read(position.index, 1);
    if (own.empty() || own.front().term == position.term) return;
  }
  // Results outlast the log, and the later history may have lost their readings.
  if (!is_empty(storage_.last()) && history_of(storage_.last().term) < history_of(position.term))
    throw diverged(from.link.peer(), "may never have had");
  storage_.reset(checkpoint);
  commit_index_ = position.index;
  start_core(position);
  hear_leader(from);
  applier_->restore(checkpoint);
}

void Consensus::acknowledge() {
  const LogIndex stored = applier_->is_whole() ? std::min(tenure_.matched_index, storage_.synced_index()) : 0;
  if (stored <= tenure_.acknowledged_index && !tenure_.owes_acknowledgment) return;
  for (Member& member : members_) {
    if (member.link.peer() == tenure_.leader) member.link.send(replica_message::Stored{stored}, now_);
  }
  tenure_.acknowledged_index = stored;
  tenure_.acknowledged_at = now_;
  tenure_.owes_acknowledgment = false;
}

void Consensus::handle(Member& from, const replica_message::Stored& stored) {
  if (!from.feed) return;
  from.feed->on_stored(stored);
  note_answer(from);
}

void Consensus::handle(Member& from, const replica_message::Mismatch& mismatch) {
  if (!from.feed) return;
  from.feed->on_mismatch(mismatch);
  note_answer(from);
}

void Consensus::note_answer(Member& from) {
  from.has_answered_leader = true;
  if (!holds_for_majority(&Member::has_answered_leader)) return;
  core_->on_majority_stored(0);
  for (Member& member : members_) member.has_answered_leader = false;
}

LogIndex Consensus::stored_by(const Member& member) const {
  return is_fresh(member) ? member.feed->stored_index() : 0;
}

void Consensus::advance_commit(LogIndex synced) {
  core_->on_synced(synced);
  if (!leads()) return;
  const auto stored = [&](const Member& member) { return stored_by(member); };
  const LogIndex on_majority = members_.empty() ? 0 : std::min(reached_by_majority(stored), synced);
  if (on_majority >= tenure_.opening_index && on_majority > core_->commit_index()) {
    core_->on_majority_stored(on_majority);
    GROVE_ASSERT(core_->commit_index() == on_majority);
  }
  commit_index_ = std::max(commit_index_, core_->commit_index());
  while (tenure_.uncommitted_weights.size() > storage_.last().index - commit_index_) {
    tenure_.uncommitted_bytes -= tenure_.uncommitted_weights.front();
    tenure_.uncommitted_weights.pop_front();
  }
}

}  // namespace grove
