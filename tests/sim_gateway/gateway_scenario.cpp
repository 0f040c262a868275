#include "sim_gateway/gateway_scenario.h"

#include <fmt/core.h>

#include <boost/container_hash/hash.hpp>
#include <set>

#include "model/campus/lookup.h"
#include "sim/faults.h"
#include "sim/scenario.h"
#include "sim_gateway/gateway_node.h"

namespace grove::sim {
namespace {

constexpr Micros fault_time = 8 * second;
constexpr Micros operator_delay = 5 * second;
constexpr Micros recovery_time = 120 * second;

using Cell = std::pair<Round, SensorId>;

// Devices, the gateways that they send to, and what those have acknowledged.
class Site {
 public:
  Site(World& world, const gateway::SensorChoice& choice);

  void strike();
  void heal();
  void finish();

 private:
  void await(std::string_view what, const std::function<bool()>& has_happened);
  template <class Holds>
  bool all_gateways(Holds holds) const {
    return std::ranges::all_of(gateways_, holds);
  }
  std::uint64_t steps_of(Cell cell) const {
    return boost::hash_value(cell) % (world_.campus->metric_of(cell.second).steps + 1);
  }
  void upgrade(GatewayNode& gateway);
  void take_readings();
  void send(Cell cell, unsigned tries_left);

  World& world_;
  Random& random_;
  gateway::SensorChoice choice_;
  std::deque<GatewayNode> gateways_;
  std::optional<RoundClock> clock_;
  std::map<SensorId, Micros> longest_delays_;  // `never` for a dead sensor.
  std::uint64_t skip_one_in_;
  std::set<Cell> acknowledged_;
  std::set<Cell> saved_;
  bool is_healed_ = false;
  bool devices_run_ = true;
};

Site::Site(World& world, const gateway::SensorChoice& choice)
    : world_(world),
      random_(world.random),
      choice_(choice),
      skip_one_in_(random_.pick<std::uint64_t>({no_round, 20, 2})) {
  const auto on_saved = [this](Round round, SensorId sensor) {
    // A crash may have a verdict repeated.
    if (saved_.emplace(round, sensor).second)
      world_.auditor.on_verdict(0, round, sensor, steps_of({round, sensor}), Verdict::saved);
  };
  for (int count = random_.pick({1, 2}); count > 0; --count) {
    const gateway::IntakeSettings settings{
        .max_spooled_readings = random_.pick<std::size_t>({100, 1'000'000}),
        .spool_slack_bytes = random_.pick<std::size_t>({300, 1'000'000}),
        .lateness = random_.pick<Micros>({0, second, 3 * second, 86'400 * second})};
    GatewayNode& gateway = gateways_.emplace_back(world, choice, settings, on_saved);
    if (gateways_.size() == 1 && random_.one_in(4)) {
      upgrade(gateway);
    } else {
      gateway.start();
    }
  }
  take_readings();
}

// The old lease could still lapse or be fenced, so faults and twins wait until it binds.
void Site::upgrade(GatewayNode& gateway) {
  const Segment& segment = world_.campus->segments[*find_segment(*world_.campus, choice_.segments.front())];
  const Cell cell{random_.below(40), segment.sensors.front()};
  const bool has_spool = gateway.run_former_release(segment, cell.first, steps_of(cell));
  gateway.start();
  if (has_spool) await("a reading of format 1 is saved", [&] { return saved_.contains(cell); });
}

void Site::take_readings() {
  if (!devices_run_) return;
  world_.network.after(world_.campus->round_period, [this] { take_readings(); });
  if (ReplicaNode* leader = world_.leader(); leader != nullptr && leader->collector().ledger().campus())
    clock_ = leader->collector().ledger().clock();
  if (!clock_) return;
  const Round round = clock_->round_at(true_clock_offset + world_.network.now());
  for (const SensorId sensor : choice_.in(*world_.campus)) {
    const Micros longest_delay =
        longest_delays_
            .try_emplace(sensor, random_.pick<Micros>({0, 0, 0, 0, 200 * millisecond, 4 * second, never}))
            .first->second;
    if (longest_delay == never || random_.one_in(skip_one_in_)) continue;
    world_.network.after(random_.between(0, longest_delay), [=, this] { send({round, sensor}, 3); });
  }
}

// A sender tries again without an answer, and now and then in spite of one.
void Site::send(Cell cell, unsigned tries_left) {
  if (!devices_run_) return;
  const Micros time = clock_->origin_unix + static_cast<Micros>(cell.first) * clock_->period;
  if (!acknowledged_.contains(cell) || random_.one_in(4)) {
    for (GatewayNode& gateway : gateways_) {
      gateway.offer(cell.second, time, steps_of(cell), [this, cell](bool is_acknowledged) {
        if (is_acknowledged) acknowledged_.insert(cell);
      });
    }
  }
  if (tries_left > 0)
    world_.network.after(random_.between(1, second), [=, this] { send(cell, tries_left - 1); });
}

void Site::strike() {
  GatewayNode& gateway = random_.among(gateways_);
  if (!gateway.up()) return;
  const Micros duration = random_.between(1, random_.pick({20, 500, 6000})) * millisecond;
  const auto afterwards = [&](const std::function<void()>& action) {
    world_.network.after(duration, [this, action] {
      if (!is_healed_) action();
    });
  };
  switch (random_.below(6)) {
    case 0:
      world_.log("a gateway", "hands over");
      return gateway.hand_over();
    case 1:
      world_.log("a gateway", "has a wrong clock");
      gateway.clock_error = random_.pick({-3600, -2, 2, 3600}) * second;
      return afterwards([&gateway] { gateway.clock_error = 0; });
    default:
      world_.log("a gateway", fmt::format("crashes for {} ms", duration / millisecond));
      gateway.crash();
      return afterwards([&gateway] { gateway.start(); });
  }
}

void Site::heal() {
  is_healed_ = true;
  for (GatewayNode& gateway : gateways_) {
    gateway.clock_error = 0;
    if (gateway.up()) gateway.crash();
    gateway.start();
  }
}

void Site::await(std::string_view what, const std::function<bool()>& has_happened) {
  const Micros deadline = world_.network.now() + recovery_time;
  while (!has_happened()) {
    if (world_.network.now() >= deadline) throw Violation(fmt::format("no progress: {}", what));
    world_.network.run_until(world_.network.now() + 50 * millisecond);
  }
  world_.log("scenario", what);
}

void Site::finish() {
  const std::size_t acknowledged_before = acknowledged_.size();
  longest_delays_.clear();
  for (const SensorId sensor : choice_.in(*world_.campus)) longest_delays_[sensor] = 0;
  // An edit may have left the gateways no sensor.
  await("a gateway takes readings again",
        [&] { return acknowledged_.size() > acknowledged_before || choice_.in(*world_.campus).empty(); });
  devices_run_ = false;
  await("the spools are empty", [&] { return all_gateways(&GatewayNode::is_drained); });
  for (GatewayNode& gateway : gateways_) gateway.hand_over();
  await("the gateways have said goodbye",
        [&] { return all_gateways(std::not_fn(&GatewayNode::has_leases)); });
  await("plain sources have their verdicts",
        [&] { return std::ranges::all_of(world_.clients, &Client::done); });

  if (!all_gateways(std::not_fn(&GatewayNode::has_lost_readings)))
    throw Violation("an accepted reading is refused");
  if (!std::ranges::includes(saved_, acknowledged_)) throw Violation("an acknowledged reading is not saved");
  world_.auditor.check_results();
}

}  // namespace

std::uint64_t run_gateway_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  CampusFile file = random_campus(choices);
  file.outage = file.grace;
  for (CampusFile::LinkEntry& link : file.links) link.mbps = std::max(link.mbps, 0.1);
  World world(choices.bits(), build_campus(file), choices.one_in(5) ? 1 : 3, choices.pick({50, 500, 3000}));
  Random& random = world.random;
  world.verbose = verbose;
  world.max_sync_time = random.pick({1, 3, 30}) * millisecond;
  for (ReplicaNode& replica : world.replicas)
    replica.set_clock_offset(true_clock_offset + random.between(-second, second) * random.below(2));

  // Plain sources keep the rounds moving, so that a gateway's absence runs past the grace.
  const std::uint64_t end_tick = world.workload.tick_at(fault_time + second);
  gateway::SensorChoice choice;
  for (const Segment& segment : world.campus->segments) {
    if (segment.sensors.empty()) continue;
    if (choice.segments.empty() || (!world.clients.empty() && random.one_in(4))) {
      choice.segments.push_back(segment.name);
    } else {
      world.clients.emplace_back(world, world.workload, segment.sensors, 0, end_tick, 0);
    }
  }
  Site site(world, choice);

  Faults faults(world, file, end_tick);
  for (std::int64_t left = random.between(1, 24); left > 0; --left) {
    world.network.at(random.between(world.network.now(), fault_time - 1),
                     [&] { world.clients.empty() || random.one_in(2) ? site.strike() : faults.strike(); });
  }
  world.network.run_until(fault_time);
  faults.stop();
  world.heal();
  site.heal();
  world.log("scenario", "healed");
  world.network.after(operator_delay,
                      [&] { std::ranges::for_each(world.replicas, &ReplicaNode::override_if_empty); });
  site.finish();
  return world.auditor.saved_count();
}

}  // namespace grove::sim
