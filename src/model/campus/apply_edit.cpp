#include <fmt/format.h>

#include <ranges>
#include <tuple>
#include <unordered_map>
#include <unordered_set>

#include "base/errors.h"
#include "model/campus/campus.h"
#include "model/campus/campus_file.h"
#include "model/campus/former_settings.h"
#include "model/campus/limits.h"
#include "model/campus/lookup.h"
#include "model/campus/names.h"
#include "model/campus/numbering.h"

namespace grove {
namespace {

// Overwrites the entry of `kept` that has the key of each edited one, or appends it. Returns their ids.
template <class Table, class KeyOf>
std::vector<std::uint32_t> merge_by_key(Table& kept, const Table& edited, KeyOf key_of) {
  std::map<decltype(key_of(kept.front())), std::uint32_t> id_of_key;
  for (std::uint32_t id = 0; id < kept.size(); ++id) id_of_key.emplace(key_of(kept[id]), id);
  std::vector<std::uint32_t> ids;
  for (const auto& entry : edited) {
    const auto [found, added] = id_of_key.try_emplace(key_of(entry), kept.size());
    if (added) kept.push_back({});
    kept[found->second] = entry;
    ids.push_back(found->second);
  }
  return ids;
}

template <class Entry, class IsRetired>
void raise_key_generations(IdTable<Entry>& next, const IdTable<Entry>& known, IsRetired is_retired) {
  std::map<std::string_view, const Entry*> known_by_name;
  for (const Entry& entry : known) known_by_name.emplace(entry.name, &entry);
  for (Entry& entry : next) {
    const auto found = known_by_name.find(entry.name);
    if (found == known_by_name.end()) continue;
    const bool returns = is_retired(*found->second) && !is_retired(entry);
    entry.key_generation = std::max(entry.key_generation, found->second->key_generation + (returns ? 1 : 0));
  }
}

UnicodeForms forms_of(const Campus& campus) {
  UnicodeForms forms;
  for (const Metric& metric : campus.metrics) forms.first(metric.name);
  for (const std::string& tag : campus.group_by) forms.first(tag);
  for (const Series& series : campus.series) forms.first(series.group);
  for (const Segment& segment : campus.segments) forms.first(segment.tags);
  for (const Tags& tags : campus.tag_sets) forms.first(tags);
  return forms;
}

// An editor that saves accents in another Unicode form changes no series.
Campus respelt(Campus campus, UnicodeForms& forms) {
  for (Metric& metric : campus.metrics) metric.name = forms.first(metric.name);
  for (std::string& tag : campus.group_by) tag = forms.first(tag);
  for (Series& series : campus.series) series.group = forms.first(series.group);
  for (Segment& segment : campus.segments) segment.tags = forms.first(segment.tags);
  for (Tags& tags : campus.tag_sets) tags = forms.first(tags);
  return campus;
}

// All that stored results depend on. Error codes only filter new readings, so they change in place.
auto definition_of(const Metric& metric) {
  std::vector<std::string> bands;
  bands.reserve(metric.bands.size());
  for (const Decimal edge : metric.bands) bands.push_back(to_string(edge));
  return std::tuple(metric.name, metric.unit, to_string(metric.min), to_string(metric.resolution),
                    metric.steps, metric.has_extremes, bands, metric.kind, metric.per_sensor);
}

// The lasting names of the other sensors in service, if a newcomer or a retired id has them too.
std::unordered_set<std::string_view> contested_names_in_service(const Campus& campus,
                                                                const std::vector<SensorId>& newcomers) {
  std::unordered_set<std::string_view> contested;
  for (const SensorId id : newcomers) contested.insert(campus.sensors[id].name);
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (sensor.retired()) contested.insert(campus.lasting_name(id));
  });
  std::unordered_set<std::string_view> names;
  campus.sensors.for_each([&](SensorId id, const Sensor& sensor) {
    if (!sensor.retired() && contested.contains(campus.lasting_name(id)) &&
        !std::ranges::binary_search(newcomers, id))
      names.insert(campus.lasting_name(id));
  });
  return names;
}

// Makes each of these new ids, whose names were not in service, that of a sensor that has left, if one was
// spelt alike. Inputs take such names for the same, so their readings must not count side by side.
void tie_to_departed(Campus& next, const Campus& current, std::vector<SensorId> newcomers) {
  if (newcomers.empty()) return;
  std::unordered_set<std::string_view> in_service = contested_names_in_service(next, newcomers);
  // The closest spelling goes first, since two sensors may differ only in letter case.
  for (const auto key_of : {normalized, folded}) {
    std::unordered_map<std::string, std::vector<SensorId>> departed;
    for (SensorId id = 0; id < current.sensors.size(); ++id) {
      if (next.sensors[id].retired() && !in_service.contains(current.lasting_name(id)))
        departed[key_of(current.sensors[id].name)].push_back(id);
    }
    std::erase_if(newcomers, [&](SensorId id) {
      const auto alike = departed.find(key_of(next.sensors[id].name));
      if (alike == departed.end()) return false;
      for (const SensorId former : alike->second | std::views::reverse) {
        const std::string_view lasting = current.lasting_name(former);
        if (!in_service.insert(lasting).second) continue;
        if (key_of == normalized) next.sensors[id].name = current.sensors[former].name;
        if (lasting != next.sensors[id].name) next.lasting_names.emplace(id, lasting);
        return true;
      }
      return false;
    });
  }
  // A respelt sensor keeps its first name, so a new one of that name needs another that no file can give.
  for (const SensorId id : newcomers) {
    const std::string& name = next.sensors[id].name;
    if (in_service.contains(name)) next.lasting_names.emplace(id, name + '\0' + std::to_string(id));
  }
}

// For each sensor of `edited`, the id that its name has in service. Most follow the same sensor of their
// segment as before, so only the others need an index.
std::vector<std::optional<SensorId>> ids_in_service(const Campus& current, const Campus& edited,
                                                    const std::vector<SegmentId>& segment_ids) {
  std::vector<std::optional<SensorId>> ids(edited.sensors.size());
  std::vector<std::span<const SensorId>> unmatched(current.segments.size() + segment_ids.size());
  current.segments.for_each([&](SegmentId id, const Segment& segment) { unmatched[id] = segment.sensors; });
  edited.sensors.for_each([&](SensorId place, const Sensor& sensor) {
    std::span<const SensorId>& rest = unmatched[segment_ids[sensor.segment]];
    if (rest.empty() || current.sensors[rest.front()].name != sensor.name) return;
    ids[place] = rest.front();
    rest = rest.subspan(1);
  });
  Campus others;
  std::vector<SensorId> other_ids;
  for (const SensorId id : unmatched | std::views::join) {
    others.sensors.push_back({current.sensors[id].name});
    other_ids.push_back(id);
  }
  const SensorIndex index(others);
  edited.sensors.for_each([&](SensorId place, const Sensor& sensor) {
    if (ids[place]) return;
    if (const std::optional<SensorId> other = index.find(sensor.name)) ids[place] = other_ids[*other];
  });
  return ids;
}

// Takes the sensors out of `edited`.
void merge_sensors(Campus& next, const Campus& current, Campus& edited,
                   const std::vector<MetricId>& metric_ids, const std::vector<SegmentId>& segment_ids,
                   UnicodeForms& forms) {
  Numbering numbering(next);
  std::vector<SeriesId> series_ids;
  series_ids.reserve(edited.series.size());
  const auto is_counter = [&](const Series& written) {
    return edited.metrics[written.metric].kind == MetricKind::counter;
  };
  const auto series_of = [&](const Series& written, SeriesOwner owner) {
    return numbering.series(metric_ids[written.metric], written.group, owner);
  };
  // A counter's series goes by its sensor's lasting name, which a newcomer gets only at the end.
  for (const Series& series : edited.series)
    series_ids.push_back(is_counter(series) ? 0 : series_of(series, {}));
  std::vector<std::pair<SensorId, const Series*>> new_counters;
  for (Sensor& sensor : next.sensors) {
    if (!sensor.retired()) sensor.retired_in = next.version;
  }
  // A campus from 0.2.0 may have a series for each Unicode form of a group, and their sensors stay in them.
  const auto is_same_series = [&](SeriesId old_id, SeriesId new_id) {
    const Series& old = next.series[old_id];
    const Series& now = next.series[new_id];
    return old_id == new_id ||
           (old.metric == now.metric && next.metrics[now.metric].kind != MetricKind::counter &&
            forms.first(old.group) == now.group);
  };
  const std::vector<std::optional<SensorId>> ids = ids_in_service(current, edited, segment_ids);
  std::vector<SensorId> newcomers;
  for (std::size_t place = 0; Sensor & sensor : edited.sensors) {
    const Series& written = edited.series[sensor.series];
    sensor.series = series_ids[sensor.series];
    sensor.segment = segment_ids[sensor.segment];
    sensor.own_tags = numbering.tag_set(edited.tag_sets[sensor.own_tags]);
    const std::optional<SensorId> id = ids[place++];
    if (id && is_counter(written))
      sensor.series = series_of(written, {current.lasting_name(*id), sensor.hold != 0});
    // In the Unicode form that its source's digest covers, and that ties its ids together.
    if (id) sensor.name = current.sensors[*id].name;
    if (id && is_same_series(current.sensors[*id].series, sensor.series) &&
        current.sensors[*id].segment == sensor.segment) {
      sensor.series = current.sensors[*id].series;
      sensor.added_in = current.sensors[*id].added_in;
      next.sensors[*id] = std::move(sensor);
    } else {
      const auto new_id = static_cast<SensorId>(next.sensors.size());
      if (!id) newcomers.push_back(new_id);
      if (!id && is_counter(written)) new_counters.emplace_back(new_id, &written);
      if (id && current.lasting_names.contains(*id))
        next.lasting_names.emplace(new_id, current.lasting_name(*id));
      sensor.added_in = next.version;
      next.sensors.push_back(std::move(sensor));
    }
  }
  tie_to_departed(next, current, std::move(newcomers));
  for (const auto& [id, written] : new_counters)
    next.sensors[id].series = series_of(*written, {next.lasting_name(id), next.sensors[id].hold != 0});
  count_sensors_in_service(next);
}

// A removed sensor counts until its gateway has heard of the edit, so a round may have all of a series' ids.
void require_sums_fit(const Campus& campus) {
  std::vector<std::uint32_t> ids(campus.series.size());
  for (const Sensor& sensor : campus.sensors) ++ids[sensor.series];
  campus.series.for_each([&](SeriesId id, const Series& series) {
    const Metric& metric = campus.metrics[series.metric];
    if (ids[id] <= ~Uint128{0} / metric.steps / metric.steps) return;
    throw UserError(
        fmt::format("a series of \"{}\" has had {} sensors, so its sums could overflow: coarsen "
                    "its \"resolution\"",
                    metric.name, ids[id]));
  });
}

}  // namespace

void keep_keys_shut_out(Campus& next, const Campus& known) {
  raise_key_generations(next.nodes, known.nodes, [](const Node& node) { return node.retired; });
  raise_key_generations(next.segments, known.segments,
                        [](const Segment& segment) { return segment.relays.empty(); });
  std::vector<std::uint32_t>& replicas = next.replica_key_generations;
  replicas.resize(std::max(replicas.size(), known.replica_key_generations.size()));
  std::ranges::transform(known.replica_key_generations, replicas, replicas.begin(), std::ranges::max);
}

Campus apply_edit(const Campus& current, const Campus& as_written) {
  UnicodeForms forms = forms_of(current);
  Campus edited = respelt(as_written, forms);
  const std::string& collector = current.nodes[collector_node].name;
  if (edited.nodes[collector_node].name != collector) {
    throw UserError(
        fmt::format("an edit cannot rename the collector: \"collector\" must stay \"{}\"", collector));
  }
  if (edited.round_period != current.round_period) {
    throw UserError(fmt::format("an edit cannot change the times of stored rounds: \"round_ms\" must stay {}",
                                static_cast<double>(current.round_period) / millisecond));
  }
  if (edited.origin != current.origin) {
    throw UserError("an edit cannot change the times of stored rounds: \"origin\" must stay " +
                    (current.origin ? origin_text(*current.origin) : "unset"));
  }
  Campus next = current;
  ++next.version;
  next.name = edited.name;
  next.grace = edited.grace;
  next.outage = edited.outage;
  next.retention = edited.retention;
  next.minute_retention = edited.minute_retention;
  next.hour_retention = edited.hour_retention;
  next.backup_folder = edited.backup_folder;
  next.group_by = edited.group_by;
  next.addresses = edited.addresses;
  next.gateways = edited.gateways;

  const auto name_of = [](const auto& entry) { return entry.name; };
  for (Node& node : next.nodes) node.retired = true;
  const std::vector<NodeId> node_ids = merge_by_key(next.nodes, edited.nodes, name_of);
  next.links.clear();
  for (const Link& link : edited.links) next.links.push_back({node_ids[link.a], node_ids[link.b], link.mbps});

  for (Segment& segment : next.segments) segment.relays.clear();
  const std::vector<SegmentId> segment_ids = merge_by_key(next.segments, edited.segments, name_of);
  for (Segment& segment : next.segments) {
    for (NodeId& relay : segment.relays) relay = node_ids[relay];
  }
  keep_keys_shut_out(next, current);

  merge_sensors(next, current, edited, merge_by_key(next.metrics, edited.metrics, definition_of), segment_ids,
                forms);
  require_at_most(next.sensors.size(), max_ids, "sensors, counting retired ones");
  require_at_most(next.series.size(), max_ids, "series, counting retired ones");
  require_at_most(next.nodes.size(), max_ids, "nodes, counting retired ones");
  require_at_most(next.segments.size(), max_ids, "segments, counting retired ones");
  require_at_most(next.metrics.size(), max_ids, "metrics, counting retired ones");
  require_sums_fit(next);
  keep_former_settings(current, next);
  return next;
}

}  // namespace grove
