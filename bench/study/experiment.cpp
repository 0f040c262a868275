#include "study/experiment.h"

#include <cmath>

#include "planner/bound.h"
#include "protocol/collector/orders.h"

namespace grove::study {
namespace {

constexpr Micros start_patience = 900 * second;
constexpr std::uint64_t late_one_in = 200;

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

double in_ms(Micros time) { return static_cast<double>(time) / millisecond; }

}  // namespace

Experiment::Experiment(const Options& options, std::shared_ptr<const Campus> campus)
    : stage_{options, std::move(campus)} {
  for (ReplicaId id = 1; id <= ReplicaNode::count; ++id) replicas_.emplace_back(stage_, id);
  for (NodeId id = 1; id < stage_.campus->nodes.size(); ++id) add_relay(id);
  for (const Segment& segment : stage_.campus->segments) add_feeds(segment);
}

void Experiment::add_relay(NodeId id) {
  const RelayConfig config = relay_config(*stage_.campus, id, ReplicaNode::count);
  const Peer self = relays_.emplace_back(stage_, config, stage_.campus->nodes[id].name).host.identity();
  const auto join = [&](const Peer& other, double mbps) {
    stage_.network.path(self, other) = stage_.network.path(other, self) = {mbps, stage_.options.link_delay};
  };
  for (const Neighbour& neighbour : config.neighbours) join(neighbour.peer, neighbour.mbps);
  for (const ServedSegment& segment : config.segments) join({Peer::Role::source, segment.name}, segment.mbps);
}

void Experiment::add_feeds(const Segment& segment) {
  std::vector<SensorId> together;
  std::vector<Feed*> late;
  for (const SensorId sensor : segment.sensors) {
    if (!together.empty() && stage_.options.untidy && stage_.random.one_in(late_one_in)) {
      late.push_back(
          &feeds_.emplace_back(stage_, std::vector{sensor}, stage_.random.between(30, 400) * millisecond));
    } else if (!together.empty() && stage_.options.source_per_sensor) {
      feeds_.emplace_back(stage_, std::vector{sensor}, 0);
    } else {
      together.push_back(sensor);
    }
  }
  if (together.empty()) return;
  Feed& on_time = feeds_.emplace_back(stage_, together, 0);
  for (Feed* feed : late) on_time.add_trailer(*feed);
}

ReplicaNode* Experiment::leader() {
  const auto found = std::ranges::find_if(
      replicas_, [](const ReplicaNode& replica) { return replica.collector().leader_status().leading; });
  return found == replicas_.end() ? nullptr : &*found;
}

void Experiment::run_for(double seconds) {
  stage_.network.run_until(stage_.network.now() + std::llround(seconds * second));
}

// Rounds become final in bursts, so the rate is the slope of a line fitted to their progress.
double Experiment::run_for_slope(double seconds) {
  constexpr int half_samples = 100;
  const double step_s = seconds / (2 * half_samples + 1);
  double covariance = 0;
  double variance = 0;
  for (int sample = -half_samples; sample <= half_samples; ++sample) {
    run_for(step_s);
    covariance += sample * static_cast<double>(stage_.tally.final_below);
    variance += sample * sample;
  }
  return covariance / variance / step_s;
}

Orders Experiment::collector_orders() {
  const Ledger& ledger = leader()->collector().ledger();
  return orders_for(*stage_.campus, ledger.link_rates(), ledger.plan())[collector_node];
}

void Experiment::await_start() {
  const auto is_ready = [&] {
    if (leader() == nullptr || !std::ranges::all_of(feeds_, &Feed::attached)) return false;
    const LeaderStatus status = leader()->collector().leader_status();
    return !status.surveying && !status.planning;
  };
  for (; !is_ready(); run_for(0.1)) {
    if (stage_.network.now() > start_patience) throw sim::Violation("the campus never starts");
  }
  stage_.load_start = stage_.network.now() + second;
  stage_.network.at(stage_.load_start, [this] {
    for (Feed& feed : feeds_) feed.host.wake();
  });
  stage_.network.run_until(stage_.load_start);
}

void Experiment::reset_counts() {
  const auto reset_tap = [](Tap& tap) {
    for (auto& [connection, stream] : tap.streams) stream.counts = {};
  };
  for (RelayNode& relay : relays_) {
    reset_tap(relay.tap);
    relay.heap.peak_bytes = relay.heap.bytes;
  }
  for (ReplicaNode& replica : replicas_) {
    reset_tap(replica.tap);
    replica.cpu_time = replica.longest_call = 0;
  }
  for (auto& [ends, path] : stage_.network.paths()) path.sent_bytes = 0;
  stage_.tally.saved_waits = stage_.tally.final_waits = {};
}

// Kills the relay with the most relays below it. The repair is over when a round that was due after the
// failure is final.
Figures Experiment::measure_repair() {
  const std::vector<NodeId> parent = leader()->collector().ledger().plan().trees.front().parent;
  std::vector<std::uint32_t> below(parent.size());
  for (NodeId start = 1; start < parent.size(); ++start) {
    for (NodeId node = start; parent[node] != no_node; node = parent[node]) ++below[node];
  }
  const Micros failed_at = stage_.network.now();
  const auto next_due =
      static_cast<Round>(in_ms(failed_at - stage_.load_start) / 1000 * stage_.options.rounds_per_s) + 1;
  relays_[std::ranges::max_element(below) - below.begin() - 1].host.crash(false);
  while (stage_.tally.final_below <= next_due && stage_.network.now() - failed_at < start_patience)
    run_for(0.001);
  return {{"repair_ms", in_ms(stage_.network.now() - failed_at)},
          {"repair_leader_cpu_ms", in_ms(leader()->cpu_time)},
          {"relays_below_failure", std::ranges::max(below)}};
}

Figures Experiment::run() {
  Options& options = stage_.options;
  await_start();
  if (options.rounds_per_s == 0) {
    const double window_s = collector_orders().tempo.window_ms / 1000.0;
    options.warm_up_s = std::max(options.warm_up_s, 2 * window_s);
    options.measured_s = std::max(options.measured_s, 5 * window_s);
  }
  run_for(options.warm_up_s);
  reset_counts();
  const Micros start = stage_.network.now();
  const std::uint64_t first_epoch = leader()->collector().leader_status().epoch;

  if (options.stall_a_source) feeds_[stage_.random.below(feeds_.size())].stall();
  Figures figures = options.kill_busiest ? measure_repair() : Figures{};
  const double final_rate = run_for_slope(options.measured_s);
  options.measured_s = in_ms(stage_.network.now() - start) / 1000;

  const Tally& tally = stage_.tally;
  const double rounds = final_rate * options.measured_s;
  const Campus& campus = *stage_.campus;
  const double bound = flow_bound(campus, stated_rates(campus)).rounds_per_s;
  figures.insert({{"start_s", in_ms(stage_.load_start) / 1000},
                  {"bound", bound},
                  {"rounds_per_s", final_rate},
                  {"percent_of_bound", 100 * final_rate / bound},
                  {"wrong_rounds", tally.wrong_rounds},
                  {"epochs", leader()->collector().leader_status().epoch - first_epoch},
                  {"saved_p50_ms", tally.saved_waits.quantile_ms(0.5)},
                  {"saved_p99_ms", tally.saved_waits.quantile_ms(0.99)},
                  {"final_p99_ms", tally.final_waits.quantile_ms(0.99)}});
  add_plan_figures(figures);
  add_link_figures(figures, std::max(rounds, 1.0));
  add_node_figures(figures, std::max(rounds, 1.0));
  return figures;
}

void Experiment::add_plan_figures(Figures& figures) {
  const Orders orders = collector_orders();
  figures.insert({{"relays", relays_.size()},
                  {"series", stage_.campus->series.size()},
                  {"planned", leader()->collector().ledger().plan().rounds_per_s},
                  {"trees", orders.trees.size()},
                  {"height", std::ranges::max(orders.trees, {}, &TreeRole::height).height},
                  {"window_ms", orders.tempo.window_ms},
                  {"window_rounds", orders.tempo.window_rounds},
                  {"block_rounds", orders.tempo.block_rounds}});
}

// With headers. Segments and the replicas' own links are left out.
void Experiment::add_link_figures(Figures& figures, double rounds) {
  double all_bytes = 0;
  double collector_bytes = 0;
  double fullest = 0;
  for (const auto& [ends, path] : stage_.network.paths()) {
    const auto [from, to] = std::pair(ends.first.role, ends.second.role);
    if (from == Peer::Role::source || to == Peer::Role::source) continue;
    if (from == Peer::Role::replica && to == Peer::Role::replica) continue;
    const auto bytes = static_cast<double>(path.sent_bytes);
    all_bytes += bytes;
    if (to == Peer::Role::replica) collector_bytes += bytes;
    fullest = std::max(fullest, bytes * 8 / (path.mbps * 1e6 * stage_.options.measured_s));
  }
  double raw_bytes = 0;
  for (SensorId sensor = 0; sensor < stage_.campus->sensors.size(); ++sensor)
    raw_bytes += static_cast<double>(whole_bytes(bits_to_hold(stage_.campus->metric_of(sensor).steps)));
  figures.insert({{"link_bytes_per_round", all_bytes / rounds},
                  {"collector_bytes_per_round", collector_bytes / rounds},
                  {"raw_bytes_per_round", raw_bytes},
                  {"fullest_link_percent", 100 * fullest}});
}

void Experiment::add_node_figures(Figures& figures, double rounds) {
  std::vector<double> heaps_kb;
  std::vector<double> steady_bytes_per_s;
  std::vector<double> epoch_bytes{0};
  double partial_bytes = 0;
  double partials = 0;
  const auto add_tap = [&](const Tap& tap) {
    for (const auto& [connection, stream] : tap.streams) {
      steady_bytes_per_s.push_back(static_cast<double>(stream.counts.steady_bytes) /
                                   stage_.options.measured_s);
      if (stream.counts.epoch_bytes > 0)
        epoch_bytes.push_back(static_cast<double>(stream.counts.epoch_bytes) /
                              std::max(figures["epochs"], 1.0));
      partial_bytes += static_cast<double>(stream.counts.partial_bytes);
      partials += static_cast<double>(stream.counts.partials);
    }
  };
  for (const RelayNode& relay : relays_) {
    heaps_kb.push_back(static_cast<double>(relay.heap.peak_bytes) / 1000);
    add_tap(relay.tap);
  }
  add_tap(leader()->tap);
  figures.insert({{"relay_kb_median", median(heaps_kb)},
                  {"relay_kb_max", std::ranges::max(heaps_kb)},
                  {"control_bytes_per_s_max", std::ranges::max(steady_bytes_per_s)},
                  {"epoch_bytes_median", median(epoch_bytes)},
                  {"epoch_bytes_max", std::ranges::max(epoch_bytes)},
                  {"partial_bytes_per_round", partial_bytes / rounds},
                  {"partials_per_round", partials / rounds},
                  {"leader_cpu_us_per_round", static_cast<double>(leader()->cpu_time) / rounds},
                  {"leader_longest_call_ms", in_ms(leader()->longest_call)},
                  {"planning_cpu_ms", in_ms(leader()->longest_planning)}});
}

}  // namespace grove::study
