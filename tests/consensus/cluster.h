#pragma once

#include <deque>
#include <map>
#include <random>
#include <set>

#include "base/history_id.h"
#include "protocol/consensus/consensus.h"
#include "support/memory_storage.h"

namespace grove::testing {

// Replicas on a simulated network, in steps of a millisecond. It fails the test if two replicas apply
// different entries at one index, two lead in one term, or a read goes back.
class Cluster {
 public:
  struct Replica final : Transport, LogApplication {
    Replica(Cluster& cluster, ReplicaId id) : cluster(cluster), id(id) {}

    ConnectionId dial(const Peer& peer) override;
    void send(ConnectionId connection, ByteView bytes) override;
    void close(ConnectionId connection) override;
    void apply(LogIndex index, ByteView entry) override;
    Bytes checkpoint() const override;
    void restore(LogIndex index, ByteView checkpoint) override;
    bool is_whole() const override { return cluster.copy_time == 0 || disk.flushed >= restored_at; }
    bool can_apply() const override { return !is_busy; }
    Micros sync_time_left();

    Cluster& cluster;
    ReplicaId id;
    std::uint32_t installed_count = 0;  // Of replicas, in its settings.
    MemoryStorage disk = MemoryStorage::bootstrapped();
    std::optional<Consensus> consensus;
    bool paused = false;
    bool is_busy = false;
    LogIndex restored_at = 0;
    Micros copied_for = 0;
    std::size_t applied_count = 0;
    std::size_t restores = 0;
    std::size_t reads_passed = 0;
    std::map<std::uint64_t, std::size_t> open_reads;  // The count that each ticket must see.
    Micros poll_at = 0;
    Micros term_sync_time = 0;  // For so long after saving a term it does nothing, and nothing leaves it.
    Term synced_term = 0;
    Micros syncs_until = 0;
  };

  // The spare replicas follow the others. They have empty disks, and are not started.
  explicit Cluster(std::uint32_t count, std::uint64_t seed = 1, std::uint32_t spare_count = 0);

  Replica& operator[](ReplicaId id) { return replicas_.at(id - 1); }
  std::uint32_t size() const { return replicas_.size(); }
  Micros now() const { return now_; }
  std::size_t committed_count() const { return committed_.size(); }
  std::size_t queued_bytes() const;
  // The one in the highest term that is not paused, or 0.
  ReplicaId leader();

  void start(ReplicaId id, LogIndex newest_restorable = no_round);
  // A power loss, which the peers notice only if `connections_close`.
  void crash(ReplicaId id, bool connections_close = true);
  void cut(ReplicaId from, ReplicaId to) { cuts_.insert({from, to}); }
  // Replica `at` sees its connection to the peer end, and loses what was on its way.
  void break_link(ReplicaId at, ReplicaId peer);
  void isolate(ReplicaId id);
  void heal() { cuts_.clear(); }
  void begin_read(ReplicaId id);
  void install(ReplicaId id, std::uint32_t replica_count);
  // Stops all, and gives the replicas up to `count` this backup in a new history.
  void restore(const MemoryStorage& backup, std::uint32_t count);

  // Each step, every leader with room proposes an entry of this size. 0 stops the load.
  void set_load(std::size_t entry_bytes) { entry_bytes_ = entry_bytes; }
  void run(Micros duration);
  // Returns how long it took, or `never` after a simulated minute.
  Micros run_until(const std::function<bool()>& done);

  // How long it takes to get from a peer what a checkpoint leaves out. With 0 it leaves out nothing.
  Micros copy_time = 0;

 private:
  enum class EventKind : std::uint8_t { connected, bytes, closed };
  struct Event {
    EventKind kind;
    Micros due;
    Bytes bytes;
  };
  // Ends come in pairs, whose ids differ in the lowest bit.
  struct End {
    ReplicaId owner;
    ReplicaId peer;
    std::deque<Event> inbox;
  };

  void post(ConnectionId to, EventKind kind, ByteView bytes = {}, Micros wait = 0);
  void deliver(ConnectionId connection);
  void copy_from_peers(Replica& replica);
  void step(Replica& replica);
  void deliver_or_empty(ConnectionId connection);

  std::mt19937_64 random_;
  Micros now_ = second;
  std::deque<Replica> replicas_;
  std::map<ConnectionId, End> ends_;
  ConnectionId next_connection_ = 2;
  std::set<std::pair<ReplicaId, ReplicaId>> cuts_;
  std::size_t entry_bytes_ = 0;
  std::uint64_t proposals_ = 0;
  std::vector<std::pair<LogIndex, std::uint64_t>> committed_;
  std::map<Term, ReplicaId> leaders_;
  HistoryId restored_history_ = 0;
};

}  // namespace grove::testing
