// Which replicas there are, which of them vote, and the steps by which a leader changes that.

#include <fmt/format.h>

#include "base/history_id.h"
#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

// A newcomer that is further behind would hold up the commits that need it.
constexpr Micros longest_lag_of_newcomer = second;

}  // namespace

// An empty disk may have kept the membership of a log that is gone.
void Consensus::load_membership() {
  const bool has_log = !is_empty(storage_.last()) || storage_.is_founder();
  if (settings_.replica_count > 1 && has_log) standing_.membership = storage_.membership();
  follow_membership();
}

void Consensus::set_replica_count(std::uint32_t count, Micros now) {
  set_time(now);
  if (!is_replica_count(count) || (count == 1) != members_.empty())
    throw UserError("only a collector of three replicas or more can change their number");
  settings_.replica_count = count;
  follow_membership();
}

void Consensus::follow_membership() {
  membership_ = standing_.membership;
  if (!membership_.is_known())
    membership_.count = membership_.former_count = membership_.wanted_count = settings_.replica_count;
  restart_rule_.set_membership(membership_);

  const ReplicaId last = std::max(settings_.replica_count, membership_.last_voter());
  for (ReplicaId id = 1; id <= last; ++id) {
    if (id == settings_.id || find_peer(id) != nullptr) continue;
    Member& added = members_.emplace_back(ReplicaLink(settings_.id, id, transport_, storage_, standing_));
    if (leads()) added.feed.emplace(storage_.last().index);
  }
}

// Not while a message is handled, which may be from one of them.
void Consensus::drop_spare_links() {
  while (members_.back().link.peer() > std::max(settings_.replica_count, membership_.last_voter())) {
    members_.back().link.close(now_);
    on_link_lost(members_.back());
    members_.pop_back();
  }
}

void Consensus::adopt_membership(const Membership& membership) {
  storage_.save_membership(membership);
  standing_.membership = membership;
  follow_membership();
  forget_votes();
}

// A new log, a restored one and one of an earlier release have the replicas of the settings. That outranks
// whatever a replica of an earlier history may come back with.
void Consensus::begin_membership() {
  if (members_.empty() || standing_.membership.is_known()) return;
  Membership first = membership_;
  first.since = {first_term_of(history_of(storage_.term())), 0};
  adopt_membership(first);
}

void Consensus::log_membership(Membership next) {
  core_->add_entry();
  append_own({});
  next.since = storage_.last();
  adopt_membership(next);
}

bool Consensus::ask_for(const MembershipWish& wish) {
  if (leading_term() == 0 || !has_room()) return false;
  if (members_.empty()) throw UserError("this collector has only one replica");
  Membership next = membership_;
  next.wanted_count = wish.count.value_or(next.wanted_count);
  if (!next.is_valid()) throw UserError("a running collector can have 3, 4 or 5 replicas");
  if (wish.kept_from_leading) {
    next.kept_from_leading = 0;
    for (const ReplicaId id : *wish.kept_from_leading) {
      if (id == 0 || id > next.wanted_count) throw UserError(fmt::format("there is no replica {}", id));
      next.kept_from_leading |= 1U << id;
    }
  }
  const std::uint32_t all_wanted = (2U << next.wanted_count) - 2;
  next.kept_from_leading &= all_wanted;
  if (next.kept_from_leading == all_wanted)
    throw UserError("no replica would be left to lead: let one of those that stay do that");
  if (next != membership_ || membership_.since.term != tenure_.term) log_membership(next);
  return true;
}

// A change goes on only when every lasting replica has stored the step before. Any restarted replica hears
// one of those, however old its own disk is, and any leader has the vote of one.
ReplicaId Consensus::awaited_by_change() const {
  const auto has_stored = [&](ReplicaId id, LogIndex index) {
    const Member* member = find_peer(id);
    return id == settings_.id || (member != nullptr && stored_by(*member) >= index);
  };
  for (ReplicaId id = 1; id <= last_lasting_replica; ++id) {
    if (!has_stored(id, membership_.since.index)) return id;
  }
  const bool adds_one =
      membership_.former_count == membership_.count && membership_.wanted_count > membership_.count;
  const ReplicaId newcomer = membership_.count + 1;
  const LogIndex needed = std::max(membership_.since.index, tenure_.recent_commit);
  return adds_one && !has_stored(newcomer, needed) ? newcomer : 0;
}

bool Consensus::has_committed_membership() const {
  return leads() && membership_.since.term == tenure_.term && commit_index_ >= membership_.since.index;
}

void Consensus::tend_membership() {
  if (!membership_.is_changing() || leading_term() == 0 || !has_room()) return;
  // An earlier leader may have taken a step that this one has not heard of. This outranks it.
  if (membership_.since.term != tenure_.term) return log_membership(membership_);
  const bool is_ready = has_committed_membership() && awaited_by_change() == 0;
  if (now_ - tenure_.recent_commit_at >= longest_lag_of_newcomer) {
    tenure_.recent_commit = commit_index_;
    tenure_.recent_commit_at = now_;
  }
  if (!is_ready) return;
  Membership next = membership_;
  if (next.former_count != next.count) {
    next.former_count = next.count;
  } else {
    next.count = next.wanted_count > next.count ? next.count + 1 : next.count - 1;
  }
  // A leader that is to leave passes the lead on first.
  if (next.has(settings_.id)) log_membership(next);
}

}  // namespace grove
