#include "admin/provision/rotation.h"

#include <fmt/format.h>

#include "admin/provision/moved_segments.h"
#include "admin/provision/past_edits.h"
#include "admin/provision/provision.h"
#include "base/nearest_word.h"
#include "io/deploy/files.h"
#include "io/keys/identity.h"
#include "io/keys/pem_files.h"
#include "nodes/api/api_client.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

std::uint32_t& generation_in(Campus& campus, const Peer& peer) {
  if (peer.role == Peer::Role::source)
    return std::ranges::find(campus.segments, peer.name, &Segment::name)->key_generation;
  if (peer.role == Peer::Role::relay)
    return std::ranges::find(campus.nodes, peer.name, &Node::name)->key_generation;
  const std::size_t number = std::stoul(peer.name);
  campus.replica_key_generations.resize(std::max(number, campus.replica_key_generations.size()));
  return campus.replica_key_generations[number - 1];
}

// A relay and a segment may have one name, which then stands for both.
std::set<Peer> chosen_peers(const Topology& topology, const Rotation& rotation) {
  const std::vector<Peer> holders = topology.key_holders();
  if (rotation.all_keys || rotation.authority) return {holders.begin(), holders.end()};
  std::vector<std::string_view> names;
  names.reserve(holders.size());
  for (const Peer& peer : holders)
    names.emplace_back(peer.role == Peer::Role::source ? peer.name : topology.member(peer).name);
  std::set<Peer> chosen;
  for (const std::string& name : rotation.names) {
    if (std::ranges::find(names, name) == names.end()) {
      const auto nearest = nearest_word(name, names);
      throw UserError(fmt::format(R"(no relay, replica or segment is named "{}"{})", name,
                                  nearest ? fmt::format(R"(: did you mean "{}"?)", *nearest) : ""));
    }
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (names[index] == name) chosen.insert(holders[index]);
    }
  }
  return chosen;
}

Topology commit_new_keys(const Deployment& deployment, const Topology& current, const std::set<Peer>& peers,
                         const Rotation& rotation) {
  ApiClient api(api_addresses(deployment));
  if (encode_numbered(api.campus()) != encode_numbered(current.campus()))
    throw UserError("the collector has an edit that this directory lacks: run `grove apply` first");
  if (!rotation.is_forced) require_moves_finished(deployment, current.campus(), peers);
  Campus campus = current.campus();
  ++campus.version;
  for (const Peer& peer : peers) supersede_key(deployment, campus, peer);
  Topology next(std::move(campus), current.replica_count());
  if (!rotation.authority) issue_keys(deployment, next);
  note_edit(deployment, next.campus(), api.apply(next.campus()));
  forget_moved_segments(deployment, peers);
  return next;
}

// In an order that lets `grove init` or `grove up` finish it.
void replace_authority(const Deployment& deployment, const Topology& topology) {
  deployment.write_campus(topology.campus(), deployment.campus_text());
  fs::remove(deployment.authority_key());
  fs::remove(deployment.authority_certificate());
  issue_keys(deployment, topology);
}

void replace_token(const fs::path& file) {
  // After a second rotation the replicas may still know only the first token.
  const fs::path earlier = Deployment::earlier_token_file(file);
  replace_file(earlier, (fs::exists(earlier) ? read_text_file(earlier) + '\n' : "") + read_text_file(file),
               Sync::yes);
  write_new_token(file);
}

}  // namespace

void supersede_key(const Deployment& deployment, Campus& campus, const Peer& peer) {
  std::uint32_t& generation = generation_in(campus, peer);
  // An edit that failed has left a key of a generation that the campus never had.
  if (const fs::path file = deployment.credentials(peer).certificate; fs::exists(file) && !fs::is_empty(file))
    generation = std::max(generation, read_key_generation(*read_certificate(file)));
  ++generation;
}

std::vector<ChangedBundle> rotate(const Deployment& deployment, const Site& site, const Rotation& rotation) {
  const unsigned replica_count = deployment.replica_count();
  const Descriptor lock = lock_directory(deployment);
  Topology topology(deployment.campus(), replica_count);
  site.check(deployment, topology);
  if (const std::set<Peer> peers = chosen_peers(topology, rotation); !peers.empty())
    topology = commit_new_keys(deployment, topology, peers, rotation);
  if (rotation.authority) replace_authority(deployment, topology);
  for (const fs::path& file : rotation.token_files) replace_token(file);
  std::vector<ChangedBundle> changed = site.adopt(deployment, topology, NodeState::as_in_directory);
  deployment.write_campus(topology.campus(), deployment.campus_text());
  return changed;
}

std::vector<ChangedBundle> revoke_tokens(const Deployment& deployment, const Site& site) {
  const unsigned replica_count = deployment.replica_count();
  const Descriptor lock = lock_directory(deployment);
  const Topology topology(deployment.campus(), replica_count);
  site.check(deployment, topology);
  bool had_any = false;
  for (const fs::path& file : {deployment.api_token_file(), deployment.read_token_file()})
    had_any |= fs::remove(Deployment::earlier_token_file(file));
  // This also finishes a run that was interrupted.
  std::vector<ChangedBundle> changed = site.adopt(deployment, topology, NodeState::as_in_directory);
  if (!had_any && changed.empty())
    throw UserError("there is no earlier token to revoke: replace one with `grove rotate --token` first");
  return changed;
}

}  // namespace grove::admin
