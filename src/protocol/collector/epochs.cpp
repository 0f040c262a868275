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
                                          "{0} holds too much",       "{0} met stale or repeated readings"};
  const auto name = [&](NodeId node) {
    return node < campus.nodes.size() ? campus.nodes[node].name : "a new relay";
  };
  return fmt::format(fmt::runtime(phrases[static_cast<std::size_t>(alarm.cause)]), name(alarm.reporter),
                     name(alarm.neighbour));
}

bool is_measured(const Campus& campus, const LinkRates& rates) {
  return !std::ranges::equal(rates, campus.links,
                             [](double rate, const Link& link) { return rate == 0 || rate == link.mbps; });
}

bool is_close(std::uint64_t one, std::uint64_t other) {
  return static_cast<double>(std::max(one, other)) <=
         rough_tolerance * static_cast<double>(std::min(one, other)) + 1;
}

// A tempo is part of every relay's orders, and a leaf changes the holds of all above it. Roughly right will
// do.
bool is_close(const Tempo& one, const Tempo& other) {
  return is_close(one.window_rounds, other.window_rounds) && is_close(one.window_ms, other.window_ms);
}

bool is_close(const TreeRole& one, const TreeRole& other) {
  return one.turns == other.turns && one.parent == other.parent && one.children == other.children &&
         is_close(one.hold_ms, other.hold_ms);
}

}  // namespace

Micros Epochs::poll(const Ledger& ledger, Micros now) {
  const Campus& campus = *ledger.campus();
  const std::optional<Alarm>& alarm = mesh_.alarm();
  Micros due = never;
  Micros wake = never;
  if (campus_version_ != campus.version) {
    due = now;
  } else if (!mesh_.surveyed()) {
    due = started_ + survey_patience_;
    // A survey of a long, thin chain takes minutes, and must not be started again for ever.
    if (now >= due) survey_patience_ = std::min(4 * survey_patience_, longest_survey_patience);
  } else {
    // Even findings that are out of date mend more than none, and one restless link must not hold up the
    // rest.
    if (state_ == State::surveying && !(alarm && alarm->needs_restart())) {
      // Only once, since a relay that has yet to hear of an edit looks the same.
      is_repeated_ = !is_repeated_ && has_orders() && has_half_heard_relay(campus, mesh_.findings());
      is_repeated_ ? start_survey(campus, now) : give_orders(ledger, now);
      return now;
    }
    if (alarm && alarm->data_was_lost()) {
      due = started_ + survey_time_ + min_repair_gap;
    } else {
      wake = follow_rates(ledger, now);
      if (std::exchange(plans_seen_, plans_.plans_made()) != plans_.plans_made())
        plan_due_ = better_plan_due(campus, ledger.plan(), presumed_rates(campus, ledger.link_rates()));
      due = alarm || now >= plan_due_ ? pace_.want_change(now) : never;
      if (now < plan_due_) wake = std::min(wake, plan_due_);
    }
  }
  if (now < due) return std::min(due, wake);
  start_survey(campus, now);
  return now;
}

void Epochs::start_survey(const Campus& campus, Micros now) {
  const std::optional<Alarm> alarm = epoch_.number > 0 ? mesh_.alarm() : std::nullopt;
  if (alarm && alarm->needs_restart()) last_ordered_ = 0;
  state_ = State::surveying;
  campus_version_ = campus.version;
  started_ = now;
  pace_.on_survey();
  rates_unsettled_since_ = never;
  cause_ = alarm ? describe(*alarm, campus) : "a new leader, campus or plan";
  listener_.on_survey(!has_orders(), now);
  ++epoch_.number;
  const bool has_suspect = alarm && alarm->cause == Alarm::Cause::link_silent && !flow_.is_loaded();
  mesh_.start_survey({protocol_version, epoch_, has_suspect ? alarm->neighbour : collector_node,
                      epoch_.number - last_ordered_, has_orders() ? members_ : RoundSet()},
                     now);
}

Micros Epochs::better_plan_due(const Campus& campus, const Plan& plan, const LinkRates& rates) const {
  const Plan* best = rates_unsettled_since_ == never ? plans_.find(campus, rates) : nullptr;
  if (best == nullptr || best->trees == base_.trees || best->trees == plan.trees) return never;
  // With every link whole the plan will last, so even shallower trees at the same rate are worth the change.
  if (rates == stated_rates(campus)) return 0;
  // What is down may have been the bottleneck, and may soon be back.
  const bool is_no_worse = !flow_.is_loaded() && !is_measured(campus, rates) &&
                           clear_gain * plan.rounds_per_s >= base_.rounds_per_s;
  if (best->rounds_per_s > clear_gain * plan.rounds_per_s && !carries_load(plan) && !is_no_worse) return 0;
  const bool gains =
      best->rounds_per_s > (is_measured(campus, rates) ? clear_gain : small_gain) * plan.rounds_per_s;
  const Micros wait = is_no_worse ? std::max(steady_time, steady_surveys * survey_time_) : steady_time;
  return gains ? rates_changed_at_ + wait : never;
}

// With enough to spare for what a failure has left behind.
bool Epochs::carries_load(const Plan& plan) const {
  return !flow_.is_loaded() && 2 * flow_.rounds_per_s() <= plan.rounds_per_s;
}

// What is down may slow its own sensors to a crawl, and the others must keep their credit.
double Epochs::tempo_rate(const Campus& campus, const Plan& plan, const LinkRates& rates) const {
  const Plan* whole = is_measured(campus, rates) ? nullptr : plans_.find(campus, stated_rates(campus));
  return std::max(plan.rounds_per_s, whole != nullptr ? whole->rounds_per_s : 0);
}

void Epochs::adopt(Plan plan) {
  base_ = std::move(plan);
  first_tree_ += max_trees;
}

Plan Epochs::choose_plan(const Ledger& ledger, const LinkRates& rates, Micros now) {
  const std::shared_ptr<const Campus>& campus = ledger.campus();
  if (!plans_.planning()) plans_.study(campus, stated_rates(*campus));
  if (!has_orders()) {
    first_tree_ = 0;
    return base_ = plans_.plan_for(campus, rates, {ledger.plan(), ledger.link_rates()});
  }
  plans_.study(campus, rates);
  Plan mended = mend_plan(*campus, rates, base_);
  if (better_plan_due(*campus, mended, rates) <= now) {
    adopt(*plans_.find(*campus, rates));
    return base_;
  }
  if (clear_gain * mended.rounds_per_s >= base_.rounds_per_s || carries_load(mended) ||
      plans_.find(*campus, rates) != nullptr)
    return mended;
  Plan repaired = repair_plan(*campus, rates, base_);
  if (repaired.rounds_per_s <= clear_gain * mended.rounds_per_s) return mended;
  adopt(std::move(repaired));
  return base_;
}

void Epochs::give_orders(const Ledger& ledger, Micros now) {
  const std::shared_ptr<const Campus>& campus = ledger.campus();
  const Echo& findings = mesh_.findings();
  const LinkRates measured = rates_from_survey(*campus, findings);
  const LinkRates rates = presumed_rates(*campus, measured);
  if (measured != ledger.link_rates()) rates_changed_at_ = now;
  const TreeId tree_before = first_tree_;
  const Plan plan = choose_plan(ledger, rates, now);
  if (plan != ledger.plan() || measured != ledger.link_rates()) listener_.on_plan({plan, measured});

  const double rate = tempo_rate(*campus, plan, rates);
  is_crippled_ = clear_gain * plan.rounds_per_s < rate;
  std::vector<Orders> orders = orders_for(*campus, rates, plan, rate);
  const bool is_restart = !has_orders();
  if (is_restart || first_tree_ != tree_before || !is_close(tempo_, orders[collector_node].tempo))
    tempo_ = orders[collector_node].tempo;
  for (Orders& each : orders) {
    each.tempo = tempo_;
    each.first_tree = first_tree_;
    each.epoch = epoch_;
  }
  state_ = State::ordered;
  survey_time_ = now - started_;
  const Credit credit = listener_.on_orders(orders[collector_node], now);
  mesh_.set_planned(orders[collector_node]);
  const std::size_t ordered = send_orders(std::move(orders), credit);
  last_ordered_ = epoch_.number;
  members_ = findings.members;

  twins_.clear();
  for (const LinkReport& report : findings.reports)
    std::ranges::copy(report.twins, std::back_inserter(twins_));
  std::erase_if(twins_, [&](NodeId node) { return node >= campus->nodes.size(); });
  std::ranges::sort(twins_);
  twins_.erase(std::ranges::unique(twins_).begin(), twins_.end());
  const auto links_down = static_cast<std::size_t>(std::ranges::count(rates, 0.0));
  pace_.on_orders(links_down, now);
  rate_news_seen_ = mesh_.rate_news_count();
  plan_due_ = better_plan_due(*campus, plan, rates);
  host_.note(fmt::format(
      "epoch {}.{} ({}): {} {} ms, {} links down, {} relays ordered, {} trees for {:.1f} rounds/s, window {} "
      "rounds",
      epoch_.term, epoch_.number, cause_, is_restart ? "restart" : "survey", survey_time_ / millisecond,
      links_down, ordered, plan.trees.size(), plan.rounds_per_s, tempo_.window_rounds));
}

// Returns to how many relays.
std::size_t Epochs::send_orders(std::vector<Orders> orders, const Credit& credit) {
  const Echo& findings = mesh_.findings();
  given_.resize(orders.size());
  std::size_t count = 0;
  for (Orders& each : orders) {
    Orders& given = given_[each.relay];
    const bool has_arrived =
        !findings.without_orders.contains(each.relay) &&
        (given.epoch.number != last_ordered_ || findings.newly_ordered.contains(each.relay));
    if (has_arrived &&
        std::ranges::equal(given.trees, each.trees,
                           [](const TreeRole& one, const TreeRole& other) { return is_close(one, other); }) &&
        given.tempo == each.tempo && given.guests == each.guests && given.first_tree == each.first_tree)
      continue;
    each.credit = credit;
    given = std::move(each);
    Channel* channel = given.trees.empty() ? nullptr : mesh_.channel_down_to(given.relay);
    if (channel == nullptr) continue;
    channel->send(given);
    ++count;
  }
  return count;
}

// The operator is told at once. A new plan waits until the news stops: one made while only some of the slow
// links are known would lean on the others, and be worse than the old.
Micros Epochs::follow_rates(const Ledger& ledger, Micros now) {
  const std::shared_ptr<const Campus>& campus = ledger.campus();
  if (rate_news_seen_ != mesh_.rate_news_count()) {
    if (now < last_rate_news_ + rate_news_gap) return last_rate_news_ + rate_news_gap;
    rate_news_seen_ = mesh_.rate_news_count();
    last_rate_news_ = now;
    rates_unsettled_since_ = std::min(rates_unsettled_since_, now);
    const LinkRates rates = rates_from_survey(*campus, mesh_.findings());
    listener_.on_plan({rerate_plan(*campus, presumed_rates(*campus, rates), ledger.plan()), rates});
    host_.note(fmt::format("links have changed their rates: the plan carries {:.1f} rounds/s",
                           ledger.plan().rounds_per_s));
  }
  if (rates_unsettled_since_ == never) return never;
  const Micros quiet_time = tempo_.window_time();
  const Micros due = std::min(last_rate_news_ + quiet_time, rates_unsettled_since_ + 4 * quiet_time);
  if (now < due) return due;
  rates_unsettled_since_ = never;
  const LinkRates rates = presumed_rates(*campus, ledger.link_rates());
  plans_.study(campus, rates);
  plan_due_ = better_plan_due(*campus, ledger.plan(), rates);
  return never;
}

}  // namespace grove
