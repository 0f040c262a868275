#pragma once

#include <optional>

#include "protocol/collector/change_pace.h"
#include "protocol/collector/inheritance.h"
#include "protocol/collector/order_book.h"
#include "protocol/collector/plan_choice.h"
#include "protocol/collector/rate_watch.h"
#include "protocol/collector/slow_relays.h"

namespace grove {

// Decides when the leader surveys the links, and turns the findings into a plan and orders. Relays drop what
// they hold only in a restart: in a new history, or when repair has failed.
class Epochs {
 public:
  enum class State : std::uint8_t {
    surveying,  // Data flows by the last orders, if there are any. What the log lacks cannot be told.
    repairing,  // The same, but the findings are in, and the orders wait for a repair of the plan.
    ordered,    // The findings and the orders are this epoch's.
  };
  class Listener {
   public:
    virtual ~Listener() = default;
    // It may name more relays to visit.
    virtual void on_survey(Survey& survey, bool restarts) = 0;
    virtual void on_plan(SetPlan plan) = 0;
    // Returns the credit to send with the orders, of which these are the collector's own.
    virtual Credit on_orders(const Orders& own, Micros now) = 0;
  };

  Epochs(std::uint64_t term, Mesh& mesh, PlanBook& plans, CollectorHost& host, const FlowControl& flow,
         Listener& listener)
      : mesh_(mesh),
        plans_(plans),
        host_(host),
        flow_(flow),
        listener_(listener),
        choice_(plans, flow),
        orders_(mesh),
        epoch_{term, 0} {}

  // Before the first poll.
  void inherit(std::optional<Inheritance> inheritance);
  // `ledger` is with all that has been proposed.
  Micros poll(const Ledger& ledger, Micros now);

  State state() const { return state_; }
  std::uint64_t number() const { return epoch_.number; }
  bool has_orders() const { return orders_.last_epoch() != 0; }
  // Until this leader gives orders or restarts the campus.
  const std::optional<Inheritance>& inheritance() const { return inheritance_; }
  // Whether relays have orders, from this leader or an earlier one.
  bool carries_data() const { return has_orders() || inheritance_; }
  const Tempo& tempo() const { return orders_.tempo(); }
  // Whether links that are down have cost the plan much of its rate.
  bool is_crippled() const { return is_crippled_; }
  // How long the next may take.
  Micros survey_time() const { return std::max(survey_time_, whole_survey_time_); }
  bool wants_change() const { return pace_.change_is_wanted(); }
  const std::vector<NodeId>& twins() const { return twins_; }
  SlowRelays& slow_relays() { return slow_relays_; }
  const SlowRelays& slow_relays() const { return slow_relays_; }

 private:
  bool review_slow_relays(const Ledger& ledger, Micros now);
  bool awaits_links(Micros now) const;
  bool is_worth_repeating(const Campus& campus) const;
  LocalScope scope_for(const std::optional<Alarm>& alarm, const Campus& campus);
  void start_survey(const Campus& campus, Micros now);
  void look_for_lost_rate(const Ledger& ledger);
  void give_orders(const Ledger& ledger, Micros now);
  void note_twins(const Campus& campus);
  Micros follow_rates(const Ledger& ledger, Micros now);
  PlanChoice::Situation situation(const Ledger& ledger, const LinkRates& measured) const;
  void look_for_better_plan(const Ledger& ledger);

  Mesh& mesh_;
  PlanBook& plans_;
  CollectorHost& host_;
  const FlowControl& flow_;
  Listener& listener_;
  PlanChoice choice_;
  OrderBook orders_;
  RateWatch rate_watch_;
  ChangePace pace_;
  SlowRelays slow_relays_;
  RoundSet passed_over_;  // By the last survey.

  State state_ = State::surveying;
  Epoch epoch_;
  RoundSet visited_;  // By local surveys, since the last orders.
  unsigned repeats_ = 0;
  std::string cause_;
  std::uint32_t campus_version_ = 0;
  Micros started_ = 0;
  Micros survey_patience_ = 30 * second;
  Micros survey_time_ = 0;
  Micros whole_survey_time_ = 0;
  RoundSet members_;  // Of the last epoch that gave orders.
  std::optional<Inheritance> inheritance_;
  std::vector<NodeId> twins_;
  bool is_crippled_ = false;
  bool tempo_is_too_slow_ = false;
  std::uint64_t plans_seen_ = 0;
  Micros plan_due_ = never;
};

}  // namespace grove
