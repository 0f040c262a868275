#pragma once

#include <deque>
#include <optional>

#include "protocol/collector/collector_host.h"

namespace grove {

// Gives a plan for any state of the links at once, and has better ones made in the background.
class PlanBook {
 public:
  explicit PlanBook(CollectorHost& host) : host_(host) {}

  // The best known plan, or else a repair of `previous`.
  Plan plan_for(const std::shared_ptr<const Campus>& campus, const LinkRates& rates, const SetPlan& previous);
  // Has the best plan made, unless it is known.
  void study(const std::shared_ptr<const Campus>& campus, const LinkRates& rates);
  // A repair of `broken`, which is made far sooner than the best plan. Nothing until it has been: ask again
  // once repairing() is over.
  std::optional<Plan> repair(const std::shared_ptr<const Campus>& campus, const LinkRates& rates,
                             const Plan& broken);
  bool repairing() const { return repair_ && repair_->plan.trees.empty(); }
  // The best plan, or null if it has not been made.
  const Plan* find(const Campus& campus, const LinkRates& rates) const;
  bool planning() const { return running_.has_value(); }
  std::uint64_t plans_made() const { return plans_made_; }

 private:
  static constexpr std::size_t max_known_plans = 8;

  struct Job {
    std::shared_ptr<const Campus> campus;
    LinkRates rates;
    Plan plan;
  };

  void on_planned(Plan plan);
  void start_next();

  CollectorHost& host_;
  std::deque<Job> known_;
  std::optional<Job> running_;
  std::optional<Job> wanted_;
  std::optional<Job> repair_;
  std::uint64_t plans_made_ = 0;
};

}  // namespace grove
