// What a replica tells the operator. No advice here may lose data without saying so.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "protocol/consensus/consensus.h"

namespace grove {
namespace {

// A replica this far behind is reported as catching up.
constexpr LogIndex max_unremarkable_lag = 4096;

std::string advice_on_loss(ReplicaId replica, LogPosition log) {
  return fmt::format(
      "replica {0} has {1}, so it cannot vouch for replicas that have restarted, nor they for it. {2}, "
      "`grove override` on replica {0} accepts the others' logs, and loses whatever they lack",
      replica,
      is_empty(log) ? "an empty disk" : fmt::format("lost the entries after {} to damage", log.index),
      is_empty(log) ? "Bring back its disk. If that is gone for good"
                    : "No replica that answers has them all. If no other disk or backup does");
}

}  // namespace

std::string Consensus::what_it_waits_for() const {
  if (restart_rule_.all_are_empty(storage_.last())) {
    return "no replica holds a log: bring back their disks or restore a backup. If there never was one, "
           "`grove found` begins it. `grove bootstrap` starts again with no results";
  }
  std::vector<ReplicaId> silent;
  std::map<ReplicaId, LogPosition> with_loss;
  const bool own_loss_counts = restart_rule_.shows_loss(storage_) && !restart_rule_.overridden();
  for (const Member& member : members_) {
    if (!membership_.has(member.link.peer())) continue;
    // After an override, each survey may end as soon as it has its answers.
    const auto& answers = restart_rule_.overridden() && member.link.connected()
                              ? restart_rule_.latest_answers()
                              : restart_rule_.answers();
    const auto answer = answers.find(member.link.peer());
    if (answer == answers.end()) {
      silent.push_back(member.link.peer());
    } else if (answer->second.unproven && restart_rule_.shows_loss(answer->second, storage_)) {
      // An override of one empty replica does nothing for another.
      if (!is_empty(answer->second.log) || !is_empty(storage_.last()))
        with_loss[member.link.peer()] = answer->second.log;
    } else if (answer->second.unproven && own_loss_counts) {
      with_loss[settings_.id] = storage_.last();
    }
  }
  std::vector<std::string> reasons;
  if (!silent.empty()) {
    reasons.push_back(fmt::format(
        "waiting for replica {} to answer: a replica cannot tell whether its disk is old until {} others "
        "vouch for it. Start that replica with its own disk. If the disk is gone for good, `grove override` "
        "on replica {} goes on without it, and loses whatever only it held. `grove override --all` does that "
        "on every replica that waits",
        fmt::join(silent, " or "), peers_that_must_vouch(membership_.last_voter()) == 2 ? "two" : "three",
        settings_.id));
  }
  for (const auto& [replica, log] : with_loss) reasons.push_back(advice_on_loss(replica, log));
  return fmt::format("{}", fmt::join(reasons, "; also, "));
}

bool Consensus::is_catching_up() const {
  return is_behind_floor() ||
         std::max(commit_index_, tenure_.leader_commit) > applied_index() + max_unremarkable_lag;
}

bool Consensus::could_lead() const {
  return !recovering() && !is_catching_up() && !applier_->is_stuck() && storage_.has_room() &&
         !disk_hangs() && membership_.prefers_as_leader(settings_.id);
}

std::string Consensus::trouble() const {
  if (recovering() && members_.empty() && !restart_rule_.shows_loss(storage_)) return "starting";
  if (standing_.membership.is_known() && !membership_.has(settings_.id) &&
      settings_.id > membership_.wanted_count)
    return fmt::format("it is none of the collector's {} replicas, and has no vote", membership_.count);
  if (std::string reason = waits_for_peers() ? what_it_waits_for() : ""; !reason.empty()) return reason;
  if (!storage_.has_room())
    return "its disk is full or failing: make room, but delete nothing in its data directory";
  if (disk_hangs()) return "its disk does not answer: no write has ended for several seconds";
  if (const auto damaged = storage_.damaged_index()) {
    return fmt::format("entry {} is damaged on its disk: {}", *damaged,
                       members_.empty() ? "restore a backup if the replica does not get past it"
                                        : "fetching it from another replica");
  }
  if (tenure_.leader == 0) {
    return fmt::format("no leader is known: {} replicas must be up and reach each other",
                       majority_of(membership_.last_voter()));
  }
  if (leads() && !handover_ && !has_room())
    return "too few other replicas can store entries: they are full, slow or away";
  if (is_catching_up()) {
    return fmt::format("catching up: at entry {} of at least {}", applied_index(),
                       std::max({commit_index_, tenure_.leader_commit, restart_rule_.floor().index}));
  }
  return {};
}

ReplicaStatus Consensus::status() const {
  constexpr std::array role_names{"follower", "candidate", "leader"};
  ReplicaStatus status{.id = settings_.id,
                       .role = core_ ? role_names.at(static_cast<std::size_t>(core_->role())) : "recovering",
                       .leader = tenure_.leader,
                       .term = storage_.term(),
                       .first_index = storage_.base().index + 1,
                       .last_index = storage_.last().index,
                       .commit_index = commit_index_,
                       .applied_index = applied_index(),
                       .has_room = storage_.has_room(),
                       .trouble = trouble(),
                       .membership = membership_,
                       .membership_is_committed = has_committed_membership(),
                       .awaited_by_change = leads() && membership_.is_changing() ? awaited_by_change() : 0};
  for (const Member& member : members_) {
    status.peers.push_back({.id = member.link.peer(),
                            .connected = member.link.connected(),
                            .has_room = member.link.peer_has_room(),
                            .stored_index = member.feed ? member.feed->stored_index() : 0,
                            .bulletin = member.bulletin});
  }
  return status;
}

}  // namespace grove
