#pragma once

#include <gtest/gtest.h>

#include "consensus/cluster.h"

namespace grove::testing {

// Faults in any order. A disk is swapped only while the log could survive the loss of that one disk.
class Saboteur {
 public:
  Saboteur(Cluster& cluster, std::uint64_t seed) : cluster_(cluster), random_(seed) {}

  void strike() {
    const ReplicaId id = 1 + random_() % cluster_.size();
    if (id == gone_) return;
    Cluster::Replica& replica = cluster_[id];
    if (!replica.consensus) return cluster_.start(id);
    switch (random_() % 12) {
      case 0:
        return cluster_.crash(id, random_() % 2 == 0);
      case 1:
        replica.paused = true;
        return;
      case 2:
        return cluster_.cut(id, 1 + random_() % cluster_.size());
      case 3:
        return cluster_.isolate(id);
      case 4:
        return replica.disk.set_full(true);
      case 5:
        old_disks_[id] = replica.disk;
        return;
      case 6:
        return swap_disk(id);
      case 7:
        return replica.consensus->drop_before(random_() % (replica.consensus->applied_index() + 1));
      case 8:
        return cluster_.begin_read(id);
      default:
        return mend_all();
    }
  }

  // What a lost disk needs to do harm, which single strikes seldom bring together: some replicas fall behind,
  // one of the others loses its disk, and the network then splits in another way.
  void ambush() {
    const auto run_up_to = [&](Micros longest) { cluster_.run(static_cast<Micros>(random_() % longest)); };
    split();
    run_up_to(random_() % 2 == 0 ? 20 * millisecond : second);
    const ReplicaId id = 1 + random_() % cluster_.size();
    if (id == gone_) return;
    swap_disk(id);
    if (!cluster_[id].consensus) cluster_.start(id);
    for (int turn = 0; turn < 3; ++turn) {
      split();
      run_up_to(turn < 2 ? 300 * millisecond : 2 * second);
    }
    mend_all();
  }

  void destroy_one() {
    gone_ = 1 + random_() % cluster_.size();
    cluster_.crash(gone_, random_() % 2 == 0);
  }

  std::vector<ReplicaId> remaining() const {
    std::vector<ReplicaId> ids;
    for (ReplicaId id = 1; id <= cluster_.size(); ++id) {
      if (id != gone_) ids.push_back(id);
    }
    return ids;
  }

  void mend_all() {
    cluster_.heal();
    for (const ReplicaId id : remaining()) {
      cluster_[id].paused = false;
      cluster_[id].disk.set_full(false);
      if (!cluster_[id].consensus) cluster_.start(id);
      cluster_.begin_read(id);
    }
  }

  // Replicas past this one have left for sure, so nothing depends on their disks.
  void set_last_member(ReplicaId id) {
    last_member_ = id;
    if (swapped_ > id) swapped_ = 0;
  }
  // Nothing may be lost until the restored replicas have begun their history.
  void note_restore() {
    swapped_ = 0;
    committed_at_restore_ = cluster_.committed_count();
  }

 private:
  void split() {
    cluster_.heal();
    const std::uint64_t sides = random_();
    for (ReplicaId from = 1; from <= cluster_.size(); ++from) {
      for (ReplicaId to = 1; to <= cluster_.size(); ++to) {
        if (((sides >> from ^ sides >> to) & 1) != 0) cluster_.cut(from, to);
      }
    }
  }

  bool has_healed(ReplicaId id, std::size_t committed) {
    return cluster_[id].applied_count > committed && cluster_[id].is_whole();
  }

  void swap_disk(ReplicaId id) {
    const bool is_loss = id <= last_member_;
    if (is_loss && swapped_ != 0 && swapped_ != id && !has_healed(swapped_, committed_at_swap_)) return;
    if (is_loss && committed_at_restore_ && cluster_.committed_count() <= *committed_at_restore_) return;
    cluster_.crash(id, random_() % 2 == 0);
    cluster_[id].disk = random_() % 3 == 0 ? MemoryStorage() : old_disks_[id];
    cluster_[id].applied_count = 0;
    if (is_loss) {
      swapped_ = id;
      committed_at_swap_ = cluster_.committed_count();
    }
    if (random_() % 2 == 0) cluster_.start(id);
  }

  Cluster& cluster_;
  std::mt19937_64 random_;
  std::map<ReplicaId, MemoryStorage> old_disks_;
  ReplicaId gone_ = 0;
  ReplicaId swapped_ = 0;
  std::size_t committed_at_swap_ = 0;
  std::optional<std::size_t> committed_at_restore_;
  ReplicaId last_member_ = replica_counts.back();
};

// All that an operator may be asked for: to accept the others' logs for a replica that is empty.
inline void override_empty_replicas(Cluster& cluster, const std::vector<ReplicaId>& ids) {
  for (const ReplicaId id : ids) {
    if (is_empty(cluster[id].disk.last())) cluster[id].consensus->override_restart_rule(1000);
  }
}

// For more seeds: --gtest_repeat=N --gtest_shuffle.
inline void for_each_seed(std::uint64_t count, const std::function<void(std::uint64_t)>& run_seed) {
  const std::uint64_t batch = GTEST_FLAG_GET(shuffle) ? ::testing::UnitTest::GetInstance()->random_seed() : 0;
  for (std::uint64_t seed = batch * count; seed < (batch + 1) * count; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    run_seed(seed);
    if (::testing::Test::HasFailure()) return;
  }
}

}  // namespace grove::testing
