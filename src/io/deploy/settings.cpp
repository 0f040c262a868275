#include "io/deploy/settings.h"

#include "io/deploy/json_file.h"

namespace grove {

NLOHMANN_JSON_SERIALIZE_ENUM(Peer::Role, {{Peer::Role::relay, "relay"},
                                          {Peer::Role::replica, "replica"},
                                          {Peer::Role::source, "source"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Peer, role, name)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Neighbour, id, peer, mbps)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ServedSegment, id, name, mbps, sensor_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RelayConfig, id, neighbours, segments)

namespace {

namespace fs = std::filesystem;
using nlohmann::json;

json encode_path(const fs::path& path, const fs::path& settings_file) {
  return (path.parent_path() == settings_file.parent_path() ? path.filename() : path).string();
}

fs::path decode_path(const json& stored, const fs::path& settings_file) {
  return fs::absolute(settings_file).parent_path() / stored.get<std::string>();
}

json encode_endpoint(const Endpoint& endpoint) {
  json stored{{"host", endpoint.host}, {"port", endpoint.port}};
  if (!endpoint.network_namespace.empty()) stored["network_namespace"] = endpoint.network_namespace.string();
  return stored;
}

Endpoint decode_endpoint(const json& stored) {
  return {stored.at("host"), stored.at("port"), stored.value("network_namespace", "")};
}

json encode_network(const NetworkSettings& network, const fs::path& file) {
  json stored{{"authority", encode_path(network.credentials.authority, file)},
              {"certificate", encode_path(network.credentials.certificate, file)},
              {"key", encode_path(network.credentials.key, file)},
              {"listen", json::array()},
              {"peers", json::array()}};
  for (const Endpoint& endpoint : network.listen) stored["listen"].push_back(encode_endpoint(endpoint));
  for (const auto& [peer, endpoint] : network.peers) {
    stored["peers"].emplace_back(peer).update(encode_endpoint(endpoint));
  }
  for (const auto& [peer, generation] : network.key_generations) {
    stored["key_generations"].emplace_back(peer)["generation"] = generation;
  }
  return stored;
}

NetworkSettings decode_network(const json& stored, const fs::path& file) {
  NetworkSettings network{{decode_path(stored.at("authority"), file),
                           decode_path(stored.at("certificate"), file), decode_path(stored.at("key"), file)}};
  for (const json& endpoint : stored.at("listen")) network.listen.push_back(decode_endpoint(endpoint));
  for (const json& peer : stored.at("peers")) network.peers[peer.get<Peer>()] = decode_endpoint(peer);
  for (const json& peer : stored.value("key_generations", json::array())) {
    network.key_generations[peer.get<Peer>()] = peer.at("generation");
  }
  return network;
}

}  // namespace

RelaySettings read_relay_settings(const fs::path& file) {
  return read_json_file(file, [&](const json& stored) {
    return RelaySettings{stored.at("name"), decode_network(stored, file), stored.at("relay")};
  });
}

ReplicaSettings read_replica_settings(const fs::path& file) {
  return read_json_file(file, [&](const json& stored) {
    const json& replica = stored.at("replica");
    const json& api = stored.at("api");
    return ReplicaSettings{.name = stored.at("name"),
                           .number = replica.at("number"),
                           .count = replica.at("count"),
                           .network = decode_network(stored, file),
                           .data_dir = decode_path(replica.at("data_dir"), file),
                           .first_campus = decode_path(replica.at("first_campus"), file),
                           .api = decode_endpoint(api),
                           .api_tls = api.at("tls"),
                           .api_token = decode_path(api.at("token"), file),
                           .api_read_token = decode_path(api.at("read_token"), file)};
  });
}

NetworkSettings read_source_settings(const fs::path& file) {
  return read_json_file(file, [&](const json& stored) { return decode_network(stored, file); });
}

bool write_settings(const fs::path& file, const RelaySettings& settings) {
  json stored = encode_network(settings.network, file);
  stored["name"] = settings.name;
  stored["relay"] = settings.config;
  return write_json_file(file, std::move(stored));
}

bool write_settings(const fs::path& file, const ReplicaSettings& settings) {
  json stored = encode_network(settings.network, file);
  stored["name"] = settings.name;
  stored["replica"] = {{"number", settings.number},
                       {"count", settings.count},
                       {"data_dir", encode_path(settings.data_dir, file)},
                       {"first_campus", encode_path(settings.first_campus, file)}};
  stored["api"] = encode_endpoint(settings.api);
  stored["api"].update({{"tls", settings.api_tls},
                        {"token", encode_path(settings.api_token, file)},
                        {"read_token", encode_path(settings.api_read_token, file)}});
  return write_json_file(file, std::move(stored));
}

bool write_settings(const fs::path& file, const NetworkSettings& source) {
  return write_json_file(file, encode_network(source, file));
}

}  // namespace grove
