#include "nodes/api/metrics.h"

#include "model/campus/lookup.h"
#include "nodes/api/absences.h"
#include "nodes/api/gateway_troubles.h"
#include "nodes/api/pulse.h"
#include "nodes/api/slow_parts.h"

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

void add_disk_metrics(const DiskOutlook& disk, PrometheusText& out) {
  out.single("grove_disk_used_bytes", "What this replica's data takes.", disk.used_bytes);
  out.single("grove_disk_free_bytes", "What it may still take.", disk.free_bytes);
  out.metric("grove_disk_growth_bytes_per_second", "The growth of its data over the last hour.");
  if (disk.growth_bytes_per_s) out.sample(*disk.growth_bytes_per_s);
  out.metric("grove_disk_full_in_seconds", "When that growth fills the disk, if it will.");
  if (disk.full_in) out.sample(static_cast<double>(*disk.full_in) / second);
}

void add_round_metrics(const Health& health, PrometheusText& out) {
  const View& view = health.view;
  out.single("grove_campus_version", "The version of the running campus.", view.campus().version);
  out.single("grove_round_period_seconds", "The length of a round.",
             static_cast<double>(view.timeline->period) / second);
  out.single("grove_final_below", "Every earlier round is final.", view.final_below);
  out.single("grove_open_rounds", "Rounds from the first that is not final to the last with a reading.",
             view.present_end - std::min(view.present_end, view.final_below));
  out.single("grove_rounds_per_second", "The recent rate of final rounds.", health.final_per_s);
  out.single("grove_arriving_rounds_per_second", "The recent rate of rounds with readings, final or not.",
             health.arriving_per_s);
  out.metric("grove_filling_rounds_per_second",
             "The rate that would fill the links, from their measured load.");
  if (const auto filling = health.filling_rounds_per_s()) out.sample(*filling);
  out.metric("grove_absent_seconds",
             "How long the source of a segment that rounds wait for has been absent.");
  for (const Absence& absence : health.sensors.absences) {
    out.sample(static_cast<double>(health.now - absence.since) / second,
               {{"segment", view.campus().segments[absence.segment].name},
                {"source", absence.bound ? "gateway" : "other"}});
  }
  out.metric("grove_unsealed_seconds", "How long the seal of a gateway that is not absent is overdue.");
  std::map<SegmentId, Micros> unsealed = health.sensors.unsealed;
  for (const Absence& one : health.behind) unsealed.emplace(one.segment, health.now - one.since);
  for (const auto& [segment, overdue] : unsealed)
    out.sample(static_cast<double>(overdue) / second, {{"segment", view.campus().segments[segment].name}});
  out.single(
      "grove_clock_doubt_seconds", "How much longer finality waits after a leap of the clocks.",
      health.clock_doubt.is_worth_telling() ? static_cast<double>(health.clock_doubt.wait_left) / second : 0);
  out.single("grove_stalled_seconds",
             "How much longer final rounds have stood still than the round period and lateness explain.",
             static_cast<double>(health.sensors.stalled_for) / second);
  out.single("grove_planned_rounds_per_second", "What the plan can carry over the links as they are.",
             health.plan.rounds_per_s);
  if (health.bound_rounds_per_s) {
    out.single("grove_bound_rounds_per_second", "The flow bound of the links as stated.",
               *health.bound_rounds_per_s);
  }
}

void add_network_metrics(const Health& health, PrometheusText& out) {
  out.single("grove_epochs_started_total", "Repairs that this replica has led.",
             health.leader.epochs_started);
  out.single("grove_trees", "Trees in the plan.", health.plan.trees.size());
  out.single("grove_relays_failed", "Relays with no path to the collector.",
             health.network.failed_relays.size());
  out.single("grove_links_down", "Links that carry nothing.",
             health.network.count_links(LinkHealth::State::down));
  out.single("grove_links_slow", "Links that carry less than stated.",
             health.network.count_links(LinkHealth::State::slow));
  out.single("grove_link_load_max_ratio", "The measured load of the busiest link.",
             health.network.highest_load());
  out.single("grove_sensors", "Sensors in service.", health.sensors.campus.sensors);
  out.single("grove_sensors_expected", "Sensors that rounds wait for.", health.sensors.expected_count);
  out.single("grove_sensors_silent", "Sensors with no recent reading.", health.sensors.silent.size());
  out.metric("grove_source_trouble", "What a source reports, such as the readings that it lately refused.");
  for (const SegmentTrouble& trouble : gateway_troubles(health)) {
    out.sample(static_cast<double>(trouble.amount), {{"segment", trouble.segment},
                                                     {"kind", trouble.kind},
                                                     {"level", trouble.is_problem ? "problem" : "notice"}});
  }
}

struct Pulses {
  Pulse of_campus;
  std::map<std::string, std::map<std::string, Pulse>> by_tag;  // And then by value.
};

Pulses pulses_of(const Health& health) {
  const Campus& campus = health.view.campus();
  struct Alike {
    SensorId example = 0;
    Pulse pulse;
  };
  std::map<std::pair<SegmentId, std::uint32_t>, Alike> alike;
  for (const Segment& segment : campus.segments) {
    for (const SensorId id : segment.sensors) {
      const Sensor& sensor = campus.sensors[id];
      const Activity::Record& record = health.sensors.records[id];
      Alike& same = alike[{sensor.segment, sensor.own_tags}];
      same.example = id;
      same.pulse.add(record, sensor.hold, patience_with(record, false, health.view.timeline->period),
                     std::ranges::binary_search(health.sensors.silent, id));
    }
  }
  Pulses pulses;
  for (const auto& [key, same] : alike) {
    pulses.of_campus += same.pulse;
    for (const auto& [tag, value] : sensor_tags(campus, same.example))
      pulses.by_tag[tag][value] += same.pulse;
  }
  return pulses;
}

void add_stopped_places(const Pulses& pulses, PrometheusText& out) {
  out.single("grove_campus_silent", "1 if readings are overdue, and none has come since they were due.",
             pulses.of_campus.has_stopped() ? 1 : 0);
  out.metric("grove_site_silent", "Likewise for one site or building.");
  for (const auto& [tag, values] : pulses.by_tag) {
    if (!is_site_tag(tag)) continue;
    for (const auto& [value, pulse] : values)
      out.sample(pulse.has_stopped() ? 1 : 0, {{"tag", tag}, {"value", value}});
  }
}

// Of all tags, so that a building counts even where series are not by building.
void add_silence_by_tag(const Health& health, const Pulses& pulses, PrometheusText& out) {
  // A tag that only sensors have, such as a serial number, could have a million values.
  constexpr std::size_t max_values = 10'000;
  const Campus& campus = health.view.campus();
  std::set<std::string_view> places(campus.group_by.begin(), campus.group_by.end());
  for (const Segment& segment : campus.segments) {
    for (const auto& [tag, value] : segment.tags) places.insert(tag);
  }
  std::map<std::string, std::size_t> omitted;
  out.metric("grove_tag_silent_ratio", "The share that is silent of the sensors with one value of a tag.");
  for (const auto& [tag, values] : pulses.by_tag) {
    if (values.size() > max_values && !places.contains(tag) && !is_site_tag(tag)) {
      omitted[tag] = values.size();
      continue;
    }
    for (const auto& [value, pulse] : values)
      out.sample(static_cast<double>(pulse.silent()) / static_cast<double>(pulse.sensors()),
                 {{"tag", tag}, {"value", value}});
  }
  out.metric("grove_tag_values_omitted", "The values of a tag that has too many for grove_tag_silent_ratio.");
  for (const auto& [tag, count] : omitted) out.sample(static_cast<double>(count), {{"tag", tag}});
}

}  // namespace

void add_health_metrics(const Health& health, PrometheusText& out) {
  add_replica_metrics(health.replica, out);
  out.single("grove_backup_failing", "1 if this replica's daily backup has failed, or is overdue.",
             health.backup_troubles.count(health.replica.id));
  out.metric("grove_longest_turn_seconds", "The longest turn of the event loop in the last 20 seconds.");
  if (!health.longest_turns.empty())
    out.sample(static_cast<double>(std::ranges::max(health.longest_turns)) / second);
  add_disk_metrics(health.disk, out);
  add_slowness_metrics(health, out);
  if (!health.view.timeline) return;
  add_round_metrics(health, out);
  add_network_metrics(health, out);
  const Pulses pulses = pulses_of(health);
  add_silence_by_tag(health, pulses, out);
  add_stopped_places(pulses, out);
}

}  // namespace grove
