#include "clients/client/lease_search.h"

#include <fmt/format.h>

#include <deque>

#include "clients/client/segment_token.h"
#include "io/net/tls_transport.h"
#include "model/campus/names.h"
#include "protocol/source/source.h"

namespace grove {
namespace {

// A request that only resumes starts no lease, and this one offers no round, so asking changes nothing.
struct Probe {
  Probe(EventLoop& loop, NetworkSettings network, SourceConfig config, const std::vector<SensorId>& sensors)
      : sensors(sensors),
        transport(loop, std::move(network)),
        source(std::move(config), transport, [](const VerdictRun&) {}) {
    transport.drive(source);
  }
  bool is_answered() const { return source.attached() || source.stopped() || source.held(); }
  bool found_lease() const { return source.clock().has_value(); }

  const std::vector<SensorId>& sensors;
  TlsTransport transport;
  Source source;
};

}  // namespace

// A binding lease stops all rounds even if its holder died before it heard of the grant.
LeaseSearch::LeaseSearch(Client& client, std::uint64_t token, bool token_was_granted, LeaseKind lease)
    : client_(*client.state_),
      token_(token),
      lease_(lease),
      may_have_lease_(token != 0 && (token_was_granted || lease == LeaseKind::binding)) {}

std::vector<std::optional<SensorId>> LeaseSearch::newest_ids_of(std::span<const std::string> names) const {
  std::vector<std::optional<SensorId>> ids;
  for (const std::string& name : names) ids.push_back(client_.sensors.find(name));
  return ids;
}

std::vector<std::optional<SensorId>> LeaseSearch::ids_of(std::span<const std::string> names,
                                                         Micros patience) {
  std::vector<std::optional<SensorId>> ids = newest_ids_of(names);
  if (!may_have_lease_ || client_.campus.version == 1) return ids;
  if (const auto known = client_.ids_by_token.find(token_); known != client_.ids_by_token.end()) {
    std::ranges::transform(names, ids.begin(),
                           [&](const std::string& name) { return known->second.at(name); });
  } else if (const std::optional<Ids> leased = find_leased(id_lists(names), EventLoop::now() + patience)) {
    ids.assign(leased->begin(), leased->end());
  }
  return ids;
}

std::vector<std::string> LeaseSearch::settle_segments(std::span<const std::string> names, Micros patience) {
  const Campus& campus = client_.campus;
  std::vector<std::string> segments;
  for (const std::optional<SensorId> id : ids_of(names, patience)) {
    if (may_have_lease_) client_.ids_by_token[token_][names[segments.size()]] = id;
    segments.push_back(id ? campus.segments[campus.sensors[*id].segment].name : "");
  }
  return segments;
}

// The ids that all the names have had at one time, the latest first.
std::vector<LeaseSearch::Ids> LeaseSearch::id_lists(std::span<const std::string> names) const {
  const auto& sensors = client_.campus.sensors;
  std::map<std::string, std::size_t, std::less<>> places;
  for (const std::string& name : names) places.emplace(normalized(name), places.size());
  if (places.size() < names.size()) return {};
  std::vector<std::pair<SensorId, std::size_t>> all_ids;  // Each with its place.
  std::set<std::uint32_t, std::greater<>> versions;
  for (SensorId id = 0; id < sensors.size(); ++id) {
    const auto named = places.find(normalized(sensors[id].name));
    if (named == places.end()) continue;
    all_ids.emplace_back(id, named->second);
    versions.insert(sensors[id].added_in);
  }
  std::vector<Ids> lists;
  for (const std::uint32_t version : versions) {
    Ids ids(names.size());
    std::size_t found = 0;
    for (const auto& [id, place] : all_ids) {
      const Sensor& sensor = sensors[id];
      if (sensor.added_in > version || (sensor.retired() && sensor.retired_in <= version)) continue;
      ids[place] = id;
      ++found;
    }
    if (found == names.size()) lists.push_back(std::move(ids));
  }
  return lists;
}

// By segment, each in increasing order.
std::set<LeaseSearch::Ids> LeaseSearch::parts_of(Ids ids) const {
  std::ranges::sort(ids);
  std::map<SegmentId, Ids> by_segment;
  for (const SensorId id : ids) by_segment[client_.campus.sensors[id].segment].push_back(id);
  std::set<Ids> parts;
  for (auto& [segment, part] : by_segment) parts.insert(std::move(part));
  return parts;
}

// The list of which most is leased: a run may have got only some of its segments, or left some long ago.
std::optional<LeaseSearch::Ids> LeaseSearch::find_leased(const std::vector<Ids>& lists,
                                                         Micros deadline) const {
  std::vector<std::set<Ids>> parts_by_list;
  std::map<Ids, std::size_t> list_counts;
  for (const Ids& ids : lists) {
    for (const Ids& part : parts_by_list.emplace_back(parts_of(ids))) ++list_counts[part];
  }
  const auto tells_nothing = [&](const Ids& part) {
    return list_counts.at(part) == lists.size() &&
           std::ranges::none_of(part, [&](SensorId id) { return is_retired(id); });
  };
  std::optional<Ids> best;
  std::size_t most_leased = 0;
  for (std::size_t index = 0; index < lists.size(); ++index) {
    std::set<Ids>& parts = parts_by_list[index];
    std::erase_if(parts, tells_nothing);
    const std::set<Ids> leased = leased_among(parts, deadline);
    if (leased == parts) return lists[index];
    std::size_t count = 0;
    for (const Ids& part : leased) count += part.size();
    if (count > most_leased) std::tie(best, most_leased) = std::pair(lists[index], count);
  }
  return best;
}

std::set<LeaseSearch::Ids> LeaseSearch::leased_among(const std::set<Ids>& parts, Micros deadline) const {
  if (parts.empty()) return {};
  client_.allow_connections(parts.size());
  const Campus& campus = client_.campus;
  EventLoop loop;
  std::deque<Probe> probes;
  for (const Ids& part : parts) {
    const SegmentId id = campus.sensors[part.front()].segment;
    const Segment& segment = campus.segments[id];
    // No edit removes the segment of a binding lease, and no lease is taken without its segment's key.
    if (segment.relays.empty() ||
        !std::filesystem::exists(client_.deployment.settings_file({Peer::Role::source, segment.name})))
      continue;
    SourceConfig config = source_config(campus, part, segment_token(token_, id));
    config.former_token = former_segment_token(token_, id);
    config.token_was_granted = true;
    if (lease_ == LeaseKind::binding) config.binding.emplace();
    probes.emplace_back(loop, client_.deployment.source_network(segment.name), std::move(config), part);
  }
  std::set<Ids> leased;
  for (const Probe& probe : probes) {
    while (!probe.is_answered()) {
      if (EventLoop::now() >= deadline) {
        throw CollectorSilent(fmt::format(
            "an edit has changed sensors of segment \"{}\", and the collector has not said whether the token "
            "is older: try again once it is in reach",
            campus.segments[campus.sensors[probe.sensors.front()].segment].name));
      }
      loop.run_once(deadline);
    }
    if (probe.found_lease()) leased.insert(probe.sensors);
  }
  return leased;
}

}  // namespace grove
