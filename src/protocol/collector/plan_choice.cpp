#include "protocol/collector/plan_choice.h"

#include "protocol/tuning.h"

namespace grove {
namespace {

bool is_measured(const Campus& campus, const LinkRates& rates) {
  return !std::ranges::equal(rates, campus.links,
                             [](double rate, const Link& link) { return rate == 0 || rate == link.mbps; });
}

}  // namespace

void PlanChoice::study_whole_campus(const Situation& situation) {
  if (!plans_.planning()) plans_.study(situation.campus, stated_rates(*situation.campus));
}

Plan PlanChoice::start(const Situation& situation, const SetPlan& previous) {
  study_whole_campus(situation);
  first_tree_ = 0;
  return base_ = plans_.plan_for(situation.campus, situation.rates, previous);
}

void PlanChoice::inherit(Plan plan, TreeId old_trees_end) {
  first_tree_ = static_cast<TreeId>((old_trees_end + max_trees - 1) / max_trees * max_trees);
  base_ = std::move(plan);
}

const Plan& PlanChoice::adopt(Plan plan) {
  first_tree_ += max_trees;
  return base_ = std::move(plan);
}

std::optional<Plan> PlanChoice::choose(const Situation& situation, Micros now) {
  const auto& [campus, runs, rates, survey_time] = situation;
  study_whole_campus(situation);
  plans_.study(campus, rates);
  Plan mended = mend_plan(*campus, runs, rates, base_);
  const Plan* best = plans_.find(*campus, rates);
  if (better_plan_due(situation, mended) <= now) return adopt(*best);
  if (best != nullptr || clear_gain * mended.rounds_per_s >= base_.rounds_per_s || carries_load(mended))
    return mended;
  const std::optional<Plan> repaired = plans_.repair(campus, rates, base_);
  if (!repaired) return std::nullopt;
  return repaired->rounds_per_s > clear_gain * mended.rounds_per_s ? adopt(*repaired) : mended;
}

Micros PlanChoice::better_plan_due(const Situation& situation, const Plan& in_use) const {
  const auto& [campus, runs, rates, survey_time] = situation;
  const Plan* best = plans_.find(*campus, rates);
  if (best == nullptr || best->trees == base_.trees || best->trees == in_use.trees) return never;
  // With every link whole the plan will last, so even shallower trees at the same rate are worth the change.
  if (rates == stated_rates(*campus)) return 0;
  // What is down may have been the bottleneck, and may soon be back.
  const bool is_no_worse = !flow_.is_loaded() && !is_measured(*campus, rates) &&
                           clear_gain * in_use.rounds_per_s >= base_.rounds_per_s;
  if (best->rounds_per_s > clear_gain * in_use.rounds_per_s && !carries_load(in_use) && !is_no_worse)
    return 0;
  const bool gains =
      best->rounds_per_s > (is_measured(*campus, rates) ? clear_gain : small_gain) * in_use.rounds_per_s;
  const Micros wait = is_no_worse ? std::max(steady_time, steady_surveys * survey_time) : steady_time;
  return gains ? rates_changed_at_ + wait : never;
}

// With enough to spare for what a failure has left behind.
bool PlanChoice::carries_load(const Plan& plan) const {
  return !flow_.is_loaded() && 2 * flow_.rounds_per_s() <= plan.rounds_per_s;
}

double PlanChoice::tempo_rate(const Situation& situation, const Plan& in_use) const {
  const Campus& campus = *situation.campus;
  const Plan* whole =
      is_measured(campus, situation.rates) ? nullptr : plans_.find(campus, stated_rates(campus));
  return std::max(in_use.rounds_per_s, whole != nullptr ? whole->rounds_per_s : 0);
}

}  // namespace grove
