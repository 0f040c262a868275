#include "protocol/collector/epochs.h"

#include <fmt/core.h>

#include "protocol/collector/orders.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr Micros longest_survey_patience = 3600 * second;

std::string describe(const Alarm& alarm, const Campus& campus) {
  constexpr std::string_view phrases[] = {"{0} can reach {1} again",  "{0} lost a spare link to {1}",
                                          "{0} lost its link to {1}", "{0} hears nothing from {1}",
                                          "{0} lost the collector",   "{0} gets no verdicts",
                                          "{0} holds too much"};
  const auto name = [&](NodeId node) {
    return node < campus.nodes.size() ? campus.nodes[node].name : "a new relay";
  };
  return fmt::format(fmt::runtime(phrases[static_cast<std::size_t>(alarm.cause)]), name(alarm.reporter),
                     name(alarm.neighbour));
}

}  // namespace

void Epochs::inherit(std::optional<Inheritance> inheritance) {
  inheritance_ = std::move(inheritance);
  if (!inheritance_) return;
  members_ = inheritance_->members;
  orders_.presume(inheritance_->own.tempo);
}

Micros Epochs::poll(const Ledger& ledger, Micros now) {
  const Campus& campus = *ledger.campus();
  const std::optional<Alarm>& alarm = mesh_.alarm();
  Micros due = never;
  Micros wake = never;
  if (campus_version_ != campus.version || review_slow_relays(ledger, now)) {
    due = now;
  } else if (!mesh_.surveyed()) {
    due = started_ + survey_patience_;
    // A survey of a long, thin chain takes minutes, and must not be started again for ever.
    if (now >= due) survey_patience_ = std::min(4 * survey_patience_, longest_survey_patience);
  } else {
    // Only a restart numbers the trees from 0 again.
    if (inheritance_ && mesh_.findings().old_trees_end > max_first_tree / 2)
      mesh_.raise(Alarm::Cause::overflow);
    // Even findings that are out of date mend more than none, and one restless link must not hold up the
    // rest.
    const bool may_order = !(alarm && alarm->needs_restart());
    if (state_ == State::repairing && may_order) {
      if (plans_.repairing()) return never;
      give_orders(ledger, now);
      return now;
    }
    if (state_ == State::surveying && may_order && awaits_links(now)) {
      if (!alarm) return inheritance_->links_due;
      start_survey(campus, now);
      return now;
    }
    if (state_ == State::surveying && may_order) {
      repeats_ = is_worth_repeating(campus) ? repeats_ + 1 : 0;
      repeats_ > 0 ? start_survey(campus, now) : give_orders(ledger, now);
      return now;
    }
    if (alarm && alarm->data_was_lost()) {
      due = started_ + survey_time_ + min_repair_gap;
    } else {
      wake = follow_rates(ledger, now);
      if (plans_seen_ != plans_.plans_made()) {
        look_for_better_plan(ledger);
        look_for_lost_rate(ledger);
      }
      due = alarm || tempo_is_too_slow_ || now >= plan_due_ ? pace_.want_change(now) : never;
      if (now < plan_due_) wake = std::min(wake, plan_due_);
    }
  }
  if (now < due) return std::min(due, wake);
  start_survey(campus, now);
  return now;
}

// Returns whether a survey must begin. One that a slow relay holds up is not waited for. And no orders follow
// from findings in which a relay that is passed over has become the only way for some sensors.
bool Epochs::review_slow_relays(const Ledger& ledger, Micros now) {
  const bool has_new_findings = state_ == State::surveying && mesh_.surveyed();
  if (!has_orders() || !(has_new_findings || slow_relays_.is_due(now))) return false;
  if (!slow_relays_.review({*ledger.campus(), mesh_.findings(), ledger.plan(), flow_.rounds_per_s()}, now))
    return false;
  std::string names;
  for (const SlowRelay& slow : slow_relays_.all())
    names += slow.is_passed_over ? " " + ledger.campus()->nodes[slow.relay].name : "";
  host_.note("relays that are passed over as slow:" + (names.empty() ? " none" : names));
  return true;
}

// A replica can win an election before the relays have noticed that it is back. Orders without them would
// make them drop all that they hold.
bool Epochs::awaits_links(Micros now) const {
  if (!inheritance_ || now >= inheritance_->links_due) return false;
  const auto is_reached = [&](NodeId relay) { return mesh_.findings().members.contains(relay); };
  return std::ranges::any_of(inheritance_->own.trees, [&](const TreeRole& role) {
    return !std::ranges::all_of(role.children, is_reached);
  });
}

// Not for ever, since a relay that has yet to hear of an edit looks the same, and a storm brings new doubts.
bool Epochs::is_worth_repeating(const Campus& campus) const {
  if (!carries_data() || repeats_ >= (mesh_.survey_is_local() ? most_local_repeats : 1)) return false;
  const RoundSet ends = ends_of_half_heard_links(campus, mesh_.findings());
  return !difference(ends, mesh_.survey_is_local() ? visited_ : mesh_.findings().members).empty();
}

LocalScope Epochs::scope_for(const std::optional<Alarm>& alarm, const Campus& campus) {
  const Echo& findings = mesh_.findings();
  LocalScope scope{ends_of_half_heard_links(campus, findings), difference(members_, findings.members)};
  visited_.add_all(scope.to_visit);
  const auto visit = [&](NodeId node) { scope.to_visit.add({node, Round{node} + 1}); };
  if (alarm) visit(alarm->neighbour);
  // Their news of an earlier epoch would not count.
  for (const LinkReport& report : findings.reports) {
    if (!report.draining.empty() || !report.twins.empty()) visit(report.node);
  }
  return scope;
}

void Epochs::start_survey(const Campus& campus, Micros now) {
  const std::optional<Alarm> alarm = epoch_.number > 0 ? mesh_.alarm() : std::nullopt;
  if (alarm && alarm->needs_restart()) {
    orders_.on_restart();
    inheritance_.reset();
  }
  // The relays that a whole survey has moved ask their questions at once, so its findings must be in use
  // first.
  const bool has_findings = has_orders() && mesh_.surveyed() && campus_version_ == campus.version &&
                            (state_ == State::ordered || mesh_.survey_is_local()) &&
                            passed_over_ == slow_relays_.passed_over();
  passed_over_ = slow_relays_.passed_over();
  state_ = State::surveying;
  campus_version_ = campus.version;
  started_ = now;
  pace_.on_survey();
  if (alarm || repeats_ == 0) cause_ = alarm ? describe(*alarm, campus) : "a new leader, campus or plan";
  ++epoch_.number;
  const bool has_suspect = alarm && alarm->cause == Alarm::Cause::link_silent && !flow_.is_loaded();
  Survey survey{.epoch = epoch_,
                .suspect = has_suspect ? alarm->neighbour : collector_node,
                .since_orders = epoch_.number - orders_.last_epoch(),
                .members = carries_data() ? members_ : RoundSet(),
                .last_ms = static_cast<std::uint32_t>(survey_time() / millisecond),
                .passed_over = passed_over_};
  if (has_findings && campus.nodes.size() > most_nodes_surveyed_whole)
    survey.local = scope_for(alarm, campus);
  if (survey.local || campus.round_period > between_nodes.answer_time)
    survey.round_ms = static_cast<std::uint32_t>(campus.round_period / millisecond);
  listener_.on_survey(survey, !carries_data());
  mesh_.start_survey(survey, now);
}

PlanChoice::Situation Epochs::situation(const Ledger& ledger, const LinkRates& measured) const {
  return {ledger.campus(), ledger.prepared_campus()->runs, presumed_rates(*ledger.campus(), measured),
          survey_time_};
}

void Epochs::look_for_better_plan(const Ledger& ledger) {
  plans_seen_ = plans_.plans_made();
  plan_due_ = rate_watch_.is_settled()
                  ? choice_.better_plan_due(situation(ledger, ledger.link_rates()), ledger.plan())
                  : never;
}

// After an election or an edit, the first orders go out before the plan for the whole campus is made.
void Epochs::look_for_lost_rate(const Ledger& ledger) {
  const PlanChoice::Situation found = situation(ledger, ledger.link_rates());
  choice_.study_whole_campus(found);
  if (!is_crippled_ && clear_gain * ledger.plan().rounds_per_s < choice_.tempo_rate(found, ledger.plan()))
    is_crippled_ = tempo_is_too_slow_ = true;
}

void Epochs::give_orders(const Ledger& ledger, Micros now) {
  const Campus& campus = *ledger.campus();
  const LinkRates measured = rates_from_survey(campus, mesh_.findings());
  const PlanChoice::Situation found = situation(ledger, measured);
  if (measured != ledger.link_rates()) choice_.on_rates_changed(now);
  const bool is_restart = !carries_data();
  if (inheritance_) choice_.inherit(inheritance_->plan, mesh_.findings().old_trees_end);
  const TreeId tree_before = choice_.first_tree();
  const std::optional<Plan> chosen =
      is_restart ? choice_.start(found, {ledger.plan(), ledger.link_rates()}) : choice_.choose(found, now);
  state_ = chosen ? State::ordered : State::repairing;
  if (!chosen) return;
  const Plan& plan = *chosen;
  if (plan != ledger.plan() || measured != ledger.link_rates()) listener_.on_plan({plan, measured});

  const double rate = choice_.tempo_rate(found, plan);
  is_crippled_ = clear_gain * plan.rounds_per_s < rate;
  tempo_is_too_slow_ = false;
  std::vector<Orders> orders = orders_for(campus, found.runs, found.rates, plan, rate);
  orders_.stamp(orders, choice_.first_tree(), !has_orders() || choice_.first_tree() != tree_before);
  survey_time_ = now - started_;
  if (!mesh_.survey_is_local()) whole_survey_time_ = survey_time_;
  visited_.clear();
  const Credit credit = listener_.on_orders(orders[collector_node], now);
  mesh_.set_planned(orders[collector_node]);
  const std::size_t ordered = orders_.send(std::move(orders), credit);
  members_ = mesh_.findings().members;
  inheritance_.reset();
  note_twins(campus);

  const auto links_down = static_cast<std::size_t>(std::ranges::count(found.rates, 0.0));
  pace_.on_orders(links_down, now);
  rate_watch_.on_surveyed(mesh_.rate_news_count());
  look_for_better_plan(ledger);
  host_.note(fmt::format(
      "epoch {}.{} ({}): {} {} ms, {} links down, {} relays ordered, {} trees for {:.1f} rounds/s, window {} "
      "rounds",
      epoch_.term, epoch_.number, cause_,
      is_restart                ? "restart"
      : mesh_.survey_is_local() ? "local survey"
                                : "survey",
      survey_time_ / millisecond, links_down, ordered, plan.trees.size(), plan.rounds_per_s,
      tempo().window_rounds));
}

void Epochs::note_twins(const Campus& campus) {
  twins_.clear();
  for (const LinkReport& report : mesh_.findings().reports)
    std::ranges::copy(report.twins, std::back_inserter(twins_));
  std::erase_if(twins_, [&](NodeId node) { return node >= campus.nodes.size(); });
  std::ranges::sort(twins_);
  twins_.erase(std::ranges::unique(twins_).begin(), twins_.end());
}

Micros Epochs::follow_rates(const Ledger& ledger, Micros now) {
  const Campus& campus = *ledger.campus();
  const auto [step, wake] = rate_watch_.poll(mesh_.rate_news_count(), tempo().window_time(), now);
  if (step == RateWatch::Step::record) {
    const LinkRates rates = rates_from_survey(campus, mesh_.findings());
    listener_.on_plan(
        {rerate_plan(campus, ledger.prepared_campus()->runs, presumed_rates(campus, rates), ledger.plan()),
         rates});
    host_.note(fmt::format("links have changed their rates: the plan carries {:.1f} rounds/s",
                           ledger.plan().rounds_per_s));
  } else if (step == RateWatch::Step::plan) {
    plans_.study(ledger.campus(), presumed_rates(campus, ledger.link_rates()));
    look_for_better_plan(ledger);
  }
  return wake;
}

}  // namespace grove
