#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

namespace grove {

// A site's own, in a replica's folder.
inline constexpr auto site_certificate_name = "site.pem";
inline constexpr auto site_key_name = "site.key";

// Null for an empty path. Throws UserError unless the files are a certificate and its key.
std::shared_ptr<SSL_CTX> load_server_certificate(const std::filesystem::path& certificate,
                                                 const std::filesystem::path& key);

}  // namespace grove
