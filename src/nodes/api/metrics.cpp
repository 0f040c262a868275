#include "nodes/api/metrics.h"

#include "model/campus/statistics.h"
#include "results/selection.h"

namespace grove {
namespace {

void add_replica_metrics(const ReplicaStatus& replica, PrometheusText& out) {
  out.single("grove_leader", "1 if this replica leads.", replica.leader == replica.id ? 1 : 0);
  out.single("grove_has_leader", "1 if this replica knows a leader.", replica.leader != 0 ? 1 : 0);
  out.single("grove_term", "The replica's election term.", replica.term);
  out.single("grove_replica_waiting", "1 if this replica reports trouble.", replica.trouble.empty() ? 0 : 1);
  out.single("grove_replicas_unreachable", "Other replicas that this one cannot reach.",
             std::ranges::count(replica.peers, false, &ReplicaStatus::PeerStatus::connected));
  out.single("grove_disk_full", "1 if this replica's disk has no room.", replica.has_room ? 0 : 1);
  out.single("grove_applied_index", "The last log entry that this replica has applied.",
             replica.applied_index);
}

void add_round_metrics(const Health& health, PrometheusText& out) {
  const View& view = health.view;
  out.single("grove_campus_version", "The version of the running campus.", view.campus().version);
  out.single("grove_round_period_seconds", "The length of a round.",
             static_cast<double>(view.timeline->period) / second);
  out.single("grove_final_below", "Every earlier round is final.", view.final_below);
  out.single("grove_open_rounds", "Rounds from the first that is not final to the last with a reading.",
             view.open_rounds().size());
  out.single("grove_rounds_per_second", "The recent rate of final rounds.", health.rounds_per_s);
  out.single("grove_planned_rounds_per_second", "What the plan can carry over the links as they are.",
             health.plan.rounds_per_s);
  if (health.bound_rounds_per_s) {
    out.single("grove_bound_rounds_per_second", "The flow bound of the links as stated.",
               *health.bound_rounds_per_s);
  }
}

void add_network_metrics(const Health& health, PrometheusText& out) {
  double highest_load = 0;
  for (const LinkHealth& link : health.links) highest_load = std::max(highest_load, link.load);
  out.single("grove_epochs_started_total", "Repairs that this replica has led.",
             health.leader.epochs_started);
  out.single("grove_trees", "Trees in the plan.", health.plan.trees.size());
  out.single("grove_relays_failed", "Relays with no path to the collector.", health.failed_relays.size());
  out.single("grove_links_down", "Links that carry nothing.", health.count_links(LinkHealth::State::down));
  out.single("grove_links_slow", "Links that carry less than stated.",
             health.count_links(LinkHealth::State::slow));
  out.single("grove_link_load_max_ratio", "The load of the busiest link.", highest_load);
  out.single("grove_sensors", "Sensors in service.", health.sensor_count);
  out.single("grove_sensors_expected", "Sensors that rounds wait for.", health.expected_count);
  out.single("grove_sensors_silent", "Sensors with no recent reading.", health.silent.size());
}

}  // namespace

void add_health_metrics(const Health& health, PrometheusText& out) {
  add_replica_metrics(health.replica, out);
  if (!health.view.timeline) return;
  add_round_metrics(health, out);
  add_network_metrics(health, out);
}

void add_result_metrics(const RoundReader& reader, const View& view, PrometheusText& out) {
  const std::optional<Round> round = reader.last_with_reading(view, view.final_rounds());
  if (!round) return;
  RoundTable table;
  reader.read_some(view, {*round, *round + 1}, table);
  Selection selection(view.timeline, {});
  const std::vector<std::uint64_t>& expected = selection.expected(table.rounds);
  const std::vector<UnitConverter> converters(view.campus().metrics.begin(), view.campus().metrics.end());

  struct Result {
    PrometheusText::Labels labels;
    std::optional<double> count, expected, mean, variance;
  };
  std::vector<Result> results;
  for (std::size_t i = 0; i < expected.size(); ++i) {
    if (expected[i] == 0) continue;
    const Selection::Group& group = selection.groups()[i];
    Totals totals;
    for (const SeriesId series : group.series) totals += table.cells[series];
    PrometheusText::Labels labels = {{"metric", view.campus().metrics[group.metric].name}};
    for (const auto& [name, value] : group.tags) labels.emplace_back(label_name("tag_", name), value);
    const Statistics statistics =
        converters[group.metric].statistics({totals.count, totals.sum, totals.sum_squares});
    results.push_back({std::move(labels), totals.count, expected[i], statistics.mean, statistics.variance});
  }
  const auto add = [&](const char* name, const char* help, std::optional<double> Result::* field) {
    out.metric(name, help);
    for (const Result& result : results) {
      if (result.*field) out.sample(*(result.*field), result.labels);
    }
  };
  out.single("grove_result_round", "The newest final round with a reading, which the results describe.",
             *round);
  out.single("grove_result_timestamp_seconds", "When that round starts.",
             static_cast<double>(view.timeline->start_of(*round)) / second);
  add("grove_readings", "Readings of the series in that round.", &Result::count);
  add("grove_expected_readings", "Sensors of the series in that round.", &Result::expected);
  add("grove_mean", "The mean of the readings, in the metric's unit.", &Result::mean);
  add("grove_variance", "Their population variance.", &Result::variance);
}

}  // namespace grove
