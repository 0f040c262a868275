#include "admin/provision/provision.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/file.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>
#include <random>

#include "base/parallel.h"
#include "io/deploy/files.h"
#include "io/deploy/settings.h"
#include "io/keys/authority.h"
#include "io/keys/identity.h"
#include "io/keys/pem_files.h"
#include "io/storage/disk_log.h"
#include "protocol/consensus/quorum.h"

namespace grove::admin {
namespace {

namespace fs = std::filesystem;

// A line for each token that the replica accepts.
bool write_tokens(const fs::path& file, const fs::path& token_file) {
  const fs::path earlier = Deployment::earlier_token_file(token_file);
  return replace_file(
      file, read_text_file(token_file) + (fs::exists(earlier) ? '\n' + read_text_file(earlier) : ""),
      Sync::yes);
}

bool write_replica(const Deployment& deployment, const Topology& topology, const Addressing& addressing,
                   const Member& replica, NetworkSettings network) {
  const fs::path folder = deployment.folder(replica.peer);
  const ApiAddress api = addressing.api(replica);
  const ReplicaSettings settings{
      .name = replica.name,
      .number = replica.replica,
      .count = topology.replica_count(),
      .network = std::move(network),
      .data_dir = addressing.data_dir(replica),
      .first_campus = folder / numbered_campus_name,
      .api = {api.tls ? addressing.listen(replica).front().host : api.host, api.port},
      .api_tls = api.tls,
      .api_token = folder / "api.token",
      .api_read_token = folder / "read.token"};
  bool changed = write_tokens(settings.api_token, deployment.api_token_file());
  changed |= write_tokens(settings.api_read_token, deployment.read_token_file());
  return write_settings(deployment.settings_file(replica.peer), settings) || changed;
}

// A relay only sizes its limits by a segment's sensors, so a few more or fewer are not worth a visit to it.
RelayConfig with_earlier_counts(RelayConfig config, const fs::path& settings_file) try {
  constexpr std::uint32_t spare_sensors = 4;
  if (!fs::exists(settings_file)) return config;
  for (const ServedSegment& earlier : read_relay_settings(settings_file).config.segments) {
    const auto segment = std::ranges::find(config.segments, earlier.id, &ServedSegment::id);
    if (segment == config.segments.end()) continue;
    const auto [fewer, more] = std::minmax({earlier.sensor_count, segment->sensor_count});
    if (more - fewer <= spare_sensors + fewer / 8) segment->sensor_count = earlier.sensor_count;
  }
  return config;
} catch (const UserError&) {
  return config;  // The power failed before that file was synced.
}

// A folder outlasts its name's removal, and so may miss a change of the authority.
bool is_met(const KeyRequest& request, const fs::path& authority) {
  const Credentials& files = request.files;
  // A file is empty if the power failed before it was synced.
  const auto is_missing = [](const fs::path& file) { return !fs::exists(file) || fs::is_empty(file); };
  if (std::ranges::any_of(std::array{authority, files.authority, files.certificate, files.key}, is_missing))
    return false;
  // A renewal changes the text, but not the key.
  if (read_text_file(files.authority) != read_text_file(authority) &&
      EVP_PKEY_eq(X509_get0_pubkey(read_certificate(files.authority).get()),
                  X509_get0_pubkey(read_certificate(authority).get())) != 1)
    return false;
  return request.generation == 0 ||
         read_key_generation(*read_certificate(files.certificate)) >= request.generation;
}

// Without credentials.
std::map<Peer, NetworkSettings> networks_of(const Topology& topology, const Addressing& addressing) {
  std::map<Peer, NetworkSettings> networks;
  const auto introduce = [&](const Peer& peer, const Peer& to) {
    if (const std::uint32_t generation = topology.key_generation(peer))
      networks[to].key_generations[peer] = generation;
  };
  for (const Wire& wire : topology.wires()) {
    for (const Peer& listener : wire.listeners) {
      networks[wire.dialler].peers[listener] = addressing.route(wire, topology.member(listener));
      introduce(listener, wire.dialler);
      introduce(wire.dialler, listener);
    }
  }
  // So that a new key counts as new settings.
  for (const Peer& peer : topology.key_holders()) {
    networks.try_emplace(peer);
    introduce(peer, peer);
  }
  for (const Member& member : topology.members()) {
    if (addressing.has(member)) networks[member.peer].listen = addressing.listen(member);
  }
  return networks;
}

bool write_relay(const Deployment& deployment, const Topology& topology, const Member& relay,
                 NetworkSettings network) {
  const fs::path file = deployment.settings_file(relay.peer);
  const RelayConfig config = relay_config(topology.campus(), relay.node, topology.replica_count());
  return write_settings(file,
                        RelaySettings{relay.name, std::move(network), with_earlier_counts(config, file)});
}

}  // namespace

void issue_keys(const Deployment& deployment, const Topology& topology) {
  std::vector<KeyRequest> requests;
  std::vector<KeyRequest> holders;
  std::mutex mutex;
  for_each_in_parallel(topology.key_holders(), [&](const Peer& peer) {
    KeyRequest request{peer, deployment.credentials(peer), topology.key_generation(peer)};
    std::vector<KeyRequest>& list = is_met(request, deployment.authority_certificate()) ? holders : requests;
    const std::scoped_lock lock(mutex);
    list.push_back(std::move(request));
  });
  // The authority's key may be kept elsewhere while no node is added.
  const bool renews = fs::exists(deployment.authority_key()) &&
                      fs::exists(deployment.authority_certificate()) &&
                      Authority::needs_renewal(deployment.authority_certificate());
  if (requests.empty() && !renews) return;
  // Nothing is removed before it is certain that it can be replaced.
  const Authority authority(deployment.authority_certificate(), deployment.authority_key());
  for (const KeyRequest& request : requests) {
    fs::remove(request.files.certificate);
    fs::remove(request.files.authority);
  }
  authority.issue(requests);
  if (renews) authority.renew(holders);
}

void write_new_token(const fs::path& file) {
  std::random_device entropy("/dev/urandom");
  std::array<std::uint32_t, 8> words;
  std::ranges::generate(words, std::ref(entropy));
  replace_file(file, fmt::format("{:08x}", fmt::join(words, "")), Sync::yes);
}

std::set<Peer> write_all_settings(const Deployment& deployment, const Topology& topology,
                                  const Addressing& addressing) {
  const std::map<Peer, NetworkSettings> networks = networks_of(topology, addressing);
  const auto network_of = [&](const Peer& peer) {
    NetworkSettings network = networks.at(peer);
    network.credentials = deployment.credentials(peer);
    return network;
  };
  for_each_in_parallel(topology.campus().segments, [&](const Segment& segment) {
    const Peer source = source_peer(segment);
    if (!segment.relays.empty()) write_settings(deployment.settings_file(source), network_of(source));
  });
  std::set<Peer> changed;
  std::mutex mutex;
  const std::span members(topology.members());
  for_each_in_parallel(members.subspan(topology.replica_count()), [&](const Member& relay) {
    if (!addressing.has(relay) || !write_relay(deployment, topology, relay, network_of(relay.peer))) return;
    const std::scoped_lock lock(mutex);
    changed.insert(relay.peer);
  });
  std::vector<ApiAddress> apis;
  const std::string campus = encode_numbered(topology.campus());
  // Kept current, so that a new history begins with the campus that the relays and sources have.
  for_each_in_parallel(members.first(topology.replica_count()), [&](const Member& replica) {
    if (addressing.has(replica))
      replace_file(deployment.folder(replica.peer) / numbered_campus_name, campus, Sync::yes);
  });
  for (const Member& replica : members.first(topology.replica_count())) {
    apis.push_back(addressing.api(replica));
    if (!addressing.has(replica)) continue;
    if (write_replica(deployment, topology, addressing, replica, network_of(replica.peer)))
      changed.insert(replica.peer);
  }
  deployment.write_api_addresses(apis);
  return changed;
}

Descriptor lock_directory(const Deployment& deployment) {
  Descriptor folder(::open(deployment.dir().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || ::flock(folder.get(), LOCK_EX) != 0) {
    throw UserError(fmt::format("cannot lock {}: {}", deployment.dir().string(), std::strerror(errno)));
  }
  return folder;
}

void make_private_directory(const Deployment& deployment) {
  if (fs::create_directories(deployment.dir())) fs::permissions(deployment.dir(), fs::perms::owner_all);
}

void create_deployment(const Deployment& deployment, const Topology& topology, std::string_view campus_text) {
  const auto replicas = std::span(topology.members()).first(topology.replica_count());
  for (const Member& replica : replicas) {
    const fs::path data_dir = deployment.data_dir(replica.name);
    if (!fs::exists(data_dir / storage::StateFile::name)) continue;
    throw UserError(fmt::format(
        "{} holds a log, but its deployment.json is missing: put that back, or use a new directory",
        data_dir.string()));
  }
  make_private_directory(deployment);
  issue_keys(deployment, topology);
  write_new_token(deployment.api_token_file());
  write_new_token(deployment.read_token_file());
  deployment.write_campus(topology.campus(), campus_text);
  deployment.write_api_addresses(std::vector<ApiAddress>(topology.replica_count()));
}

unsigned settle_replica_count(const Deployment& deployment, std::optional<unsigned> asked) {
  if (asked && !is_replica_count(*asked)) throw UserError("there can be 1, 3, 4 or 5 replicas");
  if (!deployment.exists()) return asked.value_or(default_replica_count);
  const unsigned count = deployment.replica_count();
  if (asked && *asked != count) {
    throw UserError(fmt::format("{} has --replicas {}, which {}", deployment.dir().string(), count,
                                count == 1 ? "cannot change" : "only `grove apply --replicas` can change"));
  }
  return count;
}

}  // namespace grove::admin
