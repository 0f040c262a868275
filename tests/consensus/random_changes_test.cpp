// An operator changes the replicas, and restores backups, while faults strike.

#include "consensus/saboteur.h"

namespace grove::testing {
namespace {

// Does as `grove apply --replicas` does, in steps between which it may be killed and run with another count.
class Operator {
 public:
  Operator(Cluster& cluster, Saboteur& saboteur, std::uint64_t seed)
      : cluster_(cluster), saboteur_(saboteur), random_(seed) {
    saboteur_.set_last_member(in_directory_);
  }

  std::uint32_t wanted() const { return wanted_; }

  void act() {
    const ReplicaId id = 1 + random_() % cluster_.size();
    switch (random_() % 16) {
      case 0:
      case 1:
      case 2:
        wanted_ = 3 + random_() % 3;
        break;
      case 3:
        if (Consensus* leader = find_leader()) keep_from_leading(*leader, id);
        break;
      case 4:
        if (Consensus* leader = find_leader(); leader && leader->membership().prefers_as_leader(id))
          leader->pass_lead_to(id, cluster_.now());
        break;
      case 5:
        if (cluster_.leader() != 0) back_up(cluster_[cluster_.leader()].disk);
        break;
      case 6:
        if (backup_ && random_() % 4 == 0) restore();
        break;
      case 7:
      case 8:
        install(id);
        break;
      default:
        if (random_() % 2 == 0) install_all();
    }
    ask();
  }

  // True once the replicas are those that it wants.
  bool ask() {
    Consensus* leader = find_leader();
    if (leader == nullptr) return false;
    if (!leader->membership().is_changing() && leader->membership().count == wanted_ && is_done_) return true;
    is_done_ = false;
    if (!leader->ask_for({.count = wanted_})) return false;
    saboteur_.set_last_member(replica_counts.back());
    cluster_[cluster_.leader()].poll_at = 0;
    if (!leader->status().membership_is_committed) return false;
    is_done_ = !leader->membership().is_changing();
    if (is_done_ || wanted_ > in_directory_) in_directory_ = wanted_;
    if (is_done_) saboteur_.set_last_member(wanted_);
    return is_done_;
  }

  void install_all() {
    for (ReplicaId id = 1; id <= cluster_.size(); ++id) install(id);
  }

 private:
  Consensus* find_leader() {
    const ReplicaId id = cluster_.leader();
    // A leader that has been deposed would never answer that it has committed anything.
    return id == 0 || cluster_[id].disk.term() < highest_term() ? nullptr : &*cluster_[id].consensus;
  }

  Term highest_term() {
    Term highest = 0;
    for (ReplicaId id = 1; id <= last_lasting_replica; ++id)
      highest = std::max(highest, cluster_[id].disk.term());
    return highest;
  }

  static void keep_from_leading(Consensus& leader, ReplicaId id) {
    leader.ask_for(
        {.kept_from_leading = id <= last_lasting_replica ? std::vector{id} : std::vector<ReplicaId>()});
  }

  // A replica that has left keeps its bundle, and so may come back.
  void install(ReplicaId id) {
    if (id <= in_directory_) cluster_.install(id, in_directory_);
  }

  void back_up(const MemoryStorage& disk) {
    backup_ = disk;
    backup_->lose_unsynced();
  }

  void restore() {
    cluster_.restore(*backup_, in_directory_);
    saboteur_.note_restore();
    saboteur_.set_last_member(in_directory_);
    is_done_ = false;
    saboteur_.mend_all();
  }

  Cluster& cluster_;
  Saboteur& saboteur_;
  std::mt19937_64 random_;
  std::uint32_t in_directory_ = 3;
  std::uint32_t wanted_ = 3;
  bool is_done_ = true;
  std::optional<MemoryStorage> backup_;
};

void run_seed(Micros copy_time, std::uint64_t seed) {
  Cluster cluster(3, seed, 2);
  cluster.copy_time = copy_time;
  cluster.set_load(16);
  ASSERT_NE(cluster.run_until([&] { return cluster.committed_count() > 0; }), never);
  Saboteur saboteur(cluster, seed);
  Operator person(cluster, saboteur, seed + 1);
  std::mt19937_64 random(seed);
  for (int turn = 0; turn < 150; ++turn) {
    cluster.set_load(random() % 4 == 0 ? 0 : 16);
    cluster.run(static_cast<Micros>(random() % (random() % 2 == 0 ? 30 : 500)) * millisecond);
    if (random() % 3 != 0) saboteur.strike();
    if (seed % 2 == 0 && random() % 4 == 0) saboteur.ambush();
    person.act();
  }
  saboteur.mend_all();
  person.install_all();
  cluster.set_load(16);
  cluster.run(2 * second);
  override_empty_replicas(cluster, saboteur.remaining());
  const std::size_t goal = cluster.committed_count() + 10;
  const auto is_done = [&] {
    const bool has_changed = person.ask();
    person.install_all();
    for (ReplicaId id = 1; id <= person.wanted(); ++id) {
      if (cluster[id].applied_count < goal || !cluster[id].open_reads.empty()) return false;
    }
    return has_changed;
  };
  ASSERT_LT(cluster.run_until(is_done), 20 * second);

  // The others are no longer needed, and neither are as many of these as a majority can spare.
  for (ReplicaId id = majority_of(person.wanted()) + 1; id <= cluster.size(); ++id) cluster.crash(id);
  const std::size_t count = cluster.committed_count();
  EXPECT_LT(cluster.run_until([&] { return cluster.committed_count() > count + 100; }), 10 * second);
}

TEST(RandomChanges, LoseNoEntryAndEndWithTheWantedReplicas) {
  for_each_seed(50, std::bind_front(run_seed, 0));
}

TEST(RandomChanges, DoSoWhileReplicasCopyBlocks) { for_each_seed(50, std::bind_front(run_seed, second)); }

}  // namespace
}  // namespace grove::testing
