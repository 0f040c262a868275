#include "sim_repair/repair_scenario.h"

#include <fmt/core.h>

#include "lab/generate/generator.h"
#include "planner/paths.h"
#include "sim/elections.h"
#include "sim_repair/drill.h"

namespace grove::sim {
namespace {

// Of what the links carry. Where a failure leaves less, nothing but lost capacity would be measured.
constexpr double peak = 0.8;

// Links of 0.1, 1 and 10 Mbit/s.
CampusFile thin_campus(Random& random) {
  return generate_campus({.sensors = 1200,
                          .relays = 40,
                          .seed = random.bits(),
                          .grouping = Grouping::tenant,
                          .tenants = 6,
                          .link_scale = 0.01});
}

double share_left_without_busiest(const CampusFile& file) {
  const Campus campus = build_campus(file);
  const Plan whole = make_plan(campus, stated_rates(campus));
  const LinkRates rates = rates_without(campus, {busiest_relay(campus, whole)});
  return std::min(repair_plan(campus, rates, whole).rounds_per_s / whole.rounds_per_s, 1.0);
}

class Trial {
 public:
  Trial(std::uint64_t seed, const CampusFile& file, const Drill::Load& load, bool verbose)
      : drill_(seed, file, load, verbose) {
    drill_.pass(load.start + 3 * second);
    drill_.take_waits();
    drill_.pass(2 * second);
    calm_ = drill_.take_waits().bystanders.back();
    epochs_ = drill_.epochs();
    restarts_ = drill_.restarts();
    saved_ = drill_.saved_readings();
  }

  template <int Allowed>
  void lost_packets() {
    for (auto& [ends, path] : drill_.world.network.paths()) path.loses_one_in = 100;
    pass_without_repair(60 * second, Allowed);
    at_most("the longest wait", drill_.take_waits().bystanders.back(), calm_ + second);
  }

  void starved_processors() {
    const Micros wait = drill_.world.random.pick({5, 15, 30}) * millisecond;
    // Machines fill up over a few seconds.
    for (Micros tenth = 1; tenth <= 10; ++tenth) {
      for (RelayNode& relay : drill_.world.relays) relay.host.set_processor_wait(wait * tenth / 10);
      for (Client& client : drill_.world.clients) client.host.set_processor_wait(wait * tenth / 10);
      drill_.pass(300 * millisecond);
    }
    pass_without_repair(15 * second);
    at_most("the longest wait", drill_.take_waits().bystanders.back(), calm_ + 60 * wait);
  }

  void late_sensors() {
    pass_without_repair(15 * second);
    at_most("the longest wait on time", drill_.take_waits().bystanders.back(), 2 * second);
  }

  void busiest_killed() {
    drill_.kill(drill_.busiest_relay(), 2 * second);
    judge_waits(4 * second, 500 * millisecond);
  }

  // The first pause must not make the second harder to notice.
  void busiest_paused_twice() {
    RelayNode& relay = drill_.busiest_relay();
    for (int turn = 0; turn < 2; ++turn) {
      drill_.pause(relay, 2 * second);
      judge_waits(5 * second, 700 * millisecond);
    }
  }

  void leader_fails() {
    Elections elections(drill_.world);
    drill_.make_all_victims();
    const ReplicaNode& leader = *drill_.world.leader();
    const std::uint64_t own_restarts = leader.collector().leader_status().restarts;
    elections.strike(drill_.world.random.among(Elections::faults), 10 * second);
    if (!leader.host.up()) restarts_ -= own_restarts;
    judge_waits(5 * second, second);
    elections.check();
  }

  void two_killed() {
    RelayNode* one = nullptr;
    RelayNode* other = nullptr;
    do std::tie(one, other) = std::pair(&drill_.inner_relay(), &drill_.inner_relay());
    while (!has_room_without({one->config.id, other->config.id}));
    drill_.kill(*one, 2 * second);
    drill_.pass(300 * millisecond);
    drill_.kill(*other, 2 * second);
    judge_waits(5 * second, 500 * millisecond);
  }

  void churn() {
    for (int kills = 0; kills < 4;) {
      RelayNode& relay = drill_.world.random.among(drill_.world.relays);
      if (!has_room_without({relay.config.id})) continue;
      drill_.kill(relay, second);
      judge_waits(2 * second, 500 * millisecond);
      ++kills;
    }
  }

  void edits() {
    for (int turn = 0; turn < 4; ++turn) {
      turn == 0 ? drill_.add_a_relay() : drill_.widen_a_link();
      judge_waits(3 * second, 0);
    }
    for (const Client& client : drill_.world.clients) judge("nobody resends", client.resent_rounds() == 0);
  }

  std::uint64_t finish() {
    judge("no restart", drill_.restarts() == restarts_);
    if (!misses_.empty()) throw Violation(misses_);
    return drill_.saved_readings() - saved_;
  }

 private:
  bool has_room_without(std::initializer_list<NodeId> relays) {
    return peak * drill_.world.rounds_per_s_without(relays) >= drill_.rounds_per_s();
  }

  // A reading that never gets its verdict has no wait, so finality is checked too.
  void pass(Micros time) {
    drill_.pass(time);
    const Round due = drill_.world.workload.tick_at(drill_.world.network.now());
    const Round behind = due - std::min(due, drill_.final_below());
    at_most("the lag of finality", static_cast<Micros>(behind) * drill_.world.workload.period,
            calm_ + 2 * second);
  }

  void pass_without_repair(Micros time, std::uint64_t allowed = 0) {
    pass(time);
    judge(fmt::format("{} needless repairs", drill_.epochs() - epochs_),
          drill_.epochs() - epochs_ <= allowed);
  }

  void judge_waits(Micros time, Micros victims_extra) {
    pass(time);
    const auto [victims, bystanders] = drill_.take_waits();
    if (!victims.empty()) at_most("victims' wait", victims.back(), calm_ + victims_extra);
    if (!bystanders.empty()) at_most("bystanders' wait", bystanders.back(), calm_ * 3 / 2 + 20 * millisecond);
  }

  void judge(const std::string& finding, bool holds) {
    if (!holds) misses_ += finding + "; ";
  }
  void at_most(std::string_view what, Micros figure, Micros limit) {
    const std::string finding = fmt::format("{}: {} ms, at most {} (calm {})", what, figure / millisecond,
                                            limit / millisecond, calm_ / millisecond);
    drill_.world.log("figure", finding);
    judge(finding, figure <= limit);
  }

  Drill drill_;
  Micros calm_ = 0;
  std::uint64_t epochs_ = 0;
  std::uint64_t restarts_ = 0;
  std::uint64_t saved_ = 0;
  std::string misses_;
};

struct Trouble {
  void (Trial::*strike)();
  Drill::Load load;
};

std::uint64_t run(const Trouble& trouble, std::uint64_t seed, const CampusFile& file, bool verbose) {
  Trial trial(seed, file, trouble.load, verbose);
  (trial.*trouble.strike)();
  return trial.finish();
}

}  // namespace

std::uint64_t run_false_alarm_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  const CampusFile file = thin_campus(choices);
  const std::array<Trouble, 4> troubles{{
      {&Trial::lost_packets<1>, {0.1}},
      {&Trial::starved_processors, {0.3}},
      {&Trial::late_sensors, {peak, 0.005}},
      {&Trial::edits, {peak}},
  }};
  return run(troubles[seed % troubles.size()], choices.bits(), file, verbose);
}

std::uint64_t run_lost_packets_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  const CampusFile file = thin_campus(choices);
  return run({&Trial::lost_packets<0>, {0.1}}, choices.bits(), file, verbose);
}

std::uint64_t run_repair_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  const CampusFile file = thin_campus(choices);
  const double left = share_left_without_busiest(file);
  const std::array<Trouble, 5> troubles{{
      {&Trial::busiest_killed, {peak * left}},
      {&Trial::busiest_paused_twice, {peak * left}},
      {&Trial::leader_fails, {peak}},
      {&Trial::two_killed, {1.0 / 3, 0.005}},
      {&Trial::churn, {0.5, 0.005}},
  }};
  return run(troubles[seed % troubles.size()], choices.bits(), file, verbose);
}

}  // namespace grove::sim
