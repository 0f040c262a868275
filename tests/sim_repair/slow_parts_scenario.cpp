#include "sim_repair/slow_parts_scenario.h"

#include <fmt/core.h>

#include "lab/generate/generator.h"
#include "planner/bound.h"
#include "sim_repair/drill.h"

namespace grove::sim {
namespace {

constexpr Micros time_to_give_way = 15 * second;
constexpr Micros time_to_return = 30 * second;
// The simulated TCP never backs off, so it takes this to do the harm of a real link that loses one in three.
constexpr std::uint64_t heavy_loss = 2;
constexpr Micros step = 250 * millisecond;

bool has_weak_point(const Campus& campus) {
  for (NodeId relay = 1; relay < campus.nodes.size(); ++relay) {
    if (std::ranges::count(repair_plan(campus, rates_without(campus, {relay}), {}).home, no_node) > 0)
      return true;
  }
  return false;
}

// No single relay cuts anything off.
CampusFile meshed_campus(Random& random) {
  for (;;) {
    const auto relays = static_cast<std::uint32_t>(random.between(6, 24));
    CampusFile file = generate_campus({.sensors = 5 * relays,
                                       .relays = relays,
                                       .seed = random.bits(),
                                       .layout = random.pick({Layout::campus, Layout::mesh, Layout::ring})});
    if (!has_weak_point(build_campus(file))) return file;
  }
}

Drill::Load load_of(double rounds_per_s, const CampusFile& file) {
  const Campus campus = build_campus(file);
  return {rounds_per_s / flow_bound(campus, stated_rates(campus)).rounds_per_s};
}

class Trial {
 public:
  Trial(Random& choices, const CampusFile& file, bool verbose)
      : drill_(choices.bits(), file, load_of(choices.pick({2, 10, 40}), file), verbose) {
    world_.audited = true;
    drill_.pass(random_.between(4 * second, 16 * second));
    world_.log("drill", "the trouble begins");
  }

  void leaders_disk() {
    ReplicaNode& leader = *world_.leader();
    leader.set_disk_delay(random_.pick({100, 500, 2000, 3000}) * millisecond);
    demand_new_leader(leader, Ailment::disk);
  }

  void starved_leader() {
    ReplicaNode& leader = *world_.leader();
    leader.host.set_stall(random_.between(200, 280) * millisecond);
    demand_new_leader(leader, Ailment::processor);
  }

  void lossy_leader() {
    ReplicaNode& leader = *world_.leader();
    for (const RelayNode& relay : world_.relays) world_.set_loss(leader.host, relay.host, heavy_loss);
    demand_new_leader(leader, Ailment::network);
  }

  void starved_relay() {
    RelayNode& relay = drill_.busiest_relay();
    relay.host.set_stall(random_.pick({250, 500, 900}) * millisecond);
    demand_detour(relay, Ailment::processor);
  }

  void lossy_relay() {
    RelayNode& relay = drill_.busiest_relay();
    world_.set_loss(relay.host, heavy_loss);
    demand_detour(relay, Ailment::network);
  }

  // The slow relay becomes the only way for a segment, by the leader's knowledge or only by the source's.
  void slow_relay_is_needed() {
    const Segment& segment = random_.among(world_.campus->segments);
    RelayNode& relay = world_.relays[segment.relays.front() - 1];
    relay.host.set_stall(400 * millisecond);
    await("the relay is not passed over", time_to_give_way, [&] { return is_passed_over(relay); });
    const bool others_die = random_.one_in(2);
    for (const NodeId id : std::span(segment.relays).subspan(1)) {
      RelayNode& other = world_.relays[id - 1];
      if (others_die) other.crash(random_.one_in(2));
      world_.network.path({Peer::Role::source, segment.name}, other.host.identity()).cut = true;
    }
    await("a relay that is needed stays passed over", others_die ? 8 * second : time_to_return,
          [&] { return !is_passed_over(relay); });
    drill_.pass(10 * second);
    const std::uint64_t epochs = drill_.epochs();
    watch(30 * second, [&] { return !is_passed_over(relay) && finding_on(relay); }, "the choice flaps");
    if (drill_.epochs() > epochs + 30) throw Violation("the surveys do not end");
  }

  void all_disks() {
    const Micros delay = random_.pick({100, 500, 2000}) * millisecond;
    for (ReplicaNode& replica : world_.replicas) {
      world_.network.after(random_.between(0, 2 * second), [&replica, delay, factor = random_.between(2, 4)] {
        replica.set_disk_delay(delay * factor / 3);
      });
    }
    demand_stillness();
  }

  void loss_everywhere() {
    const std::uint64_t one_in = random_.pick({50, 20, 10, 4});
    for (const RelayNode& relay : world_.relays) world_.set_loss(relay.host, one_in);
    demand_stillness();
  }

  void waits_everywhere() {
    const Micros wait = random_.pick({20, 60, 200}) * millisecond;
    for (RelayNode& relay : world_.relays) relay.host.set_processor_wait(wait);
    for (ReplicaNode& replica : world_.replicas)
      replica.host.set_processor_wait(std::min(wait, 40 * millisecond));
    demand_stillness();
  }

  // Their peers are idle, but would be as slow with the same work.
  void overworked_parts() {
    for (Host* host : {&world_.leader()->host, &drill_.busiest_relay().host}) {
      host->set_busy(true);
      host->set_stall(random_.between(150, 250) * millisecond);
    }
    demand_stillness();
  }

  // Any process may stop for a moment, and any sync take long, independently of the others.
  void hiccups() {
    for (Micros time = 0; time < 60 * second; time += random_.between(0, 600 * millisecond)) {
      world_.network.after(time, [this] {
        const Micros length = random_.between(20, random_.pick({200, 1500})) * millisecond;
        ReplicaNode& replica = random_.among(world_.replicas);
        if (random_.one_in(3)) {
          replica.set_disk_delay(length);
          return world_.network.after(100 * millisecond, [&replica] { replica.set_disk_delay(0); });
        }
        Host& host = random_.one_in(4) ? replica.host : random_.among(world_.relays).host;
        host.set_paused(true);
        world_.network.after(length, [&host] { host.set_paused(false); });
      });
    }
    demand_stillness();
  }

  std::uint64_t finish() {
    world_.heal();
    const Round due = world_.workload.tick_at(world_.network.now());
    await("a part that is well again is not used", time_to_return,
          [&] { return is_still() && drill_.final_below() > due; });
    await("a relay does not return", 5 * second, [&] {
      return world_.leader() != nullptr &&
             std::ranges::count(world_.leader()->collector().ledger().link_rates(), 0) == 0;
    });
    std::ranges::for_each(world_.clients, &Client::say_goodbye);
    await("a reading has no verdict", time_to_return,
          [&] { return std::ranges::all_of(world_.clients, &Client::done); });
    world_.auditor.check_results();
    return world_.auditor.saved_count();
  }

 private:
  std::vector<SlowRelay> slow_relays() {
    return world_.leader() == nullptr ? std::vector<SlowRelay>()
                                      : world_.leader()->collector().leader_status().findings.slow_relays;
  }
  std::optional<SlowRelay> finding_on(const RelayNode& relay) {
    const std::vector<SlowRelay> all = slow_relays();
    const auto found = std::ranges::find(all, relay.config.id, &SlowRelay::relay);
    return found == all.end() ? std::nullopt : std::optional(*found);
  }
  bool is_passed_over(const RelayNode& relay) {
    return finding_on(relay).value_or(SlowRelay()).is_passed_over;
  }
  std::size_t slow_parts() {
    return slow_relays().size() + world_.replicas.size() -
           std::ranges::count(world_.replicas, Ailment::none, &ReplicaNode::ailment);
  }
  bool is_still() { return slow_parts() == 0; }

  void await(const char* failure, Micros limit, const std::function<bool()>& is_done) {
    const Micros began = world_.network.now();
    for (; !is_done(); drill_.pass(step)) {
      if (world_.network.now() - began >= limit) throw Violation(failure);
    }
    world_.log("figure",
               fmt::format("not so after {} ms: {}", (world_.network.now() - began) / millisecond, failure));
  }
  void watch(Micros time, const std::function<bool()>& holds, const char* failure) {
    for (const Micros end = world_.network.now() + time; world_.network.now() < end; drill_.pass(step)) {
      if (!holds()) throw Violation(failure);
    }
  }

  void demand_stillness() {
    watch(60 * second, [&] { return is_still(); }, "a part that is no slower than its peers is blamed");
  }

  // From `time_to_give_way` after the onset, waits are as short as in a healthy campus.
  void demand_relief(const std::function<bool()>& gives_way) {
    drill_.pass(time_to_give_way);
    drill_.take_waits();
    const std::uint64_t epochs = drill_.epochs();
    watch(30 * second, gives_way, "a slow part is in use, or has the wrong name");
    if (slow_parts() != 1) throw Violation("a healthy part is blamed too");
    if (drill_.epochs() > epochs + 1) throw Violation("the surveys do not end");
    if (const Micros wait = drill_.take_waits().bystanders.back(); wait > 500 * millisecond)
      throw Violation(fmt::format("a reading still waits {} ms", wait / millisecond));
  }

  void demand_new_leader(const ReplicaNode& slow, Ailment ailment) {
    demand_relief([&] { return world_.leader() != nullptr && !slow.leads() && slow.ailment() == ailment; });
  }

  void demand_detour(const RelayNode& slow, Ailment ailment) {
    const std::uint64_t term = world_.leader()->leading_term();
    demand_relief([&] { return is_passed_over(slow) && finding_on(slow)->ailment == ailment; });
    if (world_.leader()->leading_term() != term) throw Violation("a slow relay deposes the leader");
  }

  Drill drill_;
  World& world_ = drill_.world;
  Random& random_ = world_.random;
};

}  // namespace

std::uint64_t run_slow_parts_scenario(std::uint64_t seed, bool verbose) {
  constexpr std::array troubles{
      &Trial::leaders_disk,     &Trial::starved_leader,       &Trial::lossy_leader, &Trial::starved_relay,
      &Trial::lossy_relay,      &Trial::slow_relay_is_needed, &Trial::all_disks,    &Trial::loss_everywhere,
      &Trial::waits_everywhere, &Trial::overworked_parts,     &Trial::hiccups};
  Random choices(seed);
  Trial trial(choices, meshed_campus(choices), verbose);
  (trial.*troubles.at(seed % troubles.size()))();
  return trial.finish();
}

}  // namespace grove::sim
