#include "consensus/cluster.h"

#include <gtest/gtest.h>

#include <ranges>
#include <utility>

namespace grove::testing {

ConnectionId Cluster::Replica::dial(const Peer& peer) {
  const ConnectionId connection = cluster.next_connection_;
  cluster.next_connection_ += 2;
  const ReplicaId other = std::stoul(peer.name);
  cluster.ends_[connection] = {id, other};
  if (!cluster[other].consensus) {
    cluster.post(connection, EventKind::closed);
    return connection;
  }
  cluster.ends_[connection ^ 1] = {other, id};
  cluster.post(connection, EventKind::connected);
  cluster.post(connection ^ 1, EventKind::connected);
  return connection;
}

Micros Cluster::Replica::sync_time_left() {
  if (std::exchange(synced_term, disk.term()) != disk.term()) syncs_until = cluster.now_ + term_sync_time;
  return std::max<Micros>(0, syncs_until - cluster.now_);
}

void Cluster::Replica::send(ConnectionId connection, ByteView bytes) {
  const std::size_t split = cluster.random_() % bytes.size();
  cluster.post(connection ^ 1, EventKind::bytes, bytes.first(split), sync_time_left());
  cluster.post(connection ^ 1, EventKind::bytes, bytes.subspan(split));
}

void Cluster::Replica::close(ConnectionId connection) {
  cluster.ends_.erase(connection);
  cluster.post(connection ^ 1, EventKind::closed);
}

void Cluster::Replica::apply(LogIndex index, ByteView entry) {
  EXPECT_LE(index, disk.synced_index());
  EXPECT_TRUE(is_whole() && can_apply());
  disk.flushed = std::max(disk.flushed, index);
  const std::pair applied{index, ByteReader(entry).number()};
  if (applied_count == cluster.committed_.size()) cluster.committed_.push_back(applied);
  // One difference brings thousands after it.
  if (cluster.committed_.at(applied_count++) != applied && !::testing::Test::HasFailure())
    ADD_FAILURE() << "replica " << id << " applies another entry than the others did, at index " << index;
}

Bytes Cluster::Replica::checkpoint() const {
  Bytes state;
  ByteWriter(state).number(applied_count);
  return state;
}

void Cluster::Replica::restore(LogIndex index, ByteView checkpoint) {
  restored_at = index;
  applied_count = ByteReader(checkpoint).number();
  ++restores;
}

Cluster::Cluster(std::uint32_t count, std::uint64_t seed, std::uint32_t spare_count) : random_(seed) {
  for (ReplicaId id = 1; id <= count + spare_count; ++id) {
    replicas_.emplace_back(*this, id).installed_count = id <= count ? count : count + spare_count;
    if (id > count) replicas_.back().disk = {};
  }
  for (ReplicaId id = 1; id <= count; ++id) start(id);
}

std::size_t Cluster::queued_bytes() const {
  std::size_t total = 0;
  for (const auto& [connection, end] : ends_) {
    for (const Event& event : end.inbox) total += event.bytes.size();
  }
  return total;
}

ReplicaId Cluster::leader() {
  for (const auto& [term, id] : std::views::reverse(leaders_)) {
    const Replica& replica = (*this)[id];
    if (replica.consensus && !replica.paused && replica.consensus->leading_term() != 0) return replica.id;
  }
  return 0;
}

void Cluster::start(ReplicaId id, LogIndex newest_restorable) {
  Replica& replica = (*this)[id];
  replica.disk.lose_unsynced();
  replica.applied_count = 0;
  replica.restored_at = 0;
  replica.paused = false;
  replica.open_reads.clear();
  replica.poll_at = 0;
  replica.consensus.emplace(ConsensusSettings{.id = id,
                                              .replica_count = replica.installed_count,
                                              .seed = random_(),
                                              .checkpoints = {.interval_bytes = 20'000}},
                            replica, replica.disk);
  replica.consensus->start(replica, newest_restorable);
}

void Cluster::crash(ReplicaId id, bool connections_close) {
  (*this)[id].consensus.reset();
  (*this)[id].disk.lose_unsynced();
  for (const auto& [connection, end] : ends_) {
    if (end.owner == id && connections_close) post(connection ^ 1, EventKind::closed);
  }
  std::erase_if(ends_, [&](const auto& end) { return end.second.owner == id; });
}

void Cluster::break_link(ReplicaId at, ReplicaId peer) {
  for (auto& [connection, end] : ends_) {
    if (end.owner != at || end.peer != peer) continue;
    end.inbox.clear();
    post(connection, EventKind::closed);
  }
}

void Cluster::isolate(ReplicaId id) {
  for (const Replica& other : replicas_) {
    cut(id, other.id);
    cut(other.id, id);
  }
}

void Cluster::begin_read(ReplicaId id) {
  Replica& replica = (*this)[id];
  replica.open_reads[replica.consensus->begin_read()] = committed_.size();
  replica.poll_at = 0;
}

void Cluster::install(ReplicaId id, std::uint32_t replica_count) {
  Replica& replica = (*this)[id];
  replica.installed_count = replica_count;
  if (replica.consensus) replica.consensus->set_replica_count(replica_count, now_);
}

void Cluster::restore(const MemoryStorage& backup, std::uint32_t count) {
  restored_history_ = std::max(restored_history_ + 1, HistoryId{1'800'000'000});
  for (Replica& replica : replicas_) {
    crash(replica.id);
    if (replica.id > count) continue;
    replica.installed_count = count;
    replica.disk = backup;
    replica.disk.set_full(false);
    replica.disk.save_term(first_term_of(restored_history_) + 1);
    replica.disk.save_membership(backup.membership().for_restore());
  }
  // What the backup has past its own commits counts from now on, and the rest is lost.
  std::erase_if(committed_, [&](const auto& entry) {
    if (entry.first <= backup.base().index) return false;
    const std::vector<StoredEntry> kept = (*this)[1].disk.read(entry.first, 1);
    return kept.empty() || kept.front().content->empty() ||
           ByteReader(*kept.front().content).number() != entry.second;
  });
}

void Cluster::post(ConnectionId to, EventKind kind, ByteView bytes, Micros wait) {
  const auto end = ends_.find(to);
  if (end == ends_.end()) return;
  const auto delay = static_cast<Micros>(random_() % (2 * millisecond));
  end->second.inbox.push_back({kind, now_ + wait + delay, Bytes(bytes.begin(), bytes.end())});
}

void Cluster::deliver(ConnectionId connection) {
  while (ends_.contains(connection)) {
    End& end = ends_.at(connection);
    Replica& owner = (*this)[end.owner];
    if (owner.paused || owner.sync_time_left() > 0 || cuts_.contains({end.peer, end.owner})) return;
    if (end.inbox.empty() || end.inbox.front().due > now_) return;
    const Event event = std::move(end.inbox.front());
    end.inbox.pop_front();
    owner.poll_at = 0;
    if (event.kind == EventKind::connected) {
      owner.consensus->on_connected(connection, {Peer::Role::replica, std::to_string(end.peer)}, now_);
    } else if (event.kind == EventKind::bytes) {
      owner.consensus->on_bytes(connection, event.bytes, now_);
    } else {
      ends_.erase(connection);
      owner.consensus->on_closed(connection, now_);
    }
  }
}

// A replica that comes back from before a restore stops, and asks the operator for an empty disk.
void Cluster::deliver_or_empty(ConnectionId connection) try {
  deliver(connection);
} catch (const LogsDiverge&) {
  Replica& replica = (*this)[ends_.at(connection).owner];
  if (history_of(replica.disk.last().term) >= restored_history_) throw;
  crash(replica.id);
  replica.disk = {};
  start(replica.id);
}

void Cluster::copy_from_peers(Replica& replica) {
  const auto giver = std::ranges::find_if(replicas_, [&](const Replica& peer) {
    return peer.consensus && !peer.consensus->recovering() && !peer.paused &&
           peer.consensus->membership().has(peer.id) && peer.disk.flushed >= replica.restored_at &&
           !cuts_.contains({peer.id, replica.id}) && !cuts_.contains({replica.id, peer.id});
  });
  if (giver == replicas_.end()) return;
  replica.copied_for += millisecond;
  if (replica.copied_for < copy_time) return;
  replica.disk.flushed = giver->disk.flushed;
  replica.copied_for = replica.poll_at = 0;
}

void Cluster::step(Replica& replica) {
  if (!replica.is_whole()) copy_from_peers(replica);
  Consensus& consensus = *replica.consensus;
  if (replica.disk.has_unsynced() && random_() % 3 == 0) {
    replica.disk.sync(random_() % 4 == 0 ? 1 : no_round);
    replica.poll_at = 0;
  }
  if (entry_bytes_ > 0 && consensus.leading_term() != 0 && consensus.has_room()) {
    Bytes entry;
    ByteWriter(entry).number(++proposals_);
    entry.resize(entry_bytes_);
    consensus.propose(std::move(entry));
    replica.poll_at = 0;
  }
  while (replica.poll_at <= now_) {
    replica.poll_at = consensus.poll(now_);
    if (replica.disk.reads_singly) break;  // So that a replay takes time.
  }
  if (const Term term = consensus.leading_term(); term != 0) {
    EXPECT_EQ(leaders_.try_emplace(term, replica.id).first->second, replica.id) << "in term " << term;
  }
  auto& reads = replica.open_reads;
  for (; !reads.empty() && reads.begin()->first <= consensus.reads_passed(); reads.erase(reads.begin())) {
    EXPECT_GE(replica.applied_count, reads.begin()->second) << "a read went back at replica " << replica.id;
    ++replica.reads_passed;
  }
}

void Cluster::run(Micros duration) {
  for (const Micros end = now_ + duration; now_ < end; now_ += millisecond) {
    const auto open = std::views::keys(ends_);
    const std::vector<ConnectionId> connections(open.begin(), open.end());
    for (const ConnectionId connection : connections) deliver_or_empty(connection);
    for (Replica& replica : replicas_) {
      if (replica.consensus && !replica.paused && replica.sync_time_left() == 0) step(replica);
    }
  }
}

Micros Cluster::run_until(const std::function<bool()>& done) {
  for (Micros taken = 0; taken < 60 * second; taken += millisecond) {
    if (done()) return taken;
    run(millisecond);
  }
  return never;
}

}  // namespace grove::testing
