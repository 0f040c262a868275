#pragma once

#include <deque>
#include <map>
#include <string>

#include "study/feed.h"
#include "study/nodes.h"

namespace grove::study {

using Figures = std::map<std::string, double>;

// A whole campus in virtual time: it starts, warms up and is measured once.
class Experiment {
 public:
  Experiment(const Options& options, std::shared_ptr<const Campus> campus);

  // Throws sim::Violation if the campus never starts or breaks a promise.
  Figures run();

 private:
  void add_relay(NodeId id);
  void add_feeds(const Segment& segment);
  ReplicaNode* leader();
  void run_for(double seconds);
  double run_for_slope(double seconds);
  Orders collector_orders();
  void await_start();
  void reset_counts();
  Figures measure_repair();
  void add_plan_figures(Figures& figures);
  void add_link_figures(Figures& figures, double rounds);
  void add_node_figures(Figures& figures, double rounds);

  Stage stage_;
  std::deque<RelayNode> relays_;
  std::deque<ReplicaNode> replicas_;
  std::deque<Feed> feeds_;
};

}  // namespace grove::study
