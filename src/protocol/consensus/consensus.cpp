#include "protocol/consensus/consensus.h"

#include <utility>

#include "base/assert.h"

namespace grove {
namespace {

constexpr Micros ticks_per_election_timeout = 6;
constexpr Micros longest_sync = 5 * second;
// A replica that is outdone or replaying is elected only if no other can be, and should then bring the others
// up to date.
constexpr Micros shortest_outdone_tenure = 3 * second;

}  // namespace

Consensus::Consensus(ConsensusSettings settings, Transport& transport, LogStorage& storage)
    : settings_(settings),
      transport_(transport),
      storage_(storage),
      random_(settings_.seed),
      restart_rule_(settings_.id) {
  if (!is_replica_count(settings_.replica_count)) throw UserError("a collector has 1, 3, 4 or 5 replicas");
  GROVE_ASSERT(storage_.synced_index() == storage_.last().index);
  load_membership();
}

void Consensus::start(LogApplication& application, LogIndex newest_restorable) {
  GROVE_ASSERT(!applier_);
  applier_.emplace(application, storage_, settings_.checkpoints);
  auto checkpoint = storage_.load_checkpoint(storage_.last().index);
  if (checkpoint) newest_checkpoint_at_start_ = checkpoint->position;
  commit_index_ = newest_checkpoint_at_start_.index;
  if (commit_index_ > newest_restorable) {
    checkpoint = storage_.load_checkpoint(std::max(newest_restorable, storage_.base().index));
  }
  if (checkpoint) applier_->restore(*checkpoint);
}

Consensus::Member* Consensus::find(ConnectionId connection) {
  for (Member& member : members_) {
    if (member.link.owns(connection)) return &member;
  }
  return nullptr;
}

const Consensus::Member* Consensus::find_peer(ReplicaId id) const {
  const auto found = std::ranges::find(members_, id, [](const Member& member) { return member.link.peer(); });
  return found == members_.end() ? nullptr : &*found;
}

void Consensus::set_time(Micros now) {
  now_ = now;
  if (core_) core_->set_time(now);
}

void Consensus::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  set_time(now);
  for (Member& member : members_) {
    if (peer.role != Peer::Role::replica || peer.name != std::to_string(member.link.peer())) continue;
    member.link.on_connected(connection, now);
    member.meetings.reset();
    member.probe_answered = 0;
    member.has_voted = false;
    if (!bulletin_.content.empty()) member.link.send(bulletin_, now);
    if (leads()) member.feed.emplace(storage_.last().index);
    probe_wanted_ = true;
    return;
  }
  transport_.close(connection);
}

void Consensus::on_bytes(ConnectionId connection, ByteView bytes, Micros now) try {
  set_time(now);
  Member* member = find(connection);
  if (member == nullptr) return;
  for (const auto& message : member->link.receive(bytes, now)) {
    // A leader that has stepped down owes no heartbeats, and speaks in a later term.
    if (message.term == member->led_term) patience_.on_delay(now - member->heard_at - tick_gap(), now);
    dispatch(*member, message);
    member->led_term = tenure_.leader == member->link.peer() ? std::optional(tenure_.term) : std::nullopt;
    member->heard_at = now;
  }
} catch (const MalformedInput& error) {
  // The link has dealt with the peer's bytes, so these were the disk's. The transport would only drop the
  // connection, and the core would go on with a log that the disk does not have.
  throw UserError(std::string("cannot read this replica's own data: ") + error.what());
}

void Consensus::on_closed(ConnectionId connection, Micros now) {
  set_time(now);
  Member* member = find(connection);
  if (member == nullptr) return;
  member->link.on_closed(now);
  member->led_term.reset();
  on_link_lost(*member);
}

// A killed leader's connections close long before its silence would show.
void Consensus::on_link_lost(const Member& member) {
  if (tenure_.leader != member.link.peer()) return;
  tenure_.leader = 0;
  hasten_election();
}

void Consensus::dispatch(Member& from, const replica_message::Message& message) {
  from.heard_term = message.term;
  note_meeting(from, message.standing.meetings);
  const Membership& theirs = message.standing.membership;
  if (theirs.is_known() && (!standing_.membership.is_known() || theirs > membership_))
    adopt_membership(theirs);
  // A peer that is recovering may know a membership of a later term than its own.
  const Term term = std::max(message.term, membership_.since.term);
  if (core_ && term > core_->term()) adopt_term(term);
  std::visit(
      [&]<class Body>(const Body& body) {
        if constexpr (std::is_same_v<Body, replica_message::Probe>) {
          send_report(from, body.number);
        } else if constexpr (std::is_same_v<Body, replica_message::Report>) {
          on_report(from, message.term, body);
        } else if constexpr (std::is_same_v<Body, replica_message::Bulletin>) {
          from.bulletin = body.content;
        } else if (core_ && message.term == core_->term()) {
          handle(from, body);
        } else if constexpr (std::is_same_v<Body, replica_message::Aside>) {
          // An upgraded replica may need another's results before it has a log.
          if (!core_ && std::min(message.term, storage_.term()) == 0) handle(from, body);
        }
      },
      message.body);
}

void Consensus::broadcast(const replica_message::Body& body) {
  for (Member& member : members_) member.link.send(body, now_);
}

void Consensus::send_aside(ReplicaId peer, const Bytes& content) {
  for (Member& member : members_) {
    if (peer == 0 || peer == member.link.peer()) member.link.send(replica_message::Aside{content}, now_);
  }
}

void Consensus::handle(Member& from, const replica_message::Aside& aside) {
  if (take_aside_) take_aside_(from.link.peer(), aside.content);
}

Micros Consensus::poll(Micros now) {
  set_time(now);
  if (members_.empty() && !core_) conclude_survey();
  if (!members_.empty() && now >= tick_at_) tick();
  if (probe_wanted_) send_probe();
  Micros next = members_.empty() ? never : tick_at_;
  if (!core_) return next;

  const LogIndex synced = storage_.synced_index();
  advance_commit(synced);
  acknowledge();
  for (Member& member : members_) {
    if (member.feed) next = std::min(next, member.feed->pump(member.link, storage_, commit_index_, now));
  }
  if (now >= election_at_) campaign();
  if (applier_->apply_through(std::min(commit_index_, synced))) next = now;
  tend_handover();
  core_->forget_through(applier_->checkpointed());
  // Nobody has heard of what a lone replica has yet to apply.
  if (members_.empty() && leading_term() != 0) reads_.confirm(probe_number_, applied_index());
  reads_.on_applied(applied_index());
  return std::min(next, election_at_);
}

Micros Consensus::tick_gap() const { return settings_.election_timeout / ticks_per_election_timeout; }

void Consensus::tick() {
  tick_at_ = now_ + tick_gap();
  drop_spare_links();
  standing_.would_lead = could_lead() && !stands_last() && applier_->is_whole();
  for (Member& member : members_) {
    member.link.maintain(now_);
    if (member.link.needs_keepalive(now_)) send_report(member, 0);
    if (member.feed) member.feed->request_heartbeat();
  }
  if (waits_for_peers() || reads_.needs_confirmation()) probe_wanted_ = true;
  if (recovering()) return;
  request_mending();
  if (!applier_->is_whole()) broadcast(replica_message::Committed{applier_->applied()});
  watch_disk();
  // A slow sync of the term can outlast the connection.
  if (tenure_.vote_request) broadcast(*tenure_.vote_request);
  if (!leads()) return;
  core_->check_majority();
  follow_core();
  if (leads() && should_step_down()) adopt_term(core_->term() + 1);
  if (!leads()) return;
  leave_lead_to_preferred();
  tend_membership();
}

void Consensus::watch_disk() {
  const LogIndex synced = storage_.synced_index();
  if (std::exchange(synced_at_last_tick_, synced) != synced) disk_busy_since_ = never;
  disk_busy_since_ = synced == storage_.last().index ? never : std::min(disk_busy_since_, now_);
  const bool has_applied = std::exchange(applied_at_last_tick_, applied_index()) != applied_index();
  application_busy_since_ =
      has_applied || applier_->can_apply() ? never : std::min(application_busy_since_, now_);
}

bool Consensus::disk_hangs() const { return disk_busy_since_ <= now_ - longest_sync; }

bool Consensus::application_hangs() const { return application_busy_since_ <= now_ - longest_sync; }

bool Consensus::should_step_down() const {
  if (!membership_.has(settings_.id)) return true;
  // Until its first entry is committed, no other may have a log that could win.
  const bool replays_in_vain = is_catching_up() && commit_index_ >= tenure_.opening_index;
  if (((is_outdone_ && !handover_) || replays_in_vain) &&
      now_ - tenure_.elected_at >= shortest_outdone_tenure)
    return true;
  if (!storage_.has_room() || applier_->is_stuck() || application_hangs())
    return holds_for_majority(can_store, Own::nothing);
  const auto is_ahead = [&](const Member& member) {
    return member.link.peer_has_room() && member.feed->stored_index() > storage_.synced_index();
  };
  return disk_hangs() && holds_for_majority(is_ahead, Own::nothing);
}

std::uint64_t Consensus::begin_read() {
  probe_wanted_ = true;
  reads_.begin(probe_number_ + 1);
  return probe_number_ + 1;
}

}  // namespace grove
