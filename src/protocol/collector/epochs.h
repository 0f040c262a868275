#pragma once

#include <optional>

#include "protocol/collector/change_pace.h"
#include "protocol/collector/flow_control.h"
#include "protocol/collector/plan_book.h"
#include "protocol/mesh/mesh.h"
#include "protocol/tuning.h"

namespace grove {

// The leader's surveys, and the plans and orders that follow them. A failure only mends the plan's trees, so
// only relays that lost their path, and those above them, get new orders. Another plan is put to use when it
// is clearly better. Relays drop what they hold only in a restart: for a new leader, or when repair has
// failed.
class Epochs {
 public:
  enum class State : std::uint8_t {
    surveying,  // Data flows by the last orders, if there are any. What the log lacks cannot be told.
    ordered,    // The findings and the orders are this epoch's.
  };
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_survey(bool restarts, Micros now) = 0;
    virtual void on_plan(SetPlan plan) = 0;
    // Returns the credit to send with the orders, of which these are the collector's own.
    virtual Credit on_orders(const Orders& own, Micros now) = 0;
  };

  Epochs(std::uint64_t term, Mesh& mesh, PlanBook& plans, CollectorHost& host, const FlowControl& flow,
         Listener& listener)
      : mesh_(mesh), plans_(plans), host_(host), flow_(flow), listener_(listener), epoch_{term, 0} {}

  // `ledger` is with all that has been proposed.
  Micros poll(const Ledger& ledger, Micros now);

  State state() const { return state_; }
  std::uint64_t number() const { return epoch_.number; }
  bool has_orders() const { return last_ordered_ != 0; }
  const Tempo& tempo() const { return tempo_; }
  // Whether links that are down have cost the plan much of its rate.
  bool is_crippled() const { return is_crippled_; }
  Micros survey_time() const { return survey_time_; }
  bool wants_change() const { return pace_.change_is_wanted(); }
  const std::vector<NodeId>& twins() const { return twins_; }

 private:
  void start_survey(const Campus& campus, Micros now);
  void give_orders(const Ledger& ledger, Micros now);
  Plan choose_plan(const Ledger& ledger, const LinkRates& rates, Micros now);
  void adopt(Plan plan);
  std::size_t send_orders(std::vector<Orders> orders, const Credit& credit);
  Micros follow_rates(const Ledger& ledger, Micros now);
  // When a plan that is known should replace the one in use, or `never`.
  Micros better_plan_due(const Campus& campus, const Plan& plan, const LinkRates& rates) const;
  bool carries_load(const Plan& plan) const;
  double tempo_rate(const Campus& campus, const Plan& plan, const LinkRates& rates) const;

  Mesh& mesh_;
  PlanBook& plans_;
  CollectorHost& host_;
  const FlowControl& flow_;
  Listener& listener_;

  State state_ = State::surveying;
  Epoch epoch_;
  bool is_repeated_ = false;
  std::string cause_;
  std::uint32_t campus_version_ = 0;
  Micros started_ = 0;
  Micros survey_patience_ = 30 * second;
  Micros survey_time_ = 0;
  std::uint64_t last_ordered_ = 0;  // 0 from a restart until its orders.
  RoundSet members_;                // Of that epoch.
  ChangePace pace_;
  std::vector<NodeId> twins_;

  Plan base_;  // As it was adopted. Every mending starts from it, so a link that returns restores it.
  TreeId first_tree_ = 0;
  Tempo tempo_;
  bool is_crippled_ = false;
  std::vector<Orders> given_;  // By node.

  std::uint64_t plans_seen_ = 0;
  Micros plan_due_ = never;
  Micros rates_changed_at_ = 0;
  std::uint64_t rate_news_seen_ = 0;
  Micros last_rate_news_ = 0;
  Micros rates_unsettled_since_ = never;
};

}  // namespace grove
