#include "sim_flow/flow_scenario.h"

#include <fmt/core.h>

#include "lab/generate/generator.h"
#include "lab/generate/scale_to_bound.h"
#include "sim/world.h"

namespace grove::sim {
namespace {

constexpr double bound_rounds_per_s = 1000;
constexpr Micros start = 2 * second;
constexpr Micros step = 50 * millisecond;

CampusFile small_campus(Random& random) {
  CampusFile file = generate_campus({.sensors = 300,
                                     .relays = 24,
                                     .seed = random.bits(),
                                     .grouping = random.pick({Grouping::building, Grouping::tenant}),
                                     .tenants = 4});
  scale_to_bound(file, bound_rounds_per_s);
  return file;
}

double seconds(Micros time) { return static_cast<double>(time) / second; }

class Trial {
 public:
  Trial(std::uint64_t seed, const CampusFile& file, bool verbose)
      : world_(seed, build_campus(file), 3, 200), random_(world_.random) {
    world_.verbose = verbose;
    world_.audited = false;
  }

  // Sources stop for different times, and perhaps a relay and the leader too.
  void backlog() {
    begin(0.5);
    const Micros calm_lag = finality_lag();
    const Micros longest = random_.pick({300, 1000, 3000, 8000}) * millisecond;
    const std::uint64_t one_in = random_.pick({1, 2, 4});
    for (Client& client : world_.clients) {
      if (random_.one_in(one_in)) pause(client.host, random_.between(0, longest), longest);
    }
    if (random_.one_in(2)) pause(random_.among(world_.relays).host, 0, longest);
    if (random_.one_in(3)) pause(world_.leader()->host, longest / 2, longest);
    pass(longest);
    const Micros lag = finality_lag();
    // At half the bound, what is spare drains a second's rounds in a second.
    const Micros took = time_until([&] { return finality_lag() <= calm_lag + 2 * step; });
    at_most(fmt::format("seconds to drain {:.1f} s", seconds(lag)), seconds(took), 1.5 * seconds(lag) + 1);
  }

  void overload() {
    begin(2);
    share_out(1);
  }

  void halved_links() {
    begin(0.8);
    for (auto& [ends, path] : world_.network.paths()) {
      const auto is_link = [](const Peer& one, const Peer& other) {
        return one.role == Peer::Role::relay && other.role != Peer::Role::source;
      };
      if (is_link(ends.first, ends.second) || is_link(ends.second, ends.first)) path.mbps /= 2;
    }
    pass(7 * second);
    share_out(0.5);
  }

  // The burst after a stall must not leave the others waiting for them.
  void late_sensors() {
    begin(random_.pick({0.05, 0.2}), 50);
    pass(5 * second);
    const Micros calm_wait = longest_wait_in(2 * second);
    for (Client& client : world_.clients) pause(client.host, 0, 6 * second);
    pass(16 * second);
    at_most("ms of waiting after a burst", 1000 * seconds(longest_wait_in(2 * second)),
            1500 * seconds(calm_wait) + 20);
  }

  void slow_segment() {
    begin(0.2);
    const Micros calm_wait = longest_wait_in(2 * second);
    victim_ = &*std::ranges::max_element(world_.clients, {},
                                         [](const Client& each) { return each.sensors().size(); });
    const Client& victim = *victim_;
    const double share = random_.pick({0.2, 0.4, 0.7});
    // Rows of 15 bits a sensor.
    const double mbps = share * rounds_per_s_ * static_cast<double>(victim.sensors().size()) * 15 / 1e6;
    for (auto& [ends, path] : world_.network.paths()) {
      if (ends.first == victim.host.identity()) path.mbps = mbps;
    }
    const Micros wait = longest_wait_in(20 * second);
    const std::uint64_t before = victim.answered_rounds();
    pass(20 * second);
    at_least(fmt::format("share of {:.4f} Mbit/s", mbps),
             static_cast<double>(victim.answered_rounds() - before) / 20 / (share * rounds_per_s_), 0.6);
    at_most("ms of others' waiting", 1000 * seconds(wait), 2000 * seconds(calm_wait) + 100);
  }

  std::uint64_t finish() {
    if (!misses_.empty()) throw Violation(misses_);
    std::uint64_t saved = 0;
    for (const Client& client : world_.clients) saved += client.answered_rounds() * client.sensors().size();
    return saved;
  }

 private:
  void begin(double share_of_bound, std::uint64_t late_one_in = no_round) {
    rounds_per_s_ = share_of_bound * bound_rounds_per_s;
    world_.workload = {.start = start, .period = static_cast<Micros>(second / rounds_per_s_)};
    std::vector<SensorId> late;
    for (const Segment& segment : world_.campus->segments) {
      std::vector<SensorId> on_time;
      for (const SensorId sensor : segment.sensors)
        (random_.one_in(late_one_in) ? late : on_time).push_back(sensor);
      if (!on_time.empty()) world_.clients.emplace_back(world_, world_.workload, on_time, 0, no_round, 0);
    }
    on_time_ = world_.clients.size();
    for (const SensorId sensor : late) {
      world_.clients.emplace_back(world_, world_.workload, std::vector{sensor}, 0, no_round,
                                  random_.between(0, 5 * second));
    }
    pass(start + 2 * second);
  }

  void pass(Micros time) {
    for (const Micros end = world_.network.now() + time; world_.network.now() < end;) {
      world_.network.run_until(world_.network.now() + step);
      if (world_.verbose && world_.network.now() % (10 * step) == 0) log_progress();
    }
  }

  void log_progress() {
    if (world_.leader() == nullptr) return;
    const Collector& collector = world_.leader()->collector();
    std::string line =
        fmt::format("round {}, credit to {}, sources at", due(), collector.leader_status().credit_end);
    for (const auto& [token, lease] : collector.ledger().leases().active()) {
      const RoundSet& rounds = collector.ledger().frontiers().rounds_of(lease.first_starter);
      line += fmt::format(" {}+{}", rounds.first_missing(), rounds.end() - rounds.first_missing());
    }
    world_.log("leader", line);
  }

  void pause(Host& host, Micros from, Micros until) {
    world_.network.after(from, [&host] { host.set_paused(true); });
    world_.network.after(until, [&host] { host.set_paused(false); });
  }

  Round due() const { return world_.workload.tick_at(world_.network.now()); }

  Micros finality_lag() {
    Round final_below = 0;
    for (const ReplicaNode& replica : world_.replicas)
      final_below = std::max(final_below, replica.collector().ledger().final_below());
    return static_cast<Micros>(due() - std::min(due(), final_below)) * world_.workload.period;
  }

  Micros time_until(const std::function<bool()>& has_happened) {
    Micros time = 0;
    for (; !has_happened() && time < 60 * second; time += step) pass(step);
    return time;
  }

  Micros longest_wait_in(Micros time) {
    for (Client& client : world_.clients) client.forget_waits();
    pass(time);
    Micros longest = 0;
    for (std::size_t index = 0; index < on_time_; ++index) {
      if (&world_.clients[index] != victim_)
        longest = std::max(longest, world_.clients[index].longest_wait());
    }
    return longest;
  }

  // Under overload every source gets the same rate, which is near the bound of what is left.
  void share_out(double share_left) {
    constexpr Micros span = 20 * second;
    pass(5 * second);
    std::vector<double> rates;
    rates.reserve(world_.clients.size());
    for (const Client& client : world_.clients)
      rates.push_back(-static_cast<double>(client.answered_rounds()));
    pass(span);
    for (std::size_t index = 0; index < rates.size(); ++index)
      rates[index] =
          (rates[index] + static_cast<double>(world_.clients[index].answered_rounds())) / seconds(span);
    const auto [slowest, fastest] = std::ranges::minmax(rates);
    at_least("share of the bound", slowest / bound_rounds_per_s / share_left, 0.8);
    at_least("fairness", slowest / fastest, 0.9);
  }

  void judge(const std::string& finding, bool holds) {
    world_.log("figure", finding);
    if (!holds) misses_ += finding + "; ";
  }
  void at_most(std::string_view what, double figure, double limit) {
    judge(fmt::format("{}: {:.2f}, at most {:.2f}", what, figure, limit), figure <= limit);
  }
  void at_least(std::string_view what, double figure, double limit) {
    judge(fmt::format("{}: {:.2f}, at least {:.2f}", what, figure, limit), figure >= limit);
  }

  World world_;
  Random& random_;
  double rounds_per_s_ = 0;
  std::size_t on_time_ = 0;  // They come first among the clients.
  const Client* victim_ = nullptr;
  std::string misses_;
};

}  // namespace

std::uint64_t run_flow_scenario(std::uint64_t seed, bool verbose) {
  constexpr std::array strains{
      &Trial::backlog, &Trial::backlog,  &Trial::backlog,      &Trial::backlog,      &Trial::backlog,
      &Trial::backlog, &Trial::overload, &Trial::halved_links, &Trial::late_sensors, &Trial::slow_segment};
  Random choices(seed);
  const CampusFile file = small_campus(choices);
  Trial trial(choices.bits(), file, verbose);
  (trial.*strains[seed % strains.size()])();
  return trial.finish();
}

}  // namespace grove::sim
