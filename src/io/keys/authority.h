#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "base/machine.h"
#include "model/settings/endpoint.h"

namespace grove {

struct KeyRequest {
  Peer peer;
  Credentials files;  // Where to write. `authority` gets a copy of the authority's certificate if missing.
  std::uint32_t generation = 0;
};

// A deployment's own certificate authority. Every file and folder that it makes is for its owner only.
class Authority {
 public:
  // Reads the two PEM files, or makes them if the certificate is missing. Throws UserError.
  Authority(const std::filesystem::path& certificate, const std::filesystem::path& key);
  ~Authority();

  // Makes a key and a certificate for each request that lacks them.
  void issue(std::span<const KeyRequest> requests) const;
  void issue(const Peer& peer, const Credentials& files, std::uint32_t generation = 0) const;

  // Whether a replica's certificate is good for this name or address, as browsers judge it.
  static bool names_host(const std::filesystem::path& certificate, const std::string& host);
  // Makes it so. The key and the identity stay.
  void add_host(const std::filesystem::path& certificate, const std::string& host) const;

  // Whether the authority's file dates from before certificates had key identifiers, which strict clients
  // such as Python 3.13 demand.
  static bool needs_renewal(const std::filesystem::path& certificate);
  // Adds them to every holder's files, and last to the authority's own, so that an interrupted renewal is
  // repeated. Keys and names stay, so old and new certificates accept each other in any mix.
  void renew(std::span<const KeyRequest> holders) const;

 private:
  struct Keys;
  std::unique_ptr<Keys> keys_;
};

}  // namespace grove
