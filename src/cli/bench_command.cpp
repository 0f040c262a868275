// The commands bench, load and check, which share their options and their report.

#include <fmt/core.h>

#include <random>

#include "cli/command.h"
#include "lab/bench/bench.h"
#include "lab/bench/host_load.h"
#include "lab/load/recording.h"
#include "protocol/consensus/quorum.h"

namespace grove::cli {
namespace {

constexpr double most_seconds = 1e8;

template <class Time>
CLI::Option* add_seconds(CLI::App& command, const std::string& name, Time& value, const std::string& help,
                         double least = 0) {
  const auto set = [&value](double seconds) { value = std::llround(seconds * second); };
  return command.add_option_function<double>(name, set, help)
      ->check(CLI::Range(least, most_seconds))
      ->option_text("SECONDS");
}

CLI::Option* add_share(CLI::App& command, const std::string& name, double& share, const std::string& help) {
  const auto set = [&share, name](const std::string& text) { share = bench::parse_share(name, text); };
  return command.add_option_function<std::string>(name, set, help + ", such as 0.05 or 5%")
      ->option_text("SHARE");
}

void set_values(load::LoadOptions& load, const std::string& text) {
  using enum check::Values;
  load.values = text == "uniform" ? uniform : text == "room" ? room : file;
  if (load.values != file) return;
  if (!std::filesystem::exists(text)) {
    throw UserError(fmt::format("--values takes uniform, room or a file, and there is no file '{}'", text));
  }
  load.recording = std::make_shared<load::Recording>(text);
}

void add_run_options(CLI::App& command, bench::Rate& rate, bench::RunOptions& run) {
  load::LoadOptions& load = run.load;
  load.seed = std::random_device()();
  command.add_option_function<std::string>(
      "--rate", [&rate](const std::string& text) { rate = bench::parse_rate(text); },
      "Rounds/s, a share of the bound such as 80%, or max");
  add_seconds(command, "--warm-up", load.warm_up,
              "Time before measuring (default 10, plus twice the longest logger's period)");
  command.add_option("--seed", load.seed, "Of the values (default: a fresh one)");
  command
      .add_option_function<std::string>(
          "--values", [&load](const std::string& text) { set_values(load, text); },
          "uniform over the range (default), as in a room, or replayed from a round,sensor,value file")
      ->option_text("uniform|room|FILE");
  CLI::Option* skip = add_share(command, "--skip", load.skip_share, "The chance that a reading is left out");
  CLI::Option* late =
      add_share(command, "--late", load.late_share, "The share of sensors that are always late");
  add_seconds(command, "--lateness", load.most_lateness,
              "Late sensors are from 0.03 s to this late (default 0.4)", 0.03);
  const auto make_untidy = [&load] {
    load.dead_share = check::untidy_dead_share;
    load.skip_share = check::untidy_skip_share;
    load.late_share = check::untidy_late_share;
  };
  CLI::Option* untidy =
      command
          .add_flag_callback("--untidy", make_untidy,
                             "1% of sensors dead, 0.1% of readings skipped, 0.5% of sensors late")
          ->excludes(skip, late);
  CLI::Option* per_sensor = command.add_flag("--source-per-sensor", load.source_per_sensor,
                                             "A connection for each sensor, not segment");
  const auto set_loggers = [&load](const std::vector<double>& periods) {
    for (const double seconds : periods) load.loggers.push_back(std::llround(seconds * second));
  };
  command
      .add_option_function<std::vector<double>>("--loggers", set_loggers,
                                                "Put each segment behind a gateway, and deal its sensors out "
                                                "to loggers that deliver at these periods")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->check(CLI::Range(load::shortest_flush_s, load::longest_flush_s))
      ->option_text("SECONDS,...")
      ->excludes(late, untidy, per_sensor);
  command.add_option("--workers", load.workers,
                     "Processes that make the load (default: to suit the machine)");
  add_seconds(command, "--patience", run.patience, "Give up after this long without progress (default 30)",
              1);
  command.add_flag("!--quiet", run.shows_progress, "Show no progress");
}

const bool& add_json_flag(CLI::App& command) {
  static bool json = false;
  command.add_flag("--json", json, "Print the figures as one line of JSON");
  return json;
}

void report(const check::Figures& figures, bool json) {
  fmt::print("{}", json ? figures.dump() + '\n' : check::describe(figures));
  if (figures["wrong"] != 0) throw CLI::RuntimeError(1);
}

void add_portfolio_option(CLI::App& command, bench::BenchOptions& options) {
  const auto set = [&command, &options](const std::string& name) {
    options.portfolio = name == "calm" ? bench::PortfolioLoad::calm : bench::PortfolioLoad::troubled;
    options.keeps_campus_rate = command.count("--rate") == 0;
    if (command.count("--values") == 0) set_values(options.run.load, "room");
  };
  command
      .add_option_function<std::string>(
          "--portfolio", set,
          "Room values from each segment's x-loggers, at the campus's own rate. "
          "troubled also takes sites away, kills the leader and gateways, and applies edits")
      ->check(CLI::IsMember({"calm", "troubled"}))
      ->excludes("--late", "--untidy", "--source-per-sensor");
}

void add_bench(CLI::App& grove) {
  static bench::BenchOptions options;
  CLI::App& command = *grove.add_subcommand("bench", "Start a cluster, load it, check every result and stop");
  command.add_option("campus", options.campus_file, "The campus file")->required();
  add_run_options(command, options.rate, options.run);
  add_portfolio_option(command, options);
  add_seconds(command, "--seconds", options.run.load.measured, "Time to measure (default 60)", 0.1);
  command
      .add_option_function<std::string>(
          "--links", [](const std::string& links) { options.run.load.kernel_links = links == "kernel"; },
          "Who enforces the links' rates: the nodes (default), or the kernel, which needs root")
      ->check(CLI::IsMember({"paced", "kernel"}));
  command.add_option("--replicas", options.replicas, "Of the collector (default 3)")
      ->check(CLI::IsMember(replica_counts));
  command.add_option("--replica-cores", options.replica_cores,
                     "Give the replicas this many cores of their own, and everything else the others");
  command.add_flag("--wide-links", options.has_wide_links,
                   "Give each link the round trip and the loss of its x-rtt-ms and x-loss");
  command.add_flag("--relays-singly", options.starts_relays_singly,
                   "Start each relay by itself, as the package does, and not all from one process");
  command.add_option("--faults", options.faults, "A schedule file, or a number to seed a random schedule");
  add_seconds(command, "--fault-gap", options.mean_fault_gap, "Mean time between random faults (default 4)",
              0.05);
  command
      .add_option("--buffer", options.buffer_s,
                  "Seconds of a fixed rate that a source holds before it refuses "
                  "(default 600, or 2 above the bound)")
      ->check(CLI::PositiveNumber);
  command.add_option("--keep", options.keep_dir, "Run in this new folder, and leave its logs and data");
  const bool& json = add_json_flag(command);
  command.footer(
      "A schedule has lines such as `5 kill <leader> for 3`: seconds after the warm-up, the words of\n"
      "`grove fault` or crash-source, twin-source, ahead-source, edit or watch, and how long it lasts.\n"
      "A name may be <busiest-relay>, <relay>, <tenth-of-relays>, <building>, <link>, <segment>,\n"
      "<twentieth-of-gateways>, <leader>, <follower> or <replicas>.\n\n"
      "Examples:\n"
      "  grove bench campus.json --rate max --seconds 60 --links kernel\n"
      "  grove bench portfolio.json --portfolio troubled --seconds 1800\n"
      "  grove bench campus.json --rate 40 --faults 7 --json");
  command.callback([&json] { report(bench::run_bench(options), json); });
}

void add_load(CLI::App& grove) {
  static bench::HostLoadOptions options;
  load::LoadOptions& load = options.run.load;
  load.measured = load::for_ever;
  CLI::App& command = *grove.add_subcommand("load", "Feed made-up readings to this host's segments");
  command.add_option("--dir", options.dir, "The folder of a running cluster")->required();
  add_run_options(command, options.rate, options.run);
  CLI::Option* rate = command.get_option("--rate")->description(
      "Rounds/s, a share of the bound such as 80%, or max (default: live, by the cluster's clock)");
  CLI::Option* seconds = add_seconds(command, "--seconds", load.measured,
                                     "Time to measure (default: run until Ctrl-C, unchecked)", 0.1);
  command
      .add_flag_callback(
          "--plausible", [] { set_values(options.run.load, "room"); }, "The same as --values room")
      ->excludes("--values");
  command
      .add_option("--buffer", load.buffer_s,
                  "Seconds of a fixed rate that a source holds before it refuses "
                  "(default 600)")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--first-round", options.first_round,
                  "Default: the first that is unused, or 0 with --start-at")
      ->needs(rate)
      ->check(CLI::Range(Round{0}, no_round / 2));
  CLI::Option* start_at = command.add_option_function<std::uint32_t>(
      "--start-at", [](std::uint32_t unix_s) { options.run.load.start_unix = unix_s * second; },
      "Unix time in seconds; give all hosts the same");
  start_at->needs("--seed");
  command
      .add_option("--share", options.share,
                  "Load every COUNT-th segment from INDEX on, wherever its relay is")
      ->option_text("INDEX COUNT");
  command
      .add_option("--record", options.record_file, "Write what this host sent and heard, for `grove check`")
      ->needs(seconds, rate);
  command
      .add_option("--finals", options.finals_file, "Read every result, and write that too; on one host only")
      ->needs(seconds, rate);
  const bool& json = add_json_flag(command);
  command.footer(
      "Examples:\n"
      "  grove load --dir run --values room\n"
      "  grove load --dir run --rate max --seconds 60 --seed 1 --start-at 1900000000 --record host7.run");
  command.callback([&json, rate] {
    options.run.load.live = rate->empty();
    if (const auto figures = bench::run_host_load(options)) report(*figures, json);
  });
}

void add_check(CLI::App& grove) {
  static std::filesystem::path campus_file;
  static std::vector<std::filesystem::path> files;
  CLI::App& command = *grove.add_subcommand("check", "Check the records of `grove load` as one history");
  command.add_option("campus", campus_file, "The campus file, for its bound")->required();
  command.add_option("files", files, "Every host's --record file, and the --finals file")->required();
  const bool& json = add_json_flag(command);
  command.footer("Example:\n  grove check campus.json host*.run finals.run");
  command.callback([&json] { report(bench::check_files(campus_file, files), json); });
}

const Command bench_command(add_bench);
const Command load_command(add_load);
const Command check_command(add_check);

}  // namespace
}  // namespace grove::cli
