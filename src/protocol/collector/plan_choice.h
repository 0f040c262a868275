#pragma once

#include "protocol/collector/flow_control.h"
#include "protocol/collector/plan_book.h"

namespace grove {

// Which plan is in use. A failure only mends its trees, which is quick and moves only the relays that lost
// their path. Better plans are made off the leader's loop, and one is put to use when it is clearly worth new
// orders for every relay.
class PlanChoice {
 public:
  struct Situation {
    std::shared_ptr<const Campus> campus;
    const SeriesRuns& runs;
    LinkRates rates;         // To plan with.
    Micros survey_time = 0;  // Of the last.
  };

  PlanChoice(PlanBook& plans, const FlowControl& flow) : plans_(plans), flow_(flow) {}

  // For a restart, in which no relay has trees to keep.
  Plan start(const Situation& situation, const SetPlan& previous);
  // For a new leader. Relays may have other versions of `plan` than the log, so its trees get new ids.
  void inherit(Plan plan, TreeId old_trees_end);
  // Nothing while the mended plan will not do, and a repair of it is being made.
  std::optional<Plan> choose(const Situation& situation, Micros now);
  // When a plan that is known should replace `in_use`, or `never`. It is 0 if the campus needs it at once.
  Micros better_plan_due(const Situation& situation, const Plan& in_use) const;
  void on_rates_changed(Micros now) { rates_changed_at_ = now; }

  // It rises with each new plan, and stays when a plan is only mended.
  TreeId first_tree() const { return first_tree_; }
  // What is down may slow its own sensors to a crawl, and the others must keep their credit.
  double tempo_rate(const Situation& situation, const Plan& in_use) const;

  // Unless the planner is busy.
  void study_whole_campus(const Situation& situation);

 private:
  const Plan& adopt(Plan plan);
  bool carries_load(const Plan& plan) const;

  PlanBook& plans_;
  const FlowControl& flow_;
  Plan base_;  // As it was adopted. Every mending starts from it, so a link that returns restores it.
  TreeId first_tree_ = 0;
  Micros rates_changed_at_ = 0;
};

}  // namespace grove
