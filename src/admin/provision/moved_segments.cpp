#include "admin/provision/moved_segments.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "io/deploy/json_file.h"
#include "model/campus/patterns.h"

namespace grove::admin {
namespace {

using Leases = std::set<std::uint64_t>;

struct Move {
  std::string segment;
  std::string host;  // The machine that it has left.
  Leases leases;
  bool may_be_renewed = false;  // A former machine may have had later leases.

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Move, segment, host, leases, may_be_renewed)
};

std::filesystem::path file_of(const Deployment& deployment) {
  return deployment.dir() / "moved-segments.json";
}

std::vector<Move> read_moves(const Deployment& deployment) {
  if (!exists(file_of(deployment))) return {};
  return read_json_file(file_of(deployment), [](const nlohmann::json& stored) {
    return stored.at("moves").get<std::vector<Move>>();
  });
}

void write_moves(const Deployment& deployment, const std::vector<Move>& moves) {
  if (!moves.empty() || exists(file_of(deployment)))
    write_json_file(file_of(deployment), {{"moves", moves}}, Sync::yes);
}

// Each with a machine whose gateways serve it.
std::set<std::pair<SegmentId, std::string>> served_segments(const Campus& campus) {
  std::set<std::pair<SegmentId, std::string>> served;
  const SegmentIndex index(campus);
  for (const GatewayEntry& gateway : campus.gateways) {
    for (const SegmentId id : index.matching(gateway.segments)) {
      if (!campus.segments[id].sensors.empty()) served.emplace(id, gateway.host);
    }
  }
  return served;
}

SegmentId id_of(const Move& move, const Campus& campus) {
  return std::ranges::find(campus.segments, move.segment, &Segment::name) - campus.segments.begin();
}

Leases leases_in(ApiClient& api, const std::string& segment) {
  return api.retire({}, {segment}, /*dry_run=*/true, /*force=*/false).value("leases", Leases());
}

// False if its gateway may have yet to follow an edit, and so to take another lease. New ids are the highest.
bool is_leased_as_it_stands(ApiClient& api, const Campus& campus, SegmentId id) {
  const Segment& segment = campus.segments[id];
  const auto newest = api.retire({campus.sensors[segment.sensors.back()].name}, {}, true, false);
  return !newest.value("leases", Leases()).empty() &&
         api.retire({}, {segment.name}, true, false).at("retired") == segment.sensors.size();
}

std::vector<Move> unfinished_moves(const Deployment& deployment, ApiClient& api, const Campus& campus) {
  std::vector<Move> moves = read_moves(deployment);
  if (moves.empty()) return moves;
  const auto served = served_segments(campus);
  std::erase_if(moves, [&](const Move& move) {
    const SegmentId id = id_of(move, campus);
    // An edit that failed, or a restore, leaves notes of what this campus never had.
    if (id == campus.segments.size() || campus.segments[id].relays.empty() ||
        served.contains({id, move.host}) ||
        std::ranges::find(campus.sensors, id, &Sensor::segment) == campus.sensors.end())
      return true;
    return std::ranges::none_of(leases_in(api, move.segment), [&](std::uint64_t lease) {
      return move.may_be_renewed || move.leases.contains(lease);
    });
  });
  return moves;
}

bool is_among(const Move& move, const std::set<Peer>& peers) {
  return peers.contains({Peer::Role::source, move.segment});
}

}  // namespace

void note_moved_segments(const Deployment& deployment, ApiClient& api, const Campus& current,
                         const Campus& next) {
  const std::vector<Move> unfinished = unfinished_moves(deployment, api, current);
  std::vector<Move> moves = unfinished;
  const auto still_served = served_segments(next);
  std::map<SegmentId, std::size_t> former_hosts;
  for (const Move& move : unfinished) ++former_hosts[id_of(move, current)];
  for (const auto& [id, host] : served_segments(current)) {
    // A gateway's bundle keeps a segment that was emptied.
    const bool keeps_key =
        next.segments[id].sensors.empty() && std::ranges::count(next.gateways, host, &GatewayEntry::host) > 0;
    if (keeps_key || still_served.contains({id, host})) continue;
    const std::string& name = current.segments[id].name;
    ++former_hosts[id];
    Leases leases = leases_in(api, name);
    // These are an earlier machine's, which has yet to hand over to this one.
    for (const Move& earlier : unfinished)
      std::erase_if(leases, [&](std::uint64_t lease) { return earlier.leases.contains(lease); });
    if (leases.empty()) continue;
    moves.push_back({name, host, std::move(leases), !is_leased_as_it_stands(api, current, id)});
  }
  for (Move& move : moves) {
    const SegmentId id = id_of(move, current);
    // One former machine may hand over to another.
    move.may_be_renewed |= former_hosts[id] > 1 || current.segments[id].sensors != next.segments[id].sensors;
  }
  write_moves(deployment, moves);
}

void require_moves_finished(const Deployment& deployment, ApiClient& api, const Campus& campus,
                            const std::set<Peer>& peers) {
  for (const Move& move : unfinished_moves(deployment, api, campus)) {
    if (!is_among(move, peers)) continue;
    throw UserError(fmt::format(
        "the segment \"{}\" has left the gateway on {}, which may still have acknowledged readings of it and "
        "would get no new key. Nothing was changed: install that machine's bundle and let it hand over. If "
        "it "
        "has done so, or is to be shut out, give --force",
        move.segment, move.host));
  }
}

std::map<std::string, std::vector<std::string>> moved_segments_by_host(const Deployment& deployment) {
  std::map<std::string, std::vector<std::string>> names;
  for (const Move& move : read_moves(deployment)) names[move.host].push_back(move.segment);
  return names;
}

void forget_moved_segments(const Deployment& deployment, const std::set<Peer>& peers) {
  std::vector<Move> moves = read_moves(deployment);
  std::erase_if(moves, [&](const Move& move) { return is_among(move, peers); });
  write_moves(deployment, moves);
}

}  // namespace grove::admin
