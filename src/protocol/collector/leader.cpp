#include "protocol/collector/leader.h"

#include <fmt/core.h>

#include "protocol/collector/orders.h"

namespace grove {
namespace {

constexpr std::size_t max_entries_in_flight = 4;
constexpr std::size_t target_entry_bytes = std::size_t{2} << 20;
constexpr Micros entry_gap = millisecond;
// An attach costs time for each sensor, and a leader that is busy for long passes for dead.
constexpr std::size_t target_entry_sensors = std::size_t{1} << 14;
constexpr std::size_t target_entry_supplements = std::size_t{1} << 16;
constexpr Micros floor_gap = 2 * millisecond;
constexpr Micros room_check_gap = 100 * millisecond;

constexpr Micros min_repair_gap = 10 * millisecond;
constexpr Micros rate_news_gap = 500 * millisecond;
constexpr Micros windows_for_rates_to_settle = 5;
constexpr Micros longest_survey_patience = 3600 * second;

std::string describe(const Alarm& alarm, const Campus& campus) {
  constexpr std::string_view phrases[] = {"{0} can reach {1} again",
                                          "{0} lost a spare link to {1}",
                                          "{0} gets no verdicts",
                                          "{0} holds too much",
                                          "{0} met stale or repeated readings",
                                          "{0} lost its link to {1}",
                                          "{0} hears nothing from {1}",
                                          "{0} lost the collector"};
  const auto name = [&](NodeId node) {
    return node < campus.nodes.size() ? campus.nodes[node].name : "a new relay";
  };
  return fmt::format(fmt::runtime(phrases[static_cast<std::size_t>(alarm.cause)]), name(alarm.reporter),
                     name(alarm.neighbour));
}

}  // namespace

Leader::Leader(std::uint64_t term, const Surroundings& surroundings, Micros now)
    : term_(term), around_(surroundings), ahead_(surroundings.committed), pack_(now) {
  ahead_.begin_entry(entry_format_version);
}

void Leader::submit(Command command) {
  if (commands_.empty()) unix_time_ = around_.host.unix_time();
  enqueue(std::move(command), {});
}

void Leader::enqueue(Command command, Waiter waiter) {
  // A partial is already in `ahead_`: that is how it was chosen.
  if (!std::holds_alternative<Partial>(command)) ahead_.apply(command, unix_time_);
  commands_.push_back(std::move(command));
  waiters_.push_back(waiter);
}

void Leader::on_partial(LinkId link, const Partial& partial) {
  require_format(intake_.has_value(), "data before any orders");
  intake_->on_partial(link, partial);
}

void Leader::on_request(SupplementRequest request) {
  require_format(supplements_.size() < max_sensor_ids, "more supplements than there can be sources");
  const Supplement& supplement = request.supplement;
  const Lease* lease = around_.committed.leases().find(supplement.token);
  // One with no news only asks how things stand, which needs no entry.
  if (lease != nullptr && supplement.partials.empty() && supplement.seal <= lease->seal)
    return answer_supplement({request.relay, request.ticket, supplement.token});
  supplements_.push_back(std::move(request));
}

void Leader::answer_supplement(const Asker& asker) {
  Channel* channel = around_.mesh.channel_down_to(asker.relay);
  if (channel == nullptr) return;
  SupplementReply reply{asker.relay, asker.ticket};
  if (const Lease* lease = around_.committed.leases().find(asker.token))
    reply.answer = {lease->binds(),
                    lease->binding_state(*around_.committed.campus(), around_.host.unix_time())};
  channel->send(reply);
}

void Leader::on_applied(std::vector<Ledger::Outcome> outcomes) {
  const std::vector<Waiter> waiters = std::move(proposed_.front());
  proposed_.pop_front();
  pack_moved_ = true;
  for (std::size_t index = 0; index < waiters.size(); ++index) {
    if (const auto* origin = std::get_if<Intake::Origin>(&waiters[index])) {
      if (std::get<bool>(outcomes[index])) {
        intake_->on_committed(*origin);
      } else {
        around_.mesh.raise(Alarm::Cause::conflict);
      }
    } else if (const auto* asker = std::get_if<Asker>(&waiters[index])) {
      Channel* channel = around_.mesh.channel_down_to(asker->relay);
      auto* grant = std::get_if<Grant>(&outcomes[index]);
      if (grant == nullptr) {
        answer_supplement(*asker);
      } else if (channel != nullptr) {
        channel->send(Reply{asker->relay, asker->ticket, std::move(*grant)});
      }
    }
  }
}

Micros Leader::poll(Micros now) {
  if (!around_.log.has_room()) {
    pack_.restart_grace(now);
    return std::min(now + room_check_gap, intake_ ? intake_->send_feedback(now) : never);
  }
  Micros wake = around_.committed.campus() ? run_epochs(now) : never;
  if (intake_) {
    wake = std::min(wake, follow_rates(now));
    wake = std::min(wake, follow_pack(now));
    wake = std::min(wake, intake_->send_feedback(now));
  }
  return std::min(wake, feed_log(now));
}

Micros Leader::run_epochs(Micros now) {
  const Mesh& mesh = around_.mesh;
  const bool data_lost = mesh.alarm() && mesh.alarm()->data_was_lost();
  // The links change when the edit commits, and a survey must not straddle that.
  if (ahead_.campus()->version != around_.committed.campus()->version) return never;
  Micros due = never;
  if (epoch_campus_version_ != ahead_.campus()->version) {
    due = now;
  } else if (!intake_ && !mesh.surveyed()) {
    due = epoch_started_ + survey_patience_;
    // A survey of a long, thin chain takes minutes, and must not be started again for ever.
    if (now >= due) survey_patience_ = std::min(4 * survey_patience_, longest_survey_patience);
  } else if (data_lost) {
    due = epoch_started_ + min_repair_gap;
  } else {
    if (!intake_) give_orders(now);
    if (std::exchange(plans_seen_, around_.plans.plans_made()) != around_.plans.plans_made() &&
        rates_unsettled_since_ == never) {
      has_better_plan_ = around_.plans.can_improve(*ahead_.campus(), ahead_.plan(), ahead_.link_rates());
    }
    if (mesh.alarm() || has_better_plan_) due = pace_.want_change(now);
  }
  if (now < due) return due;
  start_epoch(now);
  return now;
}

void Leader::start_epoch(Micros now) {
  const std::optional<Alarm> alarm = around_.mesh.alarm();
  // What was proposed still commits, ahead of the new epoch's grants, which is how sources learn of it.
  std::ranges::fill(waiters_, Waiter{});
  for (std::vector<Waiter>& waiters : proposed_) std::ranges::fill(waiters, Waiter{});
  requests_ = {};
  supplements_.clear();
  intake_.reset();
  epoch_campus_version_ = ahead_.campus()->version;
  epoch_started_ = now;
  pace_.on_survey();
  has_better_plan_ = false;
  rates_unsettled_since_ = never;
  epoch_cause_ =
      alarm && epoch_number_ > 0 ? describe(*alarm, *ahead_.campus()) : "a new leader, campus or plan";
  const bool has_suspect = alarm && alarm->cause == Alarm::Cause::link_silent;
  around_.mesh.start_survey({term_, ++epoch_number_}, has_suspect ? alarm->neighbour : collector_node, now);
}

void Leader::give_orders(Micros now) {
  const std::shared_ptr<const Campus> campus = ahead_.campus();
  const LinkRates rates = rates_from_reports(*campus, around_.mesh.reports());
  const Plan plan = around_.plans.plan_for(campus, rates, {ahead_.plan(), ahead_.link_rates()});
  if (plan != ahead_.plan() || rates != ahead_.link_rates()) submit(SetPlan{plan, rates});

  std::vector<Orders> orders = orders_for(*campus, rates, plan);
  const Tempo tempo = orders[collector_node].tempo;
  pack_.forgive(now);
  const Round floor = pack_.floor(ahead_, tempo, now);
  for (Orders& each : orders) {
    each.floor = floor;
    Channel* channel = around_.mesh.channel_down_to(each.relay);
    if (channel != nullptr && !each.trees.empty()) channel->send(each);
  }
  intake_.emplace(orders[collector_node], around_.mesh);
  reached_.assign(orders.size(), false);
  for (const Orders& each : orders) reached_[each.relay] = !each.trees.empty();
  const auto links_down = static_cast<std::size_t>(std::ranges::count(rates, 0.0));
  pace_.on_orders(links_down, now);
  ordered_rounds_per_s_ = plan.rounds_per_s;
  rate_news_seen_ = around_.mesh.rate_news_count();

  around_.host.note(
      fmt::format("epoch {}.{} ({}): survey {} ms, {} relays, {} links down, {} trees for {:.1f} rounds/s, "
                  "window {} rounds",
                  term_, epoch_number_, epoch_cause_, (now - epoch_started_) / millisecond,
                  std::ranges::count(reached_, true) - 1, links_down, plan.trees.size(), plan.rounds_per_s,
                  tempo.window_rounds));
}

// The operator is told at once. A new plan waits until the news stops: one made while only some of the slow
// links are known would lean on the others, and be worse than the old.
Micros Leader::follow_rates(Micros now) {
  const std::shared_ptr<const Campus> campus = ahead_.campus();
  if (campus->version != epoch_campus_version_) return never;
  if (rate_news_seen_ != around_.mesh.rate_news_count()) {
    if (now < last_rate_news_ + rate_news_gap) return last_rate_news_ + rate_news_gap;
    rate_news_seen_ = around_.mesh.rate_news_count();
    last_rate_news_ = now;
    rates_unsettled_since_ = std::min(rates_unsettled_since_, now);
    const LinkRates rates = rates_from_reports(*campus, around_.mesh.reports());
    submit(SetPlan{rerate_plan(*campus, rates, ahead_.plan()), rates});
    around_.host.note(fmt::format("links have changed their rates: the plan carries {:.1f} rounds/s",
                                  ahead_.plan().rounds_per_s));
  }
  if (rates_unsettled_since_ == never) return never;
  const Micros quiet_time = windows_for_rates_to_settle * intake_->tempo().window_ms * millisecond;
  const Micros due = std::min(last_rate_news_ + quiet_time, rates_unsettled_since_ + 4 * quiet_time);
  // A plan made before the other links are tried may lean on slow ones, so only a severe loss is worth it.
  const bool is_crippled = ahead_.plan().rounds_per_s < ordered_rounds_per_s_ / 3;
  if (is_crippled && now >= next_hasty_plan_) {
    next_hasty_plan_ = now + 4 * quiet_time;
  } else if (now < due) {
    return due;
  }
  rates_unsettled_since_ = never;
  around_.plans.study(campus, ahead_.link_rates());
  has_better_plan_ = around_.plans.can_improve(*campus, ahead_.plan(), ahead_.link_rates());
  return now;
}

Micros Leader::follow_pack(Micros now) {
  const Ledger& committed = around_.committed;
  if (pack_moved_ || proposed_.empty()) log_moved_at_ = now;
  if (now >= next_grace_check_) {
    // No source can move while nothing commits.
    if (now - log_moved_at_ > committed.campus()->grace / 2) pack_.restart_grace(now);
    next_grace_check_ = now + std::clamp(committed.campus()->grace / 16, 10 * millisecond, second);
    // Judged on `ahead_`, so that a source whose return is still on its way into the log is not expired.
    if (SensorSet overdue = pack_.overdue(ahead_, intake_->tempo(), reached_, now); !overdue.empty()) {
      around_.host.note(fmt::format("{} sensors have used up their grace, the first being {}", overdue.size(),
                                    ahead_.campus()->sensors[overdue.ranges().front().first].name));
      submit(Expire{std::move(overdue)});
    }
    wants_entry_ = proposed_.empty() && ahead_.has_overdue_finality(around_.host.unix_time());
  }
  const Micros due = std::max(next_floor_, pack_moved_ ? now : pack_.next_stall());
  if (now < due) return std::min(due, next_grace_check_);
  intake_->set_floor(pack_.floor(ahead_, intake_->tempo(), now));
  pack_moved_ = false;
  next_floor_ = now + floor_gap + static_cast<Micros>(ahead_.leases().active().size());
  return std::min(std::max(next_floor_, pack_.next_stall()), next_grace_check_);
}

Micros Leader::feed_log(Micros now) {
  if (proposed_.size() >= max_entries_in_flight) return never;
  if (!proposed_.empty() && now < last_entry_ + entry_gap) return last_entry_ + entry_gap;
  if (commands_.empty()) unix_time_ = around_.host.unix_time();
  if (intake_) {
    for (Intake::Arrival& arrival : intake_->release(ahead_, target_entry_bytes, unix_time_)) {
      enqueue(std::move(arrival.partial), arrival.origin);
    }
    enqueue_requests(now);
    enqueue_supplements();
  }
  if (!std::exchange(wants_entry_, false) && commands_.empty()) return never;
  ahead_.finish_entry(writer_.opens_chapter(), unix_time_);
  around_.log.propose(writer_.write(term_, unix_time_, commands_));
  commands_.clear();
  proposed_.push_back(std::exchange(waiters_, {}));
  last_entry_ = now;
  return never;
}

void Leader::enqueue_requests(Micros now) {
  requests_.review(ahead_);
  std::optional<Request> request;
  for (std::size_t sensors = 0; sensors < target_entry_sensors && (request = requests_.take());) {
    if (request->relay >= reached_.size() || !reached_[request->relay]) continue;
    sensors += std::max<std::size_t>(request->attach.sensors.size(), 1);
    const AttachSource command{request->segment, std::move(request->attach), request->binding};
    if (const RoundRange gap = request->gap; !gap.empty()) {
      // The answer is to the request as it was made, so that it names every late round since its start.
      AttachSource past_gap = command;
      past_gap.attach.offered = {gap.end, gap.end};
      enqueue(std::move(past_gap), {});
    }
    enqueue(command, Asker{request->relay, request->ticket});
    pack_.on_attach(ahead_, command.attach, now);
  }
}

void Leader::enqueue_supplements() {
  for (std::uint64_t readings = 0; readings < target_entry_supplements && !supplements_.empty();
       supplements_.pop_front()) {
    SupplementRequest& request = supplements_.front();
    readings += request.supplement.reading_count() + 1;
    const Asker asker{request.relay, request.ticket, request.supplement.token};
    enqueue(std::move(request.supplement), asker);
  }
}

LeaderStatus Leader::status() const {
  return {.leading = true,
          .epoch = epoch_number_,
          .surveying = !intake_,
          .planning = around_.plans.planning() || pace_.change_is_wanted(),
          .credit_end = intake_ ? intake_->floor() + intake_->tempo().window_rounds : 0};
}

}  // namespace grove
