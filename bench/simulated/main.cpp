// A whole campus in the simulator, where processors are free and links are not. Faults strike in turn.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "io/deploy/files.h"
#include "model/campus/lookup.h"
#include "sim_repair/drill.h"

namespace grove::sim {
namespace {

constexpr Micros step = 100 * millisecond;
constexpr Micros report_time = 500 * millisecond;

struct Options {
  std::string campus;
  std::uint64_t seed = 1;
  Drill::Load load;
  double start_s = 2;
  double warm_up_s = 2;
  double seconds = 8;
  std::vector<std::string> faults;
  double gap_s = 2;
  double down_s = 1;
  double lateness_s = 5;
  bool verbose = false;
};

Micros micros(double seconds) { return static_cast<Micros>(seconds * second); }

RelayNode& relay_named(Drill& drill, const std::string& name) {
  if (name == "any") return drill.world.random.among(drill.world.relays);
  if (name == "inner") return drill.inner_relay();
  if (name == "busiest") return drill.busiest_relay();
  const NodeId node = find_node(*drill.world.campus, name).value_or(collector_node);
  if (node == collector_node) throw UserError("the campus has no relay " + name);
  return drill.world.relays[node - 1];
}

void strike(Drill& drill, const std::string& fault, Micros down_time) {
  const std::string kind = fault.substr(0, fault.find(':'));
  const std::string target = fault.substr(fault.find(':') + 1);
  if (fault == "kill:leader") return drill.kill_leader(down_time);
  if (fault == "widen") return drill.widen_a_link();
  if (fault == "add") return drill.add_a_relay();
  if (kind == "kill") return drill.kill(relay_named(drill, target), down_time);
  if (kind == "pause") return drill.pause(relay_named(drill, target), down_time);
  if (kind != "none") throw UserError(fault + " is not a fault: --help lists them");
}

void report(Drill& drill) {
  const auto [victims, bystanders] = drill.take_waits();
  fmt::print("{:6.1f}", static_cast<double>(drill.world.network.now()) / second);
  for (const std::vector<Micros>* waits : {&bystanders, &victims}) {
    for (const double share : {0.5, 0.99, 1.0}) fmt::print("{:8}", quantile(*waits, share) / millisecond);
  }
  fmt::print("{:9}{:8}{:9}\n", drill.final_below(), drill.epochs(), drill.restarts());
  std::fflush(stdout);
}

void run(Options options) {
  options.load.start = micros(options.start_s);
  options.load.lateness = micros(options.lateness_s);
  Drill drill(options.seed, read_campus_file(read_text_file(options.campus)), options.load, options.verbose);
  fmt::print("{:.1f} rounds/s. Of each on-time source's longest wait, in ms:\n{:>16}{:>21}\n",
             drill.rounds_per_s(), "bystanders", "victims");
  fmt::print("{:>6}{:>8}{:>8}{:>8}{:>8}{:>8}{:>8}{:>9}{:>8}{:>9}\n", "s", "median", "99%", "most", "median",
             "99%", "most", "final", "epochs", "restarts");
  drill.pass(options.load.start + micros(options.warm_up_s) - report_time);
  drill.take_waits();
  drill.pass(report_time);
  report(drill);

  const std::uint64_t saved_before = drill.saved_readings();
  std::size_t turn = 0;
  for (Micros time = 0; time < micros(options.seconds);) {
    if (!options.faults.empty() && time >= micros(options.gap_s) * static_cast<Micros>(turn))
      strike(drill, options.faults[turn++ % options.faults.size()], micros(options.down_s));
    drill.pass(step);
    time += step;
    if (time % report_time == 0) report(drill);
  }
  const double offered =
      options.seconds * drill.rounds_per_s() * static_cast<double>(drill.world.campus->sensors.size());
  fmt::print("Saved {:.1f}% of the offer\n",
             100 * static_cast<double>(drill.saved_readings() - saved_before) / offered);
}

}  // namespace
}  // namespace grove::sim

int main(int argc, char** argv) try {
  grove::sim::Options options;
  CLI::App app("Runs a campus in the simulator, and prints its waits");
  app.add_option("campus", options.campus)->required();
  app.add_option("--seed", options.seed);
  app.add_option("--share", options.load.share_of_bound, "Of the bound");
  app.add_option("--start", options.start_s, "Seconds until the first round");
  app.add_option("--warm-up", options.warm_up_s, "Seconds from then until the first fault");
  app.add_option("--seconds", options.seconds);
  app.add_option(
      "--faults", options.faults,
      "They take turns: kill:leader, kill:RELAY, pause:RELAY, widen (a link), add (a relay) or none. "
      "RELAY is a name, any, inner or busiest");
  app.add_option("--gap", options.gap_s, "Seconds between faults");
  app.add_option("--down", options.down_s, "Seconds that each lasts");
  app.add_option("--late", options.load.late_share, "The share of sensors that are always late");
  app.add_option("--lateness", options.lateness_s, "By this many seconds at most");
  app.add_flag("--verbose", options.verbose);
  CLI11_PARSE(app, argc, argv);
  grove::sim::run(options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
