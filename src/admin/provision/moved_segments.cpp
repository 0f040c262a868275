#include "admin/provision/moved_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "admin/bundle/bundle.h"
#include "admin/bundle/rollout.h"
#include "io/deploy/json_file.h"
#include "model/campus/gateway_hosts.h"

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

bool bundle_has_key(const Deployment& deployment, const Move& move) {
  const std::filesystem::path file =
      deployment.bundles_folder() / (file_name_for(move.host) + bundle_extension);
  const std::filesystem::path key = deployment.credentials({Peer::Role::source, move.segment}).key;
  return exists(file) && read_bundle(file).files.contains(key.lexically_relative(deployment.dir()));
}

// A host that runs from no bundle, or from one of 0.7.0, could be on any machine.
bool may_have_copy(ApiClient& api, SegmentId segment, const std::string& machine) {
  for (const nlohmann::json& journal : api.journals_on(segment)) {
    for (const nlohmann::json& host : journal.at("hosts")) {
      const auto own = host.at("machine").get<std::string>();
      if (host.at("member") && (own == machine || own.empty())) return true;
    }
  }
  return false;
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

void require_moves_finished(const Deployment& deployment, ApiClient& api, const Campus& campus,
                            const std::set<Peer>& peers) {
  for (const Move& move : read_moves(deployment)) {
    // A bundle keeps the key of a segment that was emptied, and gets that of one that has come back.
    if (!is_among(move, peers) || bundle_has_key(deployment, move)) continue;
    const SegmentId id =
        std::ranges::find(campus.segments, move.segment, &Segment::name) - campus.segments.begin();
    if (!may_have_copy(api, id, move.host)) continue;
    throw UserError(fmt::format(
        "the segment \"{}\" has left the gateway on {}, which may still have acknowledged readings of it and "
        "would get no new key. Nothing was changed: install that machine's bundle and let it hand over. If "
        "it has done so, or is to be shut out, give --force",
        move.segment, move.host));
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
