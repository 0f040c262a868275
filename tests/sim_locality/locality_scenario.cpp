#include "sim_locality/locality_scenario.h"

#include <fmt/core.h>

#include "planner/bound.h"
#include "planner/paths.h"
#include "protocol/collector/orders.h"
#include "sim/elections.h"
#include "sim/scenario.h"

namespace grove::sim {
namespace {

constexpr Micros warm_up = 3 * second;
constexpr Micros calm_time = 3 * second;
constexpr Micros trouble_time = 6 * second;
constexpr std::uint32_t least_sensors = 30;
constexpr double most_rounds_per_s = 200;
constexpr std::uint64_t first_seed_with_elections = 1'000'000'000;

using Waits = std::vector<Micros>;  // The longest of each bystander.

Micros longest(const Waits& waits) { return waits.empty() ? 0 : std::ranges::max(waits); }

CampusFile campus_with_leaf(Random& random) {
  CampusFile file;
  const auto sensors_of = [](const CampusFile& each) { return build_campus(each).sensors.size(); };
  do file = random_campus(random);
  while (sensors_of(file) < least_sensors);
  file.grace = 60 * second;
  file.relays.emplace_back("leaf");
  auto link = file.links.back();
  link.a = file.relays[random.below(file.relays.size() - 1)];
  link.b = "leaf";
  file.links.push_back(link);
  auto segment = file.segments.front();
  segment.name = "leaf-bus";
  segment.relays = {"leaf"};
  segment.sensors.resize(1);
  segment.sensors.front().name = "leaf-sensor";
  segment.sensors.front().count = 2;
  file.segments.push_back(segment);
  return file;
}

class Trial {
 public:
  Trial(std::uint64_t seed, const CampusFile& file, bool verbose)
      : world_(seed, build_campus(file), 3, 200), random_(world_.random) {
    world_.verbose = verbose;
    const Campus& campus = *world_.campus;
    const double share = random_.pick({1.0 / 3, 0.5, 0.7});
    const double rounds_per_s =
        std::min(share * flow_bound(campus, stated_rates(campus)).rounds_per_s, most_rounds_per_s);
    world_.workload = {.start = warm_up / 2, .period = static_cast<Micros>(second / rounds_per_s)};
    end_tick_ = world_.workload.tick_at(warm_up + calm_time + trouble_time);
    for (const Segment& segment : campus.segments) {
      if (!segment.sensors.empty())
        world_.clients.emplace_back(world_, world_.workload, segment.sensors, 0, end_tick_, 0);
    }
    for (std::size_t index = 0; index + 1 < world_.clients.size(); ++index) bystanders_.push_back(index);
  }

  // In the time in which run() has its trouble.
  Waits waits_without_trouble() {
    world_.network.run_until(warm_up + calm_time);
    waits_since();
    world_.network.run_until(warm_up + calm_time + trouble_time);
    return waits_since();
  }

  std::uint64_t run(const std::function<Waits()>& control) {
    world_.network.run_until(warm_up);
    waits_since();
    world_.network.run_until(warm_up + calm_time);
    const Micros calm_wait = longest(waits_since());
    const std::uint64_t restarts = world_.leader()->collector().leader_status().restarts;

    const bool is_at_leaf = !random_.one_in(3);
    RelayNode& relay =
        is_at_leaf ? world_.relays.back() : world_.relays[random_.below(world_.relays.size() - 1)];
    const std::uint64_t kind = random_.below(is_at_leaf ? 7 : 3);
    if (!is_at_leaf) struck_ = relay.config.id;
    trouble(relay, kind);
    world_.network.run_until(warm_up + calm_time + trouble_time);
    const Waits waits = waits_since();
    world_.log("scenario", fmt::format("bystanders waited {} us when calm, and {} us in trouble", calm_wait,
                                       longest(waits)));
    world_.heal();
    world_.network.run_until(world_.network.now() + 20 * second);

    if (world_.leader()->collector().leader_status().restarts != restarts)
      throw Violation("one failure restarts the campus");
    if (world_.leader()->collector().leader_status().refused_partials > 0)
      throw Violation("one failure makes the log refuse a partial");
    if (!std::ranges::all_of(world_.clients, &Client::done))
      throw Violation("no progress: every reading has a verdict");
    world_.auditor.check_results();
    for (const std::size_t index : bystanders_) {
      if (world_.clients[index].resent_rounds() > 0) throw Violation("a bystander resends");
    }
    // An inner relay's victims share links and credit with bystanders, whose waits grove-sim-repair judges.
    if (is_at_leaf) check_waits(calm_wait, control(), waits);
    return world_.auditor.saved_count();
  }

  // A leader may fail before its first survey has ended.
  std::uint64_t run_elections() {
    world_.network.run_until(warm_up + calm_time);
    Elections elections(world_);
    while (world_.network.now() < warm_up + calm_time + trouble_time) {
      if (elections.can_strike()) {
        elections.strike(random_.among(Elections::faults),
                         random_.between(1, random_.pick({400, 1500})) * millisecond);
      }
      world_.network.run_until(world_.network.now() + random_.pick({1, 5, 40, 1000, 2000}) * millisecond);
    }
    world_.network.run_until(world_.network.now() + 20 * second);

    elections.check();
    if (world_.leader()->collector().leader_status().refused_partials > 0)
      throw Violation("an election makes the log refuse a partial");
    if (!std::ranges::all_of(world_.clients, &Client::done))
      throw Violation("no progress: every reading has a verdict");
    world_.auditor.check_results();
    return world_.auditor.saved_count();
  }

 private:
  void check_waits(Micros calm_wait, const Waits& untroubled, const Waits& troubled) {
    const Micros slack = calm_wait + allowance();
    for (std::size_t index = 0; index < troubled.size(); ++index) {
      if (troubled[index] > untroubled[index] + slack)
        throw Violation(fmt::format("a bystander waits {} us, not {}", troubled[index], untroubled[index]));
    }
    if (longest(untroubled) > calm_wait + slack)
      throw Violation(
          fmt::format("with no trouble a source waits {} us, not {}", longest(untroubled), calm_wait));
    if (longest(troubled) > calm_wait + slack)
      throw Violation(fmt::format("a bystander waits {} us, and {} when calm", longest(troubled), calm_wait));
  }

  // The plan may have changed since the last blow.
  void leave_out_victims() {
    if (struck_ == no_node) return;
    const Campus& campus = *world_.campus;
    std::erase_if(bystanders_, [&](std::size_t index) {
      const SegmentId segment = campus.sensors[world_.clients[index].sensors().front()].segment;
      return depends_on(campus, world_.leader()->collector().ledger().plan(), segment, struck_);
    });
  }

  // This is the longest wait and not a percentile, so it includes the one hold that misses the leaf.
  Micros allowance() {
    const Ledger& ledger = world_.leader()->collector().ledger();
    const std::vector<TreeRole> roles = orders_for(*ledger.campus(), ledger.prepared_campus()->runs,
                                                   ledger.link_rates(), ledger.plan())[collector_node]
                                            .trees;
    return (20 + std::ranges::max(roles, {}, &TreeRole::hold_ms).hold_ms) * millisecond;
  }

  Waits waits_since() {
    Waits waits;
    for (const std::size_t index : bystanders_) {
      waits.push_back(world_.clients[index].longest_wait());
      world_.clients[index].forget_waits();
    }
    return waits;
  }

  void every_other_second(std::string_view what, const std::function<void()>& start,
                          const std::function<void()>& end) {
    world_.log("scenario", what);
    for (Micros time = 0; time < trouble_time; time += 2 * second) {
      world_.network.after(time, [this] { leave_out_victims(); });
      world_.network.after(time, start);
      world_.network.after(time + random_.between(100, 1500) * millisecond, end);
    }
  }

  void set_cut(const Peer& peer, bool cut) {
    for (auto& [ends, path] : world_.network.paths()) {
      if ((ends.first == peer || ends.second == peer) && ends.first.role != Peer::Role::source &&
          ends.second.role != Peer::Role::source)
        path.cut = cut;
    }
    world_.network.release_held();
  }

  void trouble(RelayNode& relay, std::uint64_t kind) {
    Client& client = world_.clients.back();
    const std::string& name = relay.host.identity().name;
    const auto now_tick = [this] { return world_.workload.tick_at(world_.network.now()); };
    switch (kind) {
      case 0:
        return every_other_second(name + " crashes", [&] { relay.crash(true); }, [&] { relay.start(); });
      case 1:
        return every_other_second(
            name + " pauses", [&] { relay.host.set_paused(true); }, [&] { relay.host.set_paused(false); });
      case 2:
        return every_other_second(
            name + " is cut off", [&, this] { set_cut(relay.host.identity(), true); },
            [&, this] { set_cut(relay.host.identity(), false); });
      case 3:
        return every_other_second("its source crashes", [&] { client.crash(); }, [&] { client.start(); });
      case 4:
        return every_other_second(
            "its source gets twins",
            [&, this, now_tick] {
              world_.clients.emplace_back(world_, world_.workload, client.sensors(), now_tick(), end_tick_,
                                          0);
            },
            [] {});
      case 5:
        world_.log("scenario", "its source runs ahead");
        early_ = world_.workload;
        early_.start -= 30 * second;
        world_.clients.emplace_back(world_, early_, client.sensors(), now_tick(), end_tick_, 0);
        return;
      default:
        world_.log("scenario", "the leaf runs twice");
        twin_.emplace(relay.config, world_.network.add_unlisted_host(relay.host.identity()), std::nullopt,
                      1000);
        twin_->start();
        world_.network.after(trouble_time - second, [this] {
          if (world_.leader()->collector().leader_status().findings.twins != std::vector{twin_->config.id})
            throw Violation("a twin goes unnamed");
        });
    }
  }

  World world_;
  Random& random_;
  Workload early_;
  std::optional<RelayNode> twin_;
  std::uint64_t end_tick_ = 0;
  NodeId struck_ = no_node;
  std::vector<std::size_t> bystanders_;  // Among the clients.
};

}  // namespace

std::uint64_t run_locality_scenario(std::uint64_t seed, bool verbose) {
  Random choices(seed);
  const CampusFile file = campus_with_leaf(choices);
  const std::uint64_t world_seed = choices.bits();
  if (seed >= first_seed_with_elections) return Trial(world_seed, file, verbose).run_elections();
  const auto control = [&] { return Trial(world_seed, file, false).waits_without_trouble(); };
  return Trial(world_seed, file, verbose).run(control);
}

}  // namespace grove::sim
