#include "sim_portfolio/portfolio.h"

#include <fmt/core.h>

#include "planner/paths.h"

namespace grove::sim {
namespace {

constexpr std::size_t core_count = 3;
constexpr std::size_t city_count = 5;
constexpr std::size_t site_count = 300;

std::string core(std::size_t index) { return fmt::format("core{}", index % core_count); }
std::string city(std::size_t index) { return fmt::format("city{}", index % city_count); }

void add_site(CampusFile& file, const std::string& name, Random& random) {
  const std::size_t home = std::min(random.below(city_count), random.below(city_count));
  const int floors = random.pick({1, 1, 1, 2, 3, 4, 9});
  file.relays.push_back(name);
  file.links.push_back({name, city(home), floors > 3 ? 0.5 : random.pick({0.064, 0.128, 2.0})});
  if (random.one_in(3)) file.links.push_back({name, city(home + 1), 0.128});
  for (int floor = 1; floor <= floors; ++floor) {
    const std::string relay = file.relays.emplace_back(fmt::format("{}-f{}", name, floor));
    file.links.push_back({relay, name, 10});
    file.segments.push_back({relay + "-bus",
                             {relay, name},
                             10,
                             {{"floor", relay}},
                             {{relay + "-t", "t", 4}, {relay + "-w", "w", 2}}});
  }
}

}  // namespace

CampusFile make_portfolio(Random& random) {
  CampusFile file = read_campus_file(R"({
    "name": "portfolio", "round_ms": 1000, "group_by": ["floor"], "collector": "collector",
    "metrics": [{"name": "t", "min": -40, "max": 125, "resolution": 0.01, "extremes": true},
                {"name": "w", "min": 0, "max": 500000, "resolution": 1}],
    "relays": [], "links": [], "segments": []})");
  for (std::size_t index = 0; index < core_count; ++index)
    file.links.push_back({file.relays.emplace_back(core(index)), file.collector, 10});
  for (std::size_t index = 0; index < city_count; ++index) {
    file.links.push_back({file.relays.emplace_back(city(index)), core(index), 10});
    file.links.push_back({city(index), core(index + 1), 1});
    file.links.push_back({city(index), city(index + 1), 1});
  }
  for (std::size_t index = 0; index < site_count; ++index) add_site(file, fmt::format("b{}", index), random);
  return file;
}

Portfolio::Portfolio(std::uint64_t seed, const CampusFile& file, bool verbose)
    : world(seed, build_campus(file), 3, 100) {
  world.audited = false;
  world.verbose = verbose;
  std::map<NodeId, std::set<NodeId>> relays_by_site;
  for (const Segment& segment : world.campus->segments)
    relays_by_site[segment.relays.back()].insert(segment.relays.begin(), segment.relays.end());
  for (const auto& [relay, relays] : relays_by_site) {
    Site& site = sites.emplace_back(relay, relays);
    const RelayNode& node = world.relays[relay - 1];
    for (const Neighbour& neighbour : node.config.neighbours) {
      if (relays.contains(neighbour.id)) continue;
      site.uplinks.push_back(&world.network.path(node.host.identity(), neighbour.peer));
      site.uplinks.push_back(&world.network.path(neighbour.peer, node.host.identity()));
    }
  }
}

void Portfolio::start_sources(Micros period) {
  world.workload = {.start = world.network.now() + 5 * second, .period = period};
  std::map<NodeId, Micros> phases;
  for (const Site& site : sites) phases[site.relay] = world.random.between(0, period / 10);
  for (const Segment& segment : world.campus->segments) {
    Site& site = *std::ranges::lower_bound(sites, segment.relays.back(), {}, &Site::relay);
    site.clients.push_back(&world.clients.emplace_back(world, world.workload, segment.sensors, 0, no_round,
                                                       phases[site.relay], true));
  }
}

void Portfolio::move_sites_away() {
  for (const Site& site : sites) {
    const Micros round_trip = world.random.pick({12, 40, 150, 600}) * millisecond;
    const std::uint64_t loses_one_in = world.random.pick({0, 1000, 50});
    for (Network::Path* path : site.uplinks) {
      // The network adds up to as much again.
      path->delay = round_trip / 2;
      path->round_trip = round_trip;
      path->loses_one_in = loses_one_in;
    }
  }
}

void Portfolio::set_cut(Site& site, bool cut) {
  site.is_victim = true;
  for (Network::Path* path : site.uplinks) path->cut = cut;
  if (!cut) world.network.release_held();
}

void Portfolio::note_victims(NodeId relay) {
  for (Site& site : sites) {
    const SegmentId segment = world.campus->sensors[site.clients.front()->sensors().front()].segment;
    site.is_victim |=
        site.relays.contains(relay) || depends_on(*world.campus, leader().ledger().plan(), segment, relay);
  }
}

Portfolio::Waits Portfolio::take_waits() {
  Waits waits;
  for (const Site& site : sites) {
    Micros& longest = site.is_victim ? waits.victims : waits.bystanders;
    for (Client* client : site.clients) {
      longest = std::max(longest, client->longest_wait());
      client->forget_waits();
    }
  }
  return waits;
}

std::size_t Portfolio::relays_surveyed_since(std::uint64_t epoch) const {
  return static_cast<std::size_t>(std::ranges::count_if(
      world.relays, [&](const RelayNode& node) { return node.relay && node.relay->epoch().number > epoch; }));
}

std::uint64_t Portfolio::sent_bytes() {
  std::uint64_t bytes = 0;
  for (const auto& [ends, path] : world.network.paths()) bytes += path.sent_bytes;
  return bytes;
}

std::uint64_t Portfolio::saved_readings() const {
  std::uint64_t count = 0;
  for (const Client& client : world.clients) {
    if (client.refusals() > 0) throw Violation("a reading is refused");
    count += client.answered_rounds() * client.sensors().size();
  }
  return count;
}

const Collector& Portfolio::leader() {
  if (world.leader() == nullptr) throw Violation("nobody leads");
  return world.leader()->collector();
}

}  // namespace grove::sim
