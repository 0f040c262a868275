// A whole campus in the simulator, where processors are free and links are not. Relays are killed in turn.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "io/deploy/files.h"
#include "planner/bound.h"
#include "sim/world.h"

namespace grove::sim {
namespace {

struct Options {
  std::string campus;
  double share = 0.5;
  int warm_up_s = 4;
  int seconds = 8;
  std::vector<std::string> kill;
  double gap_s = 2;
  double down_s = 1;
  double late_share = 0;
  double lateness_s = 5;
  bool verbose = false;
};

Micros micros(double seconds) { return static_cast<Micros>(seconds * second); }

// Returns how many of the clients are on time. They come first.
std::size_t add_clients(World& world, const Options& options) {
  std::vector<SensorId> late;
  for (const Segment& segment : world.campus->segments) {
    std::vector<SensorId> on_time;
    for (const SensorId sensor : segment.sensors)
      (static_cast<double>(world.random.below(1'000'000)) < options.late_share * 1e6 ? late : on_time)
          .push_back(sensor);
    if (!on_time.empty()) world.clients.emplace_back(world, world.workload, on_time, 0, no_round, 0);
  }
  const std::size_t on_time = world.clients.size();
  for (const SensorId sensor : late) {
    world.clients.emplace_back(world, world.workload, std::vector{sensor}, 0, no_round,
                               world.random.between(30 * millisecond, micros(options.lateness_s)));
  }
  return on_time;
}

void schedule_kills(World& world, const Options& options) {
  for (std::size_t turn = 0;
       !options.kill.empty() && static_cast<double>(turn) * options.gap_s < options.seconds - 1; ++turn) {
    const std::string& name = options.kill[turn % options.kill.size()];
    const auto is_named = [&](const RelayNode& relay) { return relay.host.identity().name == name; };
    const auto named = std::ranges::find_if(world.relays, is_named);
    if (named == world.relays.end() && name != "any") throw UserError("the campus has no relay " + name);
    RelayNode& relay = name == "any" ? world.random.among(world.relays) : *named;
    const Micros time = options.warm_up_s * second + micros(static_cast<double>(turn) * options.gap_s);
    world.network.at(time, [&relay] {
      if (relay.host.up()) relay.crash(true);
    });
    world.network.at(time + micros(options.down_s), [&relay] {
      if (!relay.host.up()) relay.start();
    });
  }
}

void run(const Options& options) {
  World world(1, parse_campus(read_text_file(options.campus)), 3, 100);
  world.audited = false;
  world.verbose = options.verbose;
  const double rate = options.share * flow_bound(*world.campus, stated_rates(*world.campus)).rounds_per_s;
  world.workload = {.start = options.warm_up_s * second / 2, .period = micros(1 / rate)};
  const std::size_t on_time = add_clients(world, options);
  schedule_kills(world, options);

  fmt::print(
      "{:.1f} rounds/s. Of each on-time source's longest wait, in "
      "ms:\n{:>6}{:>8}{:>8}{:>8}{:>8}{:>10}{:>9}\n",
      rate, "s", "median", "90%", "99%", "most", "final", "restarts");
  for (Micros time = (options.warm_up_s - 1) * second; time <= (options.warm_up_s + options.seconds) * second;
       time += second / 2) {
    world.network.run_until(time);
    std::vector<Micros> waits;
    for (std::size_t index = 0; index < on_time; ++index) {
      waits.push_back(world.clients[index].longest_wait() / millisecond);
      world.clients[index].forget_waits();
    }
    std::ranges::sort(waits);
    if (world.leader() == nullptr) continue;
    const Collector& collector = world.leader()->collector();
    fmt::print("{:6.1f}{:8}{:8}{:8}{:8}{:10}{:9}\n", static_cast<double>(time) / second, waits[on_time / 2],
               waits[on_time * 9 / 10], waits[on_time * 99 / 100], waits.back(),
               collector.ledger().final_below(), collector.leader_status().restarts - 1);
  }
}

}  // namespace
}  // namespace grove::sim

int main(int argc, char** argv) try {
  grove::sim::Options options;
  CLI::App app("Runs a campus in the simulator, and prints its waits");
  app.add_option("campus", options.campus)->required();
  app.add_option("--share", options.share, "Of the bound");
  app.add_option("--warm-up", options.warm_up_s);
  app.add_option("--seconds", options.seconds);
  app.add_option("--kill", options.kill, "Relays that are killed in turn; `any` draws one");
  app.add_option("--gap", options.gap_s, "Seconds between kills");
  app.add_option("--down", options.down_s, "Seconds until a relay returns");
  app.add_option("--late", options.late_share, "The share of sensors that are always late");
  app.add_option("--lateness", options.lateness_s, "By this many seconds at most");
  app.add_flag("--verbose", options.verbose);
  CLI11_PARSE(app, argc, argv);
  grove::sim::run(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
