#include "lab/bench/bench.h"

#include <fmt/core.h>

#include <cstring>

#include "io/deploy/files.h"
#include "lab/bench/efficiency.h"
#include "lab/bench/fault_runner.h"
#include "lab/bench/interrupt.h"
#include "lab/bench/long_links.h"
#include "lab/bench/outage_runner.h"
#include "lab/cluster/cores.h"
#include "lab/cluster/process.h"

namespace grove::bench {
namespace {

namespace fs = std::filesystem;

// Above the bound a backlog only grows, so a long buffer would just put the refusals off past the run.
constexpr double overload_buffer_s = 2;

// The folder of a cluster that ends with this object.
class Scratch {
 public:
  explicit Scratch(const fs::path& keep_dir) : keeps_(!keep_dir.empty()), dir_(keep_dir) {
    if (keeps_ && fs::exists(dir_)) throw UserError(fmt::format("{} exists already", dir_.string()));
    if (keeps_) return;
    std::string pattern = fs::temp_directory_path() / "grove-bench-XXXXXX";
    if (mkdtemp(pattern.data()) == nullptr) {
      throw UserError(fmt::format("cannot make {}: {}", pattern, std::strerror(errno)));
    }
    dir_ = pattern;
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() {
    try {
      if (Deployment(dir_).exists()) lab::Lab::down(dir_);
      if (!keeps_) fs::remove_all(dir_);
    } catch (const std::exception& error) {
      std::fprintf(stderr, "grove: cannot clean up %s: %s\n", dir_.c_str(), error.what());
    }
  }

  const fs::path& dir() const { return dir_; }

 private:
  const bool keeps_;
  fs::path dir_;
};

FaultSchedule schedule_of(const BenchOptions& options, const load::LoadOptions& load) {
  if (options.portfolio == PortfolioLoad::troubled) {
    if (!options.faults.empty())
      throw UserError("the troubled load has its own faults, and takes no --faults");
    if (load.rounds_per_s == 0) throw UserError("the troubled load needs a fixed --rate");
    return troubled_faults(load.measured);
  }
  if (options.faults.empty()) return {};
  const bool is_seed =
      options.faults.size() < 20 && options.faults.find_first_not_of("0123456789") == std::string::npos;
  FaultSchedule schedule = is_seed
                               ? draw_schedule({std::stoull(options.faults), load.measured,
                                                options.mean_fault_gap, load.kernel_links, options.replicas})
                               : parse_schedule(read_text_file(options.faults));
  if (schedule.size() > load::Board::max_faults) {
    throw UserError(
        fmt::format("a run can have {} faults, not {}", load::Board::max_faults, schedule.size()));
  }
  for (const ScheduledFault& scheduled : schedule) {
    const std::string words = to_string(scheduled.fault, scheduled.source_fault);
    if (scheduled.fault.needs_kernel_links() && !load.kernel_links) {
      throw UserError(fmt::format("`{}` needs --links kernel", words));
    }
    if (scheduled.source_fault == SourceFault::ahead && load.rounds_per_s == 0) {
      throw UserError(fmt::format("`{}` needs a fixed --rate", words));
    }
    if (scheduled.source_fault == SourceFault::ahead && !load.loggers.empty())
      throw UserError(fmt::format("`{}` does not go with --loggers", words));
    if (scheduled.at >= load.measured) throw UserError(fmt::format("`{}` comes after --seconds", words));
  }
  return schedule;
}

// What the options come to on their campus.
struct Script {
  double bound = 0;
  RunOptions run;
  FaultSchedule faults;
  std::vector<Site> sites;
  std::vector<Outage> outages;
  std::vector<lab::LongLink> wide_links;
};

Script script_of(const BenchOptions& options) {
  const std::string text = read_campus_text(options.campus_file);
  const Campus campus = load_campus(options.campus_file, text);
  const double bound = bound_of(campus);
  Script script{bound, options.run};
  load::LoadOptions& load = script.run.load;
  load.rounds_per_s = options.keeps_campus_rate ? static_cast<double>(second) / campus.round_period
                                                : options.rate.rounds_per_s(bound);
  load.expect_bound(bound);
  load.buffer_s = options.buffer_s.value_or(load.rounds_per_s > bound ? overload_buffer_s : load.buffer_s);
  if (options.portfolio != PortfolioLoad::none) {
    Portfolio portfolio = read_portfolio(campus, text);
    script.sites = std::move(portfolio.sites);
    if (load.loggers.empty()) {
      load.loggers = {second, second, second, 10 * second};
      load.own_loggers = std::move(portfolio.loggers);
    }
  }
  if (options.has_wide_links) {
    script.wide_links = read_long_links(campus, text);
    if (script.wide_links.empty())
      throw UserError(R"(--wide-links needs links that have "x-rtt-ms" or "x-loss")");
    load.round_trips = round_trips_of_segments(campus, script.wide_links);
  }
  script.faults = schedule_of(options, load);
  if (options.portfolio == PortfolioLoad::troubled) script.outages = draw_outages(script.sites.size(), load);
  return script;
}

}  // namespace

check::Figures run_bench(const BenchOptions& options) {
  const auto [bound, run_options, schedule, sites, outage_plan, wide_links] = script_of(options);
  const load::LoadOptions& load = run_options.load;
  const std::vector<unsigned> cores = lab::allowed_cores();
  if (options.replica_cores >= cores.size()) {
    throw UserError(
        fmt::format("--replica-cores must leave a core for the rest, and there are only {}", cores.size()));
  }
  const lab::OnCores the_rest({cores.begin() + options.replica_cores, cores.end()});

  catch_interrupts();
  const Scratch scratch(options.keep_dir);
  if (run_options.shows_progress) {
    fmt::print(stderr, "starting the cluster in {}; the bound is {:.1f} rounds/s, and the seed {}\n",
               scratch.dir().string(), bound, load.seed);
  }
  lab::Lab lab = lab::Lab::up({.campus_file = options.campus_file,
                               .dir = scratch.dir(),
                               .replicas = options.replicas,
                               .links = load.kernel_links ? lab::Links::kernel : lab::Links::paced,
                               .starts_relays_singly = options.starts_relays_singly,
                               .interrupted = interrupted,
                               .replica_cores = {cores.begin(), cores.begin() + options.replica_cores},
                               .wide_links = wide_links});
  Run run(lab, lab.local_segments(), run_options);
  FaultRunner faults(lab, run.load(), schedule, std::hash<std::string>()(options.faults),
                     run_options.shows_progress);
  OutageRunner outages(lab, run.load(), sites, outage_plan, run_options.shows_progress);
  run.offer([&] {
    outages.poll();
    faults.poll();
  });
  outages.poll();
  faults.undo_all();

  check::History history = check::join_records(run.finish());
  for (const lab::NodeProcess& node : lab.nodes()) {
    if (!lab.running(node)) history.load.problems.add(node.name + " died: --keep saves its log");
  }
  check::Figures figures = figures_on(lab.campus(), history, bound);
  run.meter().add_memory(figures);
  figures["relays_started"] =
      options.starts_relays_singly || !lab::can_start_relays_together() ? "singly" : "together";
  figures["links"] = load.kernel_links ? "kernel" : "paced";
  if (options.replica_cores > 0) figures["replica_cores"] = options.replica_cores;
  if (!schedule.empty()) figures["faults"] = faults.figures(history);
  if (!sites.empty()) figures["sites"] = sites.size();
  if (!outage_plan.empty()) figures["outages"] = outages.figures();
  return figures;
}

}  // namespace grove::bench
