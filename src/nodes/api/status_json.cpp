#include "nodes/api/status_json.h"

#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <ranges>

#include "base/release.h"
#include "model/campus/campus_file.h"
#include "nodes/api/absences.h"
#include "nodes/api/gateway_troubles.h"
#include "nodes/api/sensor_list.h"
#include "nodes/api/slow_parts.h"
#include "results/row_writer.h"

namespace grove {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t max_listed = 100;
constexpr std::size_t busiest_listed = 5;

template <class Table>
Json names_json(const std::vector<std::uint32_t>& ids, const Table& all) {
  Json names = Json::array();
  for (std::size_t i = 0; i < std::min(ids.size(), max_listed); ++i) names.push_back(all[ids[i]].name);
  return {{"count", ids.size()}, {"names", std::move(names)}};
}

Json or_null(std::optional<double> value) { return value ? Json(*value) : Json(); }

Json age_json(std::optional<Micros> age) { return age ? Json(*age / second) : Json(); }

Json nodes_json(const std::vector<NodeId>& nodes) {
  Json list = Json::array();
  for (const NodeId node : nodes) list.push_back(node == no_node ? Json() : Json(node));
  return list;
}

Json disk_json(const Health& health) {
  const DiskOutlook& disk = health.disk;
  return {{"used_bytes", disk.used_bytes},
          {"free_bytes", disk.free_bytes},
          {"growth_bytes_per_day",
           disk.growth_bytes_per_s ? Json(std::llround(*disk.growth_bytes_per_s * 86400)) : Json()},
          {"levels_off", disk.levels_off},
          {"full_in_s", age_json(disk.full_in)},
          {"full_at", disk.full_in ? Json(time_text(health.now + *disk.full_in)) : Json()}};
}

Json replica_json(const Health& health) {
  const ReplicaStatus& replica = health.replica;
  Json replicas = Json::array({{{"number", replica.id}, {"connected", true}, {"release", release()}}});
  for (const auto& peer : replica.peers) {
    replicas.push_back({{"number", peer.id}, {"connected", peer.connected}});
    if (!health.peer_urls.contains(peer.id)) continue;
    replicas.back()["url"] = health.peer_urls.at(peer.id);
    replicas.back()["release"] = health.peer_releases.at(peer.id);
  }
  for (Json& one : replicas) {
    if (const auto lag = lag_of(health, one["number"])) one["lag_s"] = static_cast<double>(*lag) / second;
    const auto id = one["number"].get<ReplicaId>();
    one["votes"] = replica.membership.has(id);
    one["never_leads"] = replica.membership.keeps_from_leading(id);
  }
  std::ranges::sort(replicas.get_ref<Json::array_t&>(), {},
                    [](const Json& one) { return one["number"].get<ReplicaId>(); });
  return {{"number", replica.id},
          {"role", replica.role},
          {"release", release()},
          {"leader", replica.leader == 0 ? Json() : Json(replica.leader)},
          {"term", replica.term},
          {"waiting", replica.trouble.empty() ? Json() : Json(replica.trouble)},
          {"last_index", replica.last_index},
          {"commit_index", replica.commit_index},
          {"applied_index", replica.applied_index},
          {"longest_turns_us", health.longest_turns},
          {"disk", disk_json(health)},
          {"replicas", std::move(replicas)}};
}

Json slow_parts_json(const Health& health) {
  Json list = Json::array();
  for (const SlowPart& part : slow_parts(health)) {
    list.push_back({{"kind", part.kind},
                    {"name", part.name},
                    {"cause", part.cause},
                    {"passed_over", part.is_passed_over}});
  }
  return list;
}

Json campus_json(const Timeline& timeline) {
  const Campus& campus = *timeline.campus;
  std::map<MetricId, Json> metrics;
  std::size_t series_count = 0;
  for (const Series& series : campus.series) {
    if (series.sensor_count == 0) continue;
    ++series_count;
    if (metrics.contains(series.metric)) continue;
    metrics[series.metric] = metric_json(campus.metrics[series.metric]);
  }
  Json listed = Json::array();
  for (auto& [id, metric] : metrics) listed.push_back(std::move(metric));
  return {{"name", campus.name},         {"version", campus.version},
          {"group_by", campus.group_by}, {"metrics", std::move(listed)},
          {"series", series_count},      {"origin_unix_us", timeline.origin_unix},
          {"round_us", timeline.period}, {"grace_s", static_cast<double>(campus.grace) / second}};
}

Json absences_json(const Health& health) {
  Json list = Json::array();
  for (const Absence& absence : health.sensors.absences) {
    const std::string& name = health.view.campus().segments[absence.segment].name;
    const std::string cost =
        absence.bound && health.has_copy_left(absence.segment)
            ? fmt::format("Retiring {} goes on with the copy that is left, and gives up only the other.",
                          name)
            : cost_of_retiring(*health.view.timeline, absence.segment, absence.bound, absence.closed_below);
    list.push_back({{"segment", name},
                    {"gateway", absence.bound},
                    {"sensors", absence.sensors},
                    {"since", time_text(absence.since)},
                    {"first_open_round", absence.closed_below},
                    {"retiring", cost}});
  }
  return list;
}

Json away_json(const Health& health) {
  Json list = Json::array();
  for (const AwaySite& site : away_sites(health)) {
    list.push_back({{"site", site.name},
                    {"since", time_text(site.since)},
                    {"segments", site.segments},
                    {"all_segments", site.all_segments},
                    {"sensors", site.sensors},
                    {"cut_off", site.cut_off}});
  }
  return list;
}

Json awaited_json(const Health& health) {
  std::size_t count = 0;
  std::vector<SensorId> listed;
  for (const auto& [sensors, state] : health.sensors.awaited) {
    count += sensors.end - sensors.first;
    for (SensorId id = sensors.first; id < sensors.end && listed.size() < max_listed; ++id)
      listed.push_back(id);
  }
  Json awaited = names_json(listed, health.view.campus().sensors);
  awaited["count"] = count;
  return awaited;
}

Json rounds_json(const Health& health) {
  return {{"first_kept", health.view.first_round},
          {"final_below", health.view.final_below},
          {"highest", std::max(health.view.final_rounds().end, health.view.present_end)},
          {"per_s", health.final_per_s},
          {"arriving_per_s", health.arriving_per_s},
          {"filling_per_s", or_null(health.filling_rounds_per_s())},
          {"bound_per_s", or_null(health.bound_rounds_per_s)},
          {"planned_per_s", health.plan.rounds_per_s},
          {"stalled_s", health.sensors.stalled_for / second},
          {"why_not_final", health.why_not_final},
          {"waiting_for", awaited_json(health)},
          {"absent", absences_json(health)},
          {"away", away_json(health)}};
}

// For each segment of a failed relay, the relay that has taken it over.
Json failovers_json(const Health& health) {
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const SegmentId id : health.displaced_segments()) {
    const Segment& segment = campus.segments[id];
    list.push_back({{"segment", segment.name},
                    {"from", campus.nodes[segment.relays.front()].name},
                    {"to", health.is_cut_off(id) ? Json() : Json(campus.nodes[health.plan.home[id]].name)}});
  }
  return list;
}

Json detours_json(const Health& health) {
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const NodeId relay : health.network.failed_relays) {
    const std::vector<SegmentId> rerouted = health.rerouted_around(relay);
    if (rerouted.empty()) continue;
    list.push_back(
        {{"around", campus.nodes[relay].name}, {"segments", names_json(rerouted, campus.segments)}});
  }
  return list;
}

// By node. It is empty for the collector, and for a relay that the leader does not reach.
std::vector<std::string_view> relay_releases(const Health& health) {
  const std::vector<Node>& nodes = health.view.campus().nodes;
  std::vector<std::string_view> releases(nodes.size());
  if (health.plan.trees.empty()) return releases;
  for (NodeId node = collector_node + 1; node < nodes.size(); ++node) {
    if (!nodes[node].retired) releases[node] = health.leader.findings.release;
  }
  for (const auto& [node, release] : health.leader.findings.other_releases) {
    if (node < nodes.size() && !releases[node].empty()) releases[node] = release;
  }
  for (const NodeId node : health.network.failed_relays) releases[node] = {};
  return releases;
}

Json releases_json(const Health& health) {
  const std::vector<std::string_view> releases = relay_releases(health);
  std::map<std::string_view, std::vector<NodeId>> relays_by_release;
  for (NodeId node = 0; node < releases.size(); ++node) {
    if (!releases[node].empty()) relays_by_release[releases[node]].push_back(node);
  }
  Json list = Json::array();
  for (const auto& [release, relays] : relays_by_release)
    list.emplace_back(names_json(relays, health.view.campus().nodes))["release"] = release;
  return list;
}

template <class Wanted>
Json links_json(const Health& health, std::span<const std::size_t> order, std::size_t most, Wanted wanted) {
  constexpr const char* state_names[] = {"up", "slow", "down"};
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const std::size_t i : order) {
    const LinkHealth& link = health.network.links[i];
    if (list.size() == most || !wanted(link)) continue;
    list.push_back({{"a", campus.nodes[campus.links[i].a].name},
                    {"b", campus.nodes[campus.links[i].b].name},
                    {"stated_mbps", campus.links[i].mbps},
                    {"mbps", link.mbps},
                    {"state", state_names[static_cast<std::size_t>(link.state)]},
                    {"load", link.load},
                    {"limiting", link.limiting}});
  }
  return list;
}

std::vector<std::size_t> file_order(const Health& health) {
  std::vector<std::size_t> order(health.network.links.size());
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Json busiest_segment_json(const Health& health) {
  const std::vector<LinkHealth>& segments = health.network.segments;
  const auto busiest = std::ranges::max_element(segments, {}, &LinkHealth::load);
  if (busiest == segments.end() || busiest->load == 0) return nullptr;
  const Segment& segment =
      health.view.campus().segments[static_cast<std::size_t>(busiest - segments.begin())];
  return {{"name", segment.name}, {"mbps", segment.mbps}, {"load", busiest->load}};
}

Json link_summary_json(const Health& health) {
  using enum LinkHealth::State;
  std::vector<std::size_t> by_load = file_order(health);
  std::ranges::sort(by_load, {}, [&](std::size_t i) { return std::pair(-health.network.links[i].load, i); });
  return {{"total", health.network.links.size()},
          {"down", health.network.count_links(down)},
          {"slow", health.network.count_links(slow)},
          {"full", std::ranges::count_if(health.network.links, &LinkHealth::is_full)},
          {"highest_load", health.network.highest_load()},
          {"busiest_segment", busiest_segment_json(health)},
          {"troubled", links_json(health, by_load, max_listed, [](auto& link) { return link.state != up; })},
          {"limiting", links_json(health, by_load, max_listed, [](auto& link) { return link.limiting; })},
          {"busiest", links_json(health, by_load, busiest_listed, [](auto& link) { return link.load > 0; })}};
}

Json item_bits_json(const std::vector<LinkHealth>& links) {
  Json list = Json::array();
  for (const LinkHealth& link : links) list.push_back(link.item_bits);
  return list;
}

Json uneven_json(const Health& health) {
  constexpr std::size_t max_series_listed = 100;
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const UnevenSeries& one : health.sensors.uneven | std::views::take(max_series_listed)) {
    const Series& series = campus.series[one.series];
    list.push_back({{"metric", campus.metrics[series.metric].name},
                    {"group", series.group},
                    {"shortest_gap_s", one.shortest_gap / second},
                    {"longest_gap_s", one.longest_gap / second}});
  }
  return {{"count", health.sensors.uneven.size()}, {"series", std::move(list)}};
}

// What many segments report must not crowd out what one does.
Json gateway_troubles_json(const Health& health) {
  Json list = Json::array();
  std::map<std::string, std::size_t> counts;
  for (const SegmentTrouble& trouble : gateway_troubles(health)) {
    if (++counts[trouble.kind] > max_listed) continue;
    list.push_back({{"segment", trouble.segment},
                    {"kind", trouble.kind},
                    {"amount", trouble.amount},
                    {"problem", trouble.is_problem},
                    {"text", trouble.sentence()}});
  }
  return list;
}

Json map_json(const Health& health) {
  const Campus& campus = health.view.campus();
  struct Place {
    std::size_t sensors = 0;
    std::size_t silent = 0;
    const Tags* tags = nullptr;
  };
  std::vector<Place> places(campus.nodes.size());
  for (const Segment& segment : campus.segments) {
    if (segment.relays.empty()) continue;
    Place& place = places[segment.relays.front()];
    place.sensors += segment.sensors.size();
    if (place.tags == nullptr) place.tags = &segment.tags;
  }
  for (const SensorId id : health.sensors.silent)
    ++places[campus.segments[campus.sensors[id].segment].relays.front()].silent;

  const std::vector<std::string_view> releases = relay_releases(health);
  Json nodes = Json::array();
  for (NodeId node = 0; node < places.size(); ++node) {
    const bool failed = std::ranges::binary_search(health.network.failed_relays, node);
    nodes.push_back({{"name", campus.nodes[node].name},
                     {"state", campus.nodes[node].retired ? "retired"
                               : failed                   ? "failed"
                                                          : "up"},
                     {"release", releases[node].empty() ? Json() : Json(releases[node])},
                     {"sensors", places[node].sensors},
                     {"silent", places[node].silent},
                     {"tags", places[node].tags != nullptr ? *places[node].tags : Tags()}});
  }
  Json trees = Json::array();
  for (const Tree& tree : health.plan.trees) {
    trees.push_back({{"share", tree.share}, {"parent", nodes_json(tree.parent)}});
  }
  return {{"nodes", std::move(nodes)},
          {"links",
           links_json(health, file_order(health), health.network.links.size(), [](auto&) { return true; })},
          {"trees", std::move(trees)},
          {"homes", nodes_json(health.plan.home)},
          {"record_bits", item_bits_json(health.network.links)},
          {"reading_bits", item_bits_json(health.network.segments)}};
}

Json binding_leases_json(const Health& health) {
  const Campus& campus = health.view.campus();
  Json list = Json::array();
  for (const auto& [number, segment] : health.binding_leases())
    list.push_back({{"segment", campus.segments[segment].name}, {"number", number}});
  return list;
}

}  // namespace

std::string answer_text(const Json& answer) {
  return answer.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string list_answer_text(Json fields, const std::string& list_name, std::size_t count,
                             const std::function<Json(std::size_t)>& item_at) {
  constexpr std::string_view ending = "]}\n";
  fields[list_name] = Json::array();
  std::string text = answer_text(fields);
  text.resize(text.size() - ending.size());
  for (std::size_t i = 0; i < count; ++i) {
    std::string item = answer_text(item_at(i));
    item.back() = ',';
    if (i == 0) text.reserve(2 * count * item.size());  // What stays untouched takes no memory.
    text += item;
  }
  if (count != 0) text.pop_back();
  text += ending;
  return text;
}

Json metric_json(const Metric& metric) {
  Json fields = {{"name", metric.name}, {"unit", metric.unit}};
  if (metric.kind != MetricKind::plain) fields["kind"] = name_of(metric.kind);
  if (metric.per_sensor) fields["per_sensor"] = true;
  for (const Decimal& edge : metric.bands) fields["band_edges"].push_back(nearest_double(to_string(edge)));
  return fields;
}

std::size_t awaited_first_readings(const Health& health, const VisibleSeries& visible) {
  const std::vector<Sensor>& sensors = health.view.campus().sensors;
  std::size_t count = 0;
  for (const auto& [run, record] : health.sensors.records.runs()) {
    const SensorId id = run.first;
    if (!record.heard_at && !sensors[id].retired() && visible.has_now(sensors[id].series) &&
        !std::ranges::binary_search(health.sensors.silent, id))
      count += run.end - run.first;
  }
  return count;
}

std::string status_json(const Health& health, bool with_map) {
  Json status = {{"ready", health.ready()},
                 {"problems", health.problems},
                 {"replica", replica_json(health)},
                 {"slow_parts", slow_parts_json(health)},
                 {"unix_us", health.now}};
  if (health.clock_doubt.is_worth_telling()) status["doubted_leap_us"] = health.clock_doubt.leap;
  if (health.view.timeline) {
    const Campus& campus = health.view.campus();
    Json shares = Json::array();
    for (const Tree& tree : health.plan.trees) shares.push_back(tree.share);
    status["campus"] = campus_json(*health.view.timeline);
    status["rounds"] = rounds_json(health);
    status["plan"] = {{"epoch", health.leader.epoch},       {"epochs_started", health.leader.epochs_started},
                      {"restarts", health.leader.restarts}, {"surveying", health.leader.surveying},
                      {"planning", health.leader.planning}, {"tree_shares", shares}};
    status["relays"] = {{"total", std::ranges::count(campus.nodes, false, &Node::retired) - 1},
                        {"failed", names_json(health.network.failed_relays, campus.nodes)},
                        {"failovers", failovers_json(health)},
                        {"detours", detours_json(health)},
                        {"releases", releases_json(health)}};
    status["links"] = link_summary_json(health);
    status["sensors"] = {
        {"total", health.sensors.campus.sensors},
        {"expected", health.sensors.expected_count},
        {"age_s", age_json(health.sensors.campus.age)},
        {"silent", names_json(health.sensors.silent, campus.sensors)},
        {"without_reading", awaited_first_readings(health, {*health.view.timeline, nullptr})},
        {"uneven", uneven_json(health)},
        {"outliers", outliers_json(health)}};
    status["gateway_troubles"] = gateway_troubles_json(health);
    status["gateway_copies"] = {{"one", names_json(health.copies.with_one_copy, campus.segments)},
                                {"lost", names_json(health.copies.with_lost_copy, campus.segments)}};
    status["binding_leases"] = binding_leases_json(health);
    if (with_map) status["map"] = map_json(health);
  }
  return answer_text(status);
}

std::string ages_json(const Health& health, const Filter& filter) {
  const Selection selection(health.view.timeline, filter);
  selection.require_exact_now();
  std::vector<std::pair<const Selection::Group*, Freshness>> rows;
  for (const Selection::Group& group : selection.groups()) {
    Freshness sum;
    for (const SeriesId series : group.series) {
      if (group.has_now(series)) sum += health.sensors.series[series];
    }
    if (sum.sensors != 0) rows.emplace_back(&group, sum);
  }
  return list_answer_text(Json::object(), "ages", rows.size(), [&](std::size_t i) -> Json {
    const auto& [group, sum] = rows[i];
    return {{"metric", health.view.campus().metrics[group->metric].name},
            {"unit", health.view.campus().metrics[group->metric].unit},
            {"group", *group->tags},
            {"sensors", sum.sensors},
            {"silent", sum.silent},
            {"age_s", age_json(sum.age)}};
  });
}

std::string silent_json(const Health& health, std::span<const SensorId> sensors, std::size_t limit) {
  const Campus& campus = health.view.campus();
  const auto item_at = [&](std::size_t i) -> Json {
    const SensorId id = sensors[i];
    const std::optional<Micros> heard_at = health.sensors.records[id].heard_at;
    return {{"sensor", campus.sensors[id].name},
            {"segment", campus.segments[campus.sensors[id].segment].name},
            {"metric", campus.metric_of(id).name},
            {"last_reading", heard_at ? Json(time_text(*heard_at)) : Json()}};
  };
  return list_answer_text({{"count", sensors.size()}}, "silent", std::min(limit, sensors.size()), item_at);
}

}  // namespace grove
