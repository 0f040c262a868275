#pragma once

#include "model/campus/campus_file.h"
#include "sim/world.h"

namespace grove::sim {

// A campus under a steady load, faults to strike it with, and the waits that they cause. A source is a victim
// once a fault has struck a relay that its readings cross, and otherwise a bystander.
class Drill {
 public:
  struct Load {
    double share_of_bound = 0.5;
    double late_share = 0;  // Of the sensors. Each of them has a source of its own.
    Micros lateness = 400 * millisecond;
    Micros start = 2 * second;
  };
  // The longest wait of each on-time source, in increasing order.
  struct Waits {
    std::vector<Micros> victims;
    std::vector<Micros> bystanders;
  };

  Drill(std::uint64_t seed, CampusFile file, const Load& load, bool verbose);

  RelayNode& busiest_relay();
  // One that has children.
  RelayNode& inner_relay();
  void kill(RelayNode& relay, Micros down_time);
  void pause(RelayNode& relay, Micros time);
  void kill_leader(Micros down_time);
  // An edit that doubles the rate of one of the collector's links, which take turns.
  void widen_a_link();
  void add_a_relay();

  void pass(Micros time) { world.network.run_until(world.network.now() + time); }
  // Since the last call.
  Waits take_waits();
  void make_all_victims() { is_victim_.assign(is_victim_.size(), true); }
  void forget_victims() { is_victim_.assign(is_victim_.size(), false); }
  // By all replicas, since they last started.
  std::uint64_t epochs() const;
  std::uint64_t restarts() const;
  Round final_below() const;
  std::uint64_t saved_readings() const;
  double rounds_per_s() const {
    return static_cast<double>(second) / static_cast<double>(world.workload.period);
  }

  World world;

 private:
  const Ledger& newest_ledger() const;
  void note_victims(NodeId relay);
  void apply();

  CampusFile file_;
  std::size_t edits_ = 0;
  std::vector<bool> is_victim_;  // By on-time client. They come first.
};

// 0 if there are none.
Micros quantile(const std::vector<Micros>& sorted, double share);

}  // namespace grove::sim
