#include "sim/scenario.h"

#include <fmt/core.h>

#include "lab/generate/generator.h"
#include "model/campus/value_parser.h"
#include "planner/bound.h"
#include "sim/faults.h"

namespace grove::sim {
namespace {

constexpr Micros fault_time = 5 * second;
constexpr Micros recovery_time = 90 * second;
constexpr Micros operator_delay = 5 * second;  // By then every replica has heard all the others.
constexpr std::uint64_t calm_ticks = 20;

void log_frontiers(World& world) {
  if (world.leader() == nullptr) return;
  const Collector& collector = world.leader()->collector();
  std::string line = fmt::format("final below {}, credit to {}, sources at", collector.ledger().final_below(),
                                 collector.leader_status().credit_end);
  for (const auto& [token, lease] : collector.ledger().leases().active()) {
    line += fmt::format(" {}", collector.ledger().frontier(lease.first_starter));
  }
  world.log("leader", line);
}

// A thin campus may have been offered more than it can carry in the recovery time. So the deadline moves,
// but only while every stretch of time saves the promised share of what the bound allows. A long gap in the
// rounds costs a round trip for credit, so a workload with many is held to less.
void await(World& world, std::string_view what, const std::function<bool()>& has_happened) {
  constexpr Micros stretch = 10 * second;
  const double min_share_of_bound = world.workload.rounds_between_gaps == no_round ? 0.8 : 0.1;
  Micros deadline = world.network.now() + recovery_time;
  std::uint64_t saved_before_stretch = 0;
  while (!has_happened()) {
    if (world.network.now() == deadline - stretch) saved_before_stretch = world.auditor.saved_count();
    if (world.network.now() >= deadline) {
      const Campus& campus = *world.campus;
      const double readings_per_s =
          flow_bound(campus, stated_rates(campus)).rounds_per_s * campus.sensors.size();
      const std::uint64_t saved = world.auditor.saved_count() - saved_before_stretch;
      if (saved < min_share_of_bound * readings_per_s * stretch / second)
        throw Violation(fmt::format("no progress: {}", what));
      saved_before_stretch += saved;
      deadline += stretch;
    }
    world.network.run_until(world.network.now() + 50 * millisecond);
    if (world.verbose && world.network.now() % second == 0) log_frontiers(world);
  }
  world.log("scenario", what);
}

// With everything healed, new sources must have every reading saved and every round final.
void demand_calm_progress(World& world) {
  // An edit that a full disk or an election held up would retire the new sources' sensors.
  world.network.run_until(world.network.now() + 50 * millisecond);
  await(world, "no edit is pending", [&] {
    return world.leader() != nullptr &&
           std::ranges::all_of(world.replicas, &ReplicaNode::has_applied_its_log);
  });
  // An edit's sensors may begin ahead of the workload, within the bounds that the auditor has checked.
  const Ledger& ledger = world.leader()->collector().ledger();
  const Round edited_in = ledger.effective_round(ledger.campus()->version);
  const auto next_tick = [&] { return world.workload.tick_at(world.network.now()) + 1; };
  while (world.workload.round_of_tick(next_tick()) < edited_in)
    world.network.run_until(world.network.now() + 50 * millisecond);
  const std::uint64_t first_tick = next_tick();
  const std::size_t first_client = world.clients.size();
  const Round end = world.workload.round_of_tick(first_tick + calm_ticks - 1) + 1;
  // A gap among their rounds may take them past the clock, just when the campus has begun to go by it.
  const Round first = world.workload.round_of_tick(first_tick);
  const bool may_pass_clock = world.auditor.needs_replay(first) || end - first > calm_ticks;
  // Rounds start later, so that all have attached first: those who said goodbye are not waited for.
  world.workload.start += 10 * second;
  for (const Segment& segment : world.campus->segments) {
    if (segment.sensors.empty()) continue;
    world.clients.emplace_back(world, world.workload, segment.sensors, first_tick, first_tick + calm_ticks,
                               0);
    if (may_pass_clock) world.clients.back().state_replay();
  }
  await(world, "new readings have verdicts",
        [&] { return std::ranges::all_of(world.clients, &Client::done); });
  await(world, "all rounds are final", [&] { return world.auditor.final_below() >= end; });
  for (std::size_t index = first_client; index < world.clients.size(); ++index) {
    if (world.clients[index].refusals() > 0) throw Violation("a reading is refused on a healthy campus");
  }
}

constexpr std::uint64_t first_seed_with_bands = 1'000'000'000;
constexpr std::uint64_t first_seed_with_slow_parts = 9'000'000'000;

void add_bands(CampusFile& file, Random& random) {
  const Campus campus = build_campus(file);
  for (std::size_t index = 0; index < file.metrics.size(); ++index) {
    const Metric& metric = campus.metrics[index];
    for (std::uint64_t edge = 0;
         (edge += 1 + random.below(metric.steps / random.pick({1, 1, 8}) + 1)) <= metric.steps;)
      file.metrics[index].bands.push_back(value_of(metric, edge));
  }
}

}  // namespace

CampusFile random_campus(Random& random) {
  CampusShape shape{.seed = random.bits()};
  shape.relays = static_cast<std::uint32_t>(random.between(2, 12));
  shape.sensors = static_cast<std::uint32_t>(random.between(shape.relays, 60));
  shape.layout =
      random.pick({Layout::campus, Layout::ring, Layout::chain, Layout::grid, Layout::mesh, Layout::mesh});
  shape.grouping = random.pick({Grouping::none, Grouping::building, Grouping::floor, Grouping::tenant});
  shape.metrics = static_cast<std::uint32_t>(random.between(1, 3));
  shape.link_scale = random.pick({0.005, 0.02, 0.1, 1.0});
  shape.segment_mbps = random.pick({0.1, 1.0, 10.0});
  CampusFile file = generate_campus(shape);
  file.grace = random.pick({1, 2, 4}) * second;
  if (random.one_in(4)) {
    file.metrics[0] = {file.metrics[0].name, "", {0}, {static_cast<Int128>(max_steps)}, {1}};
  }
  for (std::size_t index = 0; index < file.metrics.size(); ++index)
    file.metrics[index].has_extremes = (shape.seed >> 2 * index) % 4 == 0;
  return file;
}

void add_clients(World& world, std::uint64_t end_tick) {
  Random& random = world.random;
  for (const Segment& segment : world.campus->segments) {
    std::array<std::vector<SensorId>, 2> groups;
    const bool split = random.one_in(3);
    for (const SensorId sensor : segment.sensors) {
      if (sensor == 0 || !random.one_in(200)) groups[split ? random.below(2) : 0].push_back(sensor);
    }
    for (const std::vector<SensorId>& sensors : groups) {
      const Micros lateness = random.one_in(6) ? random.between(1, 400) * millisecond : 0;
      if (sensors.empty()) continue;
      world.clients.emplace_back(world, world.workload, sensors, 0, end_tick, lateness,
                                 random.one_in(world.workload.binding_one_in));
    }
  }
}

std::uint64_t run_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  CampusFile file = random_campus(choices);
  if (seed >= first_seed_with_bands) add_bands(file, choices);
  const std::uint32_t replica_count = choices.pick({1, 3, 3, 3, 4});
  World world(choices.bits(), build_campus(file), replica_count, choices.pick({50, 500, 3000}));
  Random& random = world.random;
  world.verbose = verbose;
  world.max_sync_time = random.pick({1, 3, 30}) * millisecond;
  world.workload = {.start = second / 2,
                    .period = random.pick({4, 25, 25, 60, 300}) * millisecond,
                    .rounds_between_gaps = random.pick<Round>({no_round, no_round, 40}),
                    .skip_one_in = random.pick<std::uint64_t>({no_round, 100, 4}),
                    .binding_one_in = random.pick<std::uint64_t>({no_round, no_round, 3, 1})};
  const bool has_slow_parts = seed >= first_seed_with_slow_parts;
  if (has_slow_parts) world.workload.period = std::max(world.workload.period, 60 * millisecond);
  const Micros faults_end = world.workload.start + (has_slow_parts ? 6 * fault_time : fault_time);
  const std::uint64_t end_tick = world.workload.tick_at(faults_end + second);
  add_clients(world, end_tick);

  Faults faults(world, file, end_tick);
  for (std::int64_t left = random.between(1, 20); left > 0; --left) {
    world.network.at(random.between(0, faults_end - 1), [&] { faults.strike(); });
  }
  for (std::int64_t left = has_slow_parts ? random.between(1, 4) : 0; left > 0; --left)
    world.network.at(random.between(0, faults_end / 2), [&] { faults.slow_down(); });
  if (replica_count == 4 && random.one_in(2))
    world.network.at(random.between(0, faults_end / 2), [&] { faults.destroy_replica(); });
  // In a long run, such a source's clock would be so far ahead that it passed the last sources' rounds.
  for (std::int64_t left = has_slow_parts ? 0 : choices.pick({0, 0, 0, 2}); left > 0; --left)
    world.network.at(choices.between(0, faults_end / 2),
                     [&] { faults.leap_ahead(world.workload.tick_at(faults_end)); });
  world.network.run_until(faults_end);
  faults.stop();
  world.heal();
  world.log("scenario", "healed");
  world.network.after(operator_delay,
                      [&] { std::ranges::for_each(world.replicas, &ReplicaNode::override_if_empty); });

  await(world, "every reading has a verdict",
        [&] { return std::ranges::all_of(world.clients, &Client::done); });
  for (Client& client : world.clients) {
    if (client.binds()) client.say_goodbye();
  }
  await(world, "every binding lease has ended",
        [&] { return std::ranges::none_of(world.clients, &Client::binds); });
  await(world, "every replica has caught up",
        [&] { return std::ranges::all_of(world.replicas, &ReplicaNode::caught_up); });
  world.auditor.check_results();
  demand_calm_progress(world);
  world.auditor.check_results();
  return world.auditor.saved_count();
}

}  // namespace grove::sim
