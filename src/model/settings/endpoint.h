#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/machine.h"

namespace grove {

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;
  // If set, the socket is made inside this network namespace; the process stays where it is.
  std::filesystem::path network_namespace;
};

// PEM files.
struct Credentials {
  std::filesystem::path authority;
  std::filesystem::path certificate;
  std::filesystem::path key;
};

// All that a node or a source needs in order to reach its peers.
struct NetworkSettings {
  Credentials credentials;
  std::vector<Endpoint> listen;
  std::map<Peer, Endpoint> peers;
  std::map<Peer, std::uint32_t> key_generations;  // A certificate of an earlier one is turned away.
};

}  // namespace grove
