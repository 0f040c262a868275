#include "protocol/collector/plan_book.h"

#include <algorithm>

namespace grove {

const Plan* PlanBook::find(const Campus& campus, const LinkRates& rates) const {
  const auto job = std::ranges::find_if(
      known_, [&](const Job& each) { return each.campus->version == campus.version && each.rates == rates; });
  return job == known_.end() ? nullptr : &job->plan;
}

Plan PlanBook::plan_for(const std::shared_ptr<const Campus>& campus, const LinkRates& rates,
                        const SetPlan& previous) {
  if (const Plan* known = find(*campus, rates)) return *known;
  study(campus, rates);
  if (previous.link_rates == rates && !previous.plan.trees.empty()) return previous.plan;
  // Repairs of repairs drift, so start from the plan for the whole campus if there is one.
  const Plan* whole = find(*campus, stated_rates(*campus));
  return repair_plan(*campus, rates, whole != nullptr ? *whole : previous.plan);
}

void PlanBook::study(const std::shared_ptr<const Campus>& campus, const LinkRates& rates) {
  wanted_ = {campus, rates};
  start_next();
}

std::optional<Plan> PlanBook::repair(const std::shared_ptr<const Campus>& campus, const LinkRates& rates,
                                     const Plan& broken) {
  if (repairing()) return std::nullopt;
  if (repair_ && repair_->campus->version == campus->version && repair_->rates == rates)
    return std::exchange(repair_, std::nullopt)->plan;
  repair_ = {campus, rates};
  host_.start_planning({PlanJob::Kind::repair, [=] { return repair_plan(*campus, rates, broken); },
                        [this](Plan plan) { repair_->plan = std::move(plan); }});
  return std::nullopt;
}

void PlanBook::on_planned(Plan plan) {
  running_->plan = std::move(plan);
  if (known_.size() == max_known_plans) {
    known_.erase(known_.begin() + (known_.front().rates == stated_rates(*running_->campus) ? 1 : 0));
  }
  known_.push_back(std::move(*running_));
  running_.reset();
  ++plans_made_;
  start_next();
}

void PlanBook::start_next() {
  if (running_ || !wanted_) return;
  if (find(*wanted_->campus, wanted_->rates) == nullptr) {
    running_ = wanted_;
    host_.start_planning({PlanJob::Kind::study,
                          [job = *running_] { return make_plan(*job.campus, job.rates); },
                          [this](Plan plan) { on_planned(std::move(plan)); }});
  }
  wanted_.reset();
}

}  // namespace grove
