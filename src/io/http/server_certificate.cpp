#include "io/http/server_certificate.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include "base/errors.h"
#include "io/keys/openssl_handles.h"

namespace grove {

std::shared_ptr<SSL_CTX> load_server_certificate(const std::filesystem::path& certificate,
                                                 const std::filesystem::path& key) {
  if (certificate.empty()) return nullptr;
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION) != 1 ||
      SSL_CTX_use_certificate_chain_file(context.get(), certificate.c_str()) != 1 ||
      SSL_CTX_use_PrivateKey_file(context.get(), key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_check_private_key(context.get()) != 1) {
    throw UserError(fmt::format("{} and {} are not a PEM certificate and its key: {}", certificate.string(),
                                key.string(), take_openssl_error()));
  }
  return context;
}

}  // namespace grove
