#pragma once

#include <random>
#include <set>

#include "lab/bench/fault_schedule.h"
#include "lab/cluster/lab.h"
#include "planner/plan.h"

namespace grove::bench {

// What the cluster last said of itself.
struct ClusterView {
  Plan plan;
  unsigned leader = 1;
};

// The segments whose readings cross the fault's node, link or segment on any tree.
std::vector<SegmentId> segments_crossing(const Campus& campus, const Plan& plan, const lab::Fault& fault);

// Fills in the targets of scheduled faults.
class FaultTargets {
 public:
  // Keeps the references.
  FaultTargets(const Campus& campus, const std::vector<lab::NodeProcess>& nodes, std::uint64_t seed);

  // One fault for each name that the target stands for, but those in `struck`.
  // Throws UserError for a name that the campus does not have.
  std::vector<lab::Fault> fill_in(const lab::Fault& fault, const ClusterView& view,
                                  const std::set<std::string>& struck);

 private:
  std::vector<std::string> names_for(const std::string& target, const ClusterView& view,
                                     const std::set<std::string>& struck);
  std::vector<std::string> pick(std::vector<std::string> names, std::size_t count,
                                const std::set<std::string>& struck);
  std::vector<std::string> relays_of_a_building();
  std::vector<std::string> segments_of_some_buildings(std::size_t one_in);
  void require_known(const std::string& name) const;

  const Campus& campus_;
  std::vector<std::string> relays_;
  std::vector<std::string> replicas_;
  std::vector<std::string> segments_;
  std::mt19937_64 random_;
};

}  // namespace grove::bench
