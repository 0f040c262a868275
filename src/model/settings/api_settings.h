#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace grove {

// Where a replica serves HTTP. Any host but loopback needs a read token, a certificate and its key.
struct ApiSettings {
  std::string host = "127.0.0.1";
  std::uint16_t port = 0;
  std::filesystem::path admin_token_file;  // Without one, nobody can apply a campus or retire sensors.
  std::filesystem::path read_token_file;   // With one, every request needs it or the admin token.
  std::filesystem::path certificate;       // PEM. With one, the replica speaks HTTPS.
  std::filesystem::path key;
  // The site's own pair. With it, only a client that asks for `grove-replica` gets the one above.
  std::filesystem::path site_certificate;
  std::filesystem::path site_key;
};

}  // namespace grove
