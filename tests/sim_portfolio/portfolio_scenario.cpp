#include "sim_portfolio/portfolio_scenario.h"

#include <fmt/core.h>

#include <fstream>

#include "planner/paths.h"
#include "sim/elections.h"
#include "sim_portfolio/portfolio.h"

namespace grove::sim {
namespace {

using Site = Portfolio::Site;

constexpr std::uint64_t first_seed_with_elections = 1'000'000'000;

class Trial {
 public:
  Trial(std::uint64_t seed, const CampusFile& file, bool verbose) : portfolio_(seed, file, verbose) {}

  void far_sites() {
    start_calm();
    const std::uint64_t bytes = portfolio_.sent_bytes();
    portfolio_.pass(30 * second);
    at_most("repairs", status().epoch - before_.epoch, 0);
    judge("no link passes for slow",
          portfolio_.leader().ledger().link_rates() == stated_rates(*world_.campus));
    at_most("the longest wait, ms", portfolio_.take_waits().bystanders / millisecond, 5000);
    at_most("bytes a second for each segment", (portfolio_.sent_bytes() - bytes) / 30 / world_.clients.size(),
            4000);
  }

  void starved_processors() {
    start_calm();
    // Machines fill up all at once.
    for (RelayNode& relay : world_.relays) relay.host.set_processor_wait(100 * millisecond);
    portfolio_.pass(20 * second);
    at_most("repairs", status().epoch - before_.epoch, 0);
  }

  void failure_behind_slow_log() {
    start(250 * millisecond);
    world_.max_sync_time = 4 * second;
    portfolio_.pass(5 * second);
    RelayNode& relay = world_.relays[world_.random.among(portfolio_.sites).relay - 1];
    RelayNode& city = world_.relays[relay.config.neighbours.front().id - 1];
    for (int turn = 0; turn < 2; ++turn) {
      city.crash(true);
      portfolio_.pass(8 * second);
      city.start();
      portfolio_.pass(8 * second);
    }
    world_.max_sync_time = 2 * millisecond;
  }

  void site_away() {
    start_calm();
    std::size_t relays = 0;
    for (int turn = 0; turn < 2; ++turn) {
      Site& site = world_.random.among(portfolio_.sites);
      relays += site.relays.size();
      for (const bool cut : {true, false}) {
        portfolio_.set_cut(site, cut);
        pass_with_new_leases(15 * second);
        judge("the leader knows whether it is there",
              portfolio_.leader().reached_relays().contains(site.relay) != cut);
      }
    }
    judge_bystanders(relays);
  }

  void relay_killed() {
    start_calm();
    Site& site = world_.random.among(portfolio_.sites);
    site.is_victim = true;
    for (const NodeId id : {site.relay, *site.relays.rbegin()}) {
      world_.relays[id - 1].crash(world_.random.one_in(2));
      pass_with_new_leases(world_.random.between(1, 10) * second);
      world_.relays[id - 1].start();
      pass_with_new_leases(10 * second);
    }
    judge_bystanders(site.relays.size());
  }

  void core_killed() {
    start_calm();
    const NodeId id = busiest_relay(*world_.campus, portfolio_.leader().ledger().plan());
    portfolio_.note_victims(id);
    world_.relays[id - 1].crash(world_.random.one_in(2));
    portfolio_.pass(15 * second);
    world_.relays[id - 1].start();
    portfolio_.pass(10 * second);
    const auto [victims, bystanders] = portfolio_.take_waits();
    at_most("victims' wait, ms", victims / millisecond, 15'000);
    at_most("bystanders' wait, ms", bystanders / millisecond, 5000);
  }

  void storm() {
    start_calm();
    std::size_t relays = 0;
    for (Site& site : portfolio_.sites) {
      if (!world_.random.one_in(11)) continue;
      site.is_victim = true;
      relays += site.relays.size();
      world_.network.after(world_.random.between(0, 10 * second), [&] { portfolio_.set_cut(site, true); });
      world_.network.after(storm_time, [&] { portfolio_.set_cut(site, false); });
    }
    pass_with_new_leases(storm_time + 20 * second);
    judge_bystanders(relays);
  }

  void leader_fails(Elections::Fault fault) {
    start_calm();
    portfolio_.pass(10 * second + world_.random.between(0, second));
    const Micros calm_wait = portfolio_.take_waits().bystanders;
    Elections elections(world_);
    const Micros election = elections.strike(fault, 5 * second);
    portfolio_.pass(10 * second);
    elections.check();
    world_.log("figure", fmt::format("the election, ms: {}", election / millisecond));
    world_.log("figure", fmt::format("the longest wait when calm, ms: {}", calm_wait / millisecond));
    at_most("the longest wait, ms", portfolio_.take_waits().bystanders / millisecond, 5000);
    at_most("refused partials", status().refused_partials, 0);
    at_most("the new leader's resets", status().restarts, 0);
    before_ = status();
  }

  std::uint64_t finish() {
    const Round due = world_.workload.tick_at(world_.network.now());
    int seconds = 0;
    for (; seconds <= 30 && portfolio_.leader().ledger().final_below() < due; ++seconds)
      portfolio_.pass(second);
    at_most("seconds until all is final", seconds, 30);
    world_.log("figure", fmt::format("epochs: {}", status().epoch - before_.epoch));
    at_most("resets", status().restarts - before_.restarts, 0);
    if (!misses_.empty()) throw Violation(misses_);
    return portfolio_.saved_readings();
  }

 private:
  static constexpr Micros storm_time = 60 * second;

  LeaderStatus status() { return portfolio_.leader().leader_status(); }

  void start(Micros period) {
    portfolio_.pass(10 * second);
    portfolio_.start_sources(period);
    portfolio_.pass(10 * second);
    portfolio_.take_waits();
    before_ = status();
    world_.log("scenario", "begins");
  }
  void start_calm() {
    portfolio_.move_sites_away();
    start(second);
  }

  // A source at a near site asks for its lease again and again.
  void pass_with_new_leases(Micros time) {
    const auto is_near = [](const Network::Path* path) {
      return path->delay < 10 * millisecond && path->loses_one_in == 0 && path->mbps > 0.1;
    };
    const auto site = std::ranges::find_if(portfolio_.sites, [&](const Site& each) {
      return !each.is_victim && std::ranges::all_of(each.uplinks, is_near);
    });
    Client& client = *site->clients.front();
    for (const Micros end = world_.network.now() + time; world_.network.now() < end;) {
      const Micros asked_at = world_.network.now();
      client.crash();
      client.start();
      while (!client.is_attached() && world_.network.now() < end) portfolio_.pass(10 * millisecond);
      lease_wait_ = std::max(lease_wait_, world_.network.now() - asked_at);
      portfolio_.pass(300 * millisecond);
    }
  }

  void judge_bystanders(std::size_t victim_relays) {
    std::size_t backbone = world_.relays.size();
    for (const Site& site : portfolio_.sites) backbone -= site.relays.size();
    at_most("relays surveyed", portfolio_.relays_surveyed_since(before_.epoch), victim_relays + backbone);
    at_most("a bystander's wait for its lease, ms", lease_wait_ / millisecond, 700);
    at_most("bystanders' wait, ms", portfolio_.take_waits().bystanders / millisecond, 5000);
  }

  void judge(const std::string& finding, bool holds) {
    if (!holds) misses_ += finding + "; ";
  }
  void at_most(std::string_view what, std::uint64_t figure, std::uint64_t limit) {
    const std::string finding = fmt::format("{}: {}, at most {}", what, figure, limit);
    world_.log("figure", finding);
    judge(finding, figure <= limit);
  }

  Portfolio portfolio_;
  World& world_ = portfolio_.world;
  LeaderStatus before_;
  Micros lease_wait_ = 0;
  std::string misses_;
};

CampusFile campus_for(Random& random) {
  const char* const path = std::getenv("GROVE_SIM_CAMPUS");
  if (path == nullptr) return make_portfolio(random);
  std::ifstream file(path);
  return read_campus_file(std::string(std::istreambuf_iterator(file), {}));
}

}  // namespace

std::uint64_t run_portfolio_scenario(std::uint64_t seed, bool verbose) {
  constexpr std::array troubles{
      &Trial::far_sites, &Trial::starved_processors, &Trial::failure_behind_slow_log,
      &Trial::site_away, &Trial::relay_killed,       &Trial::core_killed,
      &Trial::storm};
  Random choices(seed);
  const CampusFile file = campus_for(choices);
  Trial trial(choices.bits(), file, verbose);
  if (seed >= first_seed_with_elections) {
    trial.leader_fails(Elections::faults[seed % Elections::faults.size()]);
  } else {
    (trial.*troubles[seed % troubles.size()])();
  }
  return trial.finish();
}

}  // namespace grove::sim
