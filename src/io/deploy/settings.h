#pragma once

#include <filesystem>
#include <string>

#include "model/settings/endpoint.h"
#include "protocol/relay/relay_config.h"

// One JSON file for each node and segment, described in docs/dev/formats.md. Paths into the file's own folder
// are stored relative to it, so the folder can be copied to another machine. Readers throw UserError.
namespace grove {

struct RelaySettings {
  std::string name;
  NetworkSettings network;
  RelayConfig config;
};

struct ReplicaSettings {
  std::string name;
  unsigned number = 1;  // From 1 to count.
  unsigned count = 1;
  NetworkSettings network;  // Its peers are the other replicas.
  std::filesystem::path data_dir;
  std::filesystem::path first_campus;  // In the numbered form.
  Endpoint api;
  // If set, the API speaks TLS with network.credentials and wants the token on every request.
  // Otherwise it is on loopback, and only requests that change something need the token.
  bool api_tls = false;
  std::filesystem::path api_token;       // A file that holds the token and nothing else.
  std::filesystem::path api_read_token;  // Likewise, for one that cannot change anything.
};

RelaySettings read_relay_settings(const std::filesystem::path& file);
ReplicaSettings read_replica_settings(const std::filesystem::path& file);
NetworkSettings read_source_settings(const std::filesystem::path& file);

// Each replaces the file in one step, and returns whether it changed.
bool write_settings(const std::filesystem::path& file, const RelaySettings& settings);
bool write_settings(const std::filesystem::path& file, const ReplicaSettings& settings);
bool write_settings(const std::filesystem::path& file, const NetworkSettings& source);

}  // namespace grove
