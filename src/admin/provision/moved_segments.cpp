#include "admin/provision/moved_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/bundle/bundle.h"
#include "admin/bundle/rollout.h"
#include "io/deploy/json_file.h"
#include "io/keys/site_token.h"
#include "model/campus/gateway_hosts.h"
#include "nodes/api/replica_caller.h"

namespace grove::admin {
namespace {

struct Move {
  std::string segment;
  std::string host;  // The machine that it has left.

  auto operator<=>(const Move&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Move, segment, host)
};
using Moves = std::set<Move>;

std::filesystem::path file_of(const Deployment& deployment) {
  return deployment.dir() / "moved-segments.json";
}

Moves read_moves(const Deployment& deployment) {
  if (!exists(file_of(deployment))) return {};
  return read_json_file(file_of(deployment),
                        [](const nlohmann::json& stored) { return stored.at("moves").get<Moves>(); });
}

void write_moves(const Deployment& deployment, const Moves& moves) {
  if (!moves.empty() || exists(file_of(deployment)))
    write_json_file(file_of(deployment), {{"moves", moves}}, Sync::yes);
}

// As moves: each segment with each machine whose gateways serve it.
Moves places_in(const Campus& campus) {
  Moves places;
  const SegmentIndex index(campus);
  const ReserveChoice choice(campus, index);
  for (const GatewayEntry& gateway : campus.gateways) {
    const std::vector<std::string_view> hosts = choice.hosts_of(gateway);
    for (const SegmentId id : index.matching(gateway.segments)) {
      if (campus.segments[id].sensors.empty()) continue;
      for (const std::string_view host : hosts) places.insert({campus.segments[id].name, std::string(host)});
    }
  }
  return places;
}

// Whether the machine's bundle will get the key of a segment that was emptied, or it has been shut out
// already.
bool is_settled(const Deployment& deployment, const std::string& host, const Campus& campus, SegmentId id) {
  const std::filesystem::path file = deployment.bundles_folder() / (file_name_for(host) + bundle_extension);
  if (host.empty() || !exists(file)) return false;
  const Bundle bundle = read_bundle(file);
  const Segment& segment = campus.segments[id];
  const std::filesystem::path key = deployment.credentials({Peer::Role::source, segment.name}).key;
  if (segment.sensors.empty() && bundle.files.contains(key.lexically_relative(deployment.dir()))) return true;
  if (!bundle.has_site_token()) return false;
  const auto keys = scope_of_site_token(bundle.files.at(site_token_path)).value_or(SiteScope()).keys;
  return keys.contains(id) && keys.at(id).generation < segment.key_generation;
}

// Of its members. An empty name could be any: such a host runs from no bundle, or from one of 0.7.0.
std::set<std::string> machines_of(const nlohmann::json& journal) {
  std::set<std::string> machines;
  for (const nlohmann::json& host : journal.at("hosts")) {
    if (host.at("member")) machines.insert(host.at("machine").get<std::string>());
  }
  if (machines.empty()) machines.emplace();
  return machines;
}

[[noreturn]] void refuse(const Move& move) {
  throw UserError(fmt::format(
      "the segment \"{}\" {}, which may still have acknowledged readings of it and "
      "would get no new key. Nothing was changed: install that machine's bundle and let it hand over. If "
      "it has done so, or is to be shut out, give --force",
      move.segment,
      move.host.empty() ? "may have left a gateway that runs from no bundle of this release"
                        : "has left the gateway on " + move.host));
}

bool is_among(const Move& move, const std::set<Peer>& peers) {
  return peers.contains({Peer::Role::source, move.segment});
}

}  // namespace

void note_moved_segments(const Deployment& deployment, const Campus& current, const Campus& next) {
  Moves moves = read_moves(deployment);
  std::ranges::set_difference(places_in(current), places_in(next), std::inserter(moves, moves.end()));
  write_moves(deployment, moves);
}

void require_moves_finished(const Deployment& deployment, const Campus& campus, const std::set<Peer>& peers) {
  if (std::ranges::count(peers, Peer::Role::source, &Peer::role) == 0) return;
  const Moves places = deployment.is_lab() ? Moves() : places_in(campus);
  const Moves moves = read_moves(deployment);
  const auto of_segment = [](const Moves& all, const std::string& name) {
    return std::ranges::subrange(all.lower_bound({name, ""}), all.lower_bound({name + '\0', ""}));
  };
  const auto answer = nlohmann::json::parse(
      ReplicaCaller(api_addresses(deployment), std::chrono::seconds(10)).fetch({"/v1/hosts"}));
  for (const nlohmann::json& journal : answer.at("journals")) {
    const auto id = journal.at("segment").get<SegmentId>();
    const Segment& segment = campus.segments[id];
    if (!peers.contains({Peer::Role::source, segment.name})) continue;
    const auto require_key = [&](const Move& move) {
      if (!places.contains(move) && !is_settled(deployment, move.host, campus, id)) refuse(move);
    };
    for (const std::string& machine : machines_of(journal)) {
      if (machine.empty()) std::ranges::for_each(of_segment(moves, segment.name), require_key);
      // Whoever runs a gateway that the campus does not list gives it its keys.
      if (!machine.empty() || !of_segment(places, segment.name).empty()) require_key({segment.name, machine});
    }
  }
}

std::map<std::string, std::vector<std::string>> moved_segments_by_host(const Deployment& deployment) {
  std::map<std::string, std::vector<std::string>> names;
  for (const Move& move : read_moves(deployment)) names[move.host].push_back(move.segment);
  return names;
}

void forget_moved_segments(const Deployment& deployment, const std::set<Peer>& peers) {
  Moves moves = read_moves(deployment);
  std::erase_if(moves, [&](const Move& move) { return is_among(move, peers); });
  write_moves(deployment, moves);
}

}  // namespace grove::admin
