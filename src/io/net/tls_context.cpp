#include "io/net/tls_context.h"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <map>
#include <mutex>
#include <string>

#include "base/errors.h"
#include "io/keys/pem_files.h"

namespace grove {
namespace {

constexpr long max_certificate_bytes = 4096;

// One choice of everything keeps a handshake small, for thin links.
bool configure(SSL_CTX* context) {
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_options(context,
                      SSL_OP_NO_TICKET | SSL_OP_NO_ENCRYPT_THEN_MAC | SSL_OP_NO_EXTENDED_MASTER_SECRET);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_max_cert_list(context, max_certificate_bytes);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_verify_depth(context, 0);
  return SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
         SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
         SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
         SSL_CTX_set1_sigalgs_list(context, "ECDSA+SHA256") == 1 && SSL_CTX_set_num_tickets(context, 0) == 1;
}

TlsContext make_context(const Credentials& files) {
  const CertificateHandle authority = read_certificate(files.authority);
  const CertificateHandle certificate = read_certificate(files.certificate);
  const KeyHandle key = read_key(files.key);
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context || !configure(context.get()) ||
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) != 1 ||
      SSL_CTX_use_cert_and_key(context.get(), certificate.get(), key.get(), nullptr, 1) != 1) {
    throw UserError(fmt::format("cannot use {} with {}: {}", files.certificate.string(), files.key.string(),
                                take_openssl_error()));
  }
  return context;
}

std::string version_of(const std::filesystem::path& file) {
  std::error_code reported_on_reading;
  const auto written = std::filesystem::last_write_time(file, reported_on_reading);
  return fmt::format("{}@{}\n", file.string(), written.time_since_epoch().count());
}

}  // namespace

TlsContext load_tls_context(const Credentials& credentials) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<SSL_CTX>> loaded;

  const std::string version =
      version_of(credentials.authority) + version_of(credentials.certificate) + version_of(credentials.key);
  const std::lock_guard lock(mutex);
  if (const auto known = loaded.find(version); known != loaded.end()) {
    if (TlsContext context = known->second.lock()) return context;
  }
  std::erase_if(loaded, [](const auto& entry) { return entry.second.expired(); });
  TlsContext context = make_context(credentials);
  loaded[version] = context;
  return context;
}

}  // namespace grove
