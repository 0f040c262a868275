#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "model/campus/campus.h"
#include "model/settings/endpoint.h"

namespace grove {

inline constexpr const char* numbered_campus_name = "campus.numbered";
// On a gateway's machine, which has no other token.
inline constexpr const char* site_token_path = "keys/gateway.token";

// How a client reaches one replica's HTTP API.
struct ApiAddress {
  std::string host;
  std::uint16_t port = 0;
  // If set, the certificate is the replica's own: check it against `authority`, not against `host`.
  bool tls = false;
  std::filesystem::path authority;
  std::string token;  // For "Authorization: Bearer".

  std::string url() const;  // With no slash at the end.
};

// A deployment directory, as `grove up` and `grove init` write it: see docs/dev/formats.md. It holds only a
// path, and each call reads the files afresh. Readers throw UserError.
class Deployment {
 public:
  explicit Deployment(const std::filesystem::path& dir);

  bool exists() const;
  bool is_lab() const { return std::filesystem::exists(lab_file()); }
  Campus campus() const;            // The newest version. A gateway's machine has only a slice.
  std::string campus_text() const;  // The file that it came from, as the user wrote it.
  unsigned replica_count() const;
  std::vector<ApiAddress> api_addresses() const;  // Replica 1 first.
  NetworkSettings source_network(std::string_view segment) const;

  const std::filesystem::path& dir() const { return dir_; }
  // All that one node or source needs: its keys and its settings.
  std::filesystem::path folder(const Peer& peer) const;
  std::filesystem::path settings_file(const Peer& peer) const { return folder(peer) / "settings.json"; }
  Credentials credentials(const Peer& peer) const;
  // Where a lab's node keeps its data unless it is given another place.
  std::filesystem::path data_dir(std::string_view node) const;
  std::filesystem::path numbered_campus_file() const { return dir_ / numbered_campus_name; }
  std::filesystem::path campus_text_file() const { return dir_ / "campus.as-written.json"; }
  std::filesystem::path summary_file() const { return dir_ / "deployment.json"; }
  std::filesystem::path bundles_folder() const { return dir_ / "bundles"; }
  // Has the founder's mark, so a first replica that runs in this very directory uses that up.
  std::filesystem::path founder_folder() const { return folder({Peer::Role::replica, "1"}) / "data"; }
  // If it exists, `grove install` has ended the gateway with this spool, and all that the campus names are
  // others.
  std::filesystem::path dismissal_mark(const std::filesystem::path& spool) const {
    return dir_ / "dismissed" / spool.filename();
  }
  std::filesystem::path lab_file() const { return dir_ / "lab.json"; }
  std::filesystem::path authority_certificate() const { return dir_ / "keys/authority.pem"; }
  std::filesystem::path authority_key() const { return dir_ / "keys/authority.key"; }
  std::filesystem::path api_token_file() const { return dir_ / "keys/api.token"; }
  std::filesystem::path read_token_file() const { return dir_ / "keys/read.token"; }
  // A line for each token that was replaced and is not revoked yet, the oldest first.
  static std::filesystem::path earlier_token_file(std::filesystem::path token_file) {
    return token_file += ".earlier";
  }

  void write_campus(const Campus& campus, std::string_view text) const;
  // The deployment exists from then on. Only host, port and tls are stored.
  void write_api_addresses(const std::vector<ApiAddress>& addresses) const;

 private:
  std::filesystem::path dir_;
};

}  // namespace grove
