#include "io/keys/authority.h"

#include <fmt/format.h>
#include <openssl/ec.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/parallel.h"
#include "io/keys/identity.h"
#include "io/keys/pem_files.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

// Valid whatever a host's clock says: a relay that boots in 1970 must still join, and no date may stop
// a whole campus at once.
constexpr const char* valid_from = "19700101000000Z";
constexpr const char* valid_until = "99991231235959Z";

void require(bool succeeded) {
  if (!succeeded) throw UserError("cannot make a certificate: " + take_openssl_error());
}

KeyHandle make_key() {
  KeyHandle key(EVP_EC_gen("P-256"));
  require(key != nullptr);
  return key;
}

bool set_random_serial(X509& certificate) {
  std::uint64_t serial = 0;
  return RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(&certificate), serial >> 1 | 1) == 1;
}

CertificateHandle start_certificate(EVP_PKEY& key) {
  CertificateHandle certificate(X509_new());
  require(certificate && set_random_serial(*certificate) &&
          X509_set_version(certificate.get(), X509_VERSION_3) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate.get()), valid_from) == 1 &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate.get()), valid_until) == 1 &&
          X509_set_pubkey(certificate.get(), &key) == 1);
  return certificate;
}

void add_extension(X509& certificate, int kind, const char* value, X509* issuer = nullptr) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, &certificate, nullptr, nullptr, 0);
  const OpensslHandle<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, &context, kind, value));
  require(extension && X509_add_ext(&certificate, extension.get(), -1) == 1);
}

bool has_extension(const X509& certificate, int kind) {
  return X509_get_ext_by_NID(&certificate, kind, -1) >= 0;
}

bool lacks_identifiers(const X509& certificate) {
  return !has_extension(certificate, NID_subject_key_identifier);
}

void sign(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  add_extension(certificate, NID_subject_key_identifier, "hash");
  if (&certificate != &issuer && !has_extension(certificate, NID_authority_key_identifier)) {
    add_extension(certificate, NID_authority_key_identifier, "keyid:always", &issuer);
  }
  require(X509_set_issuer_name(&certificate, X509_get_subject_name(&issuer)) == 1 &&
          X509_sign(&certificate, &issuer_key, EVP_sha256()) > 0);
}

// Browsers refuse two certificates with one issuer and serial number.
void sign_again(X509& certificate, X509& issuer, EVP_PKEY& issuer_key) {
  require(set_random_serial(certificate));
  sign(certificate, issuer, issuer_key);
}

CertificateHandle make_authority_certificate(EVP_PKEY& key) {
  CertificateHandle certificate = start_certificate(key);
  require(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), NID_commonName, MBSTRING_ASC,
                                     as_bytes("Grove").data(), -1, -1, 0) == 1);
  add_extension(*certificate, NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  add_extension(*certificate, NID_key_usage, "critical,keyCertSign");
  sign(*certificate, *certificate, key);
  return certificate;
}

}  // namespace

struct Authority::Keys {
  CertificateHandle certificate;
  KeyHandle key;
  fs::path certificate_file;
};

Authority::Authority(const fs::path& certificate, const fs::path& key) : keys_(std::make_unique<Keys>()) {
  if (!fs::exists(certificate)) {
    // Every other key can be issued again.
    if (!fs::exists(key)) write_pem(key, *make_key(), /*must_last=*/true);
    write_pem(certificate, *make_authority_certificate(*read_key(key)), /*must_last=*/true);
  }
  *keys_ = {read_certificate(certificate), read_key(key), certificate};
  if (X509_check_private_key(keys_->certificate.get(), keys_->key.get()) != 1) {
    throw UserError(
        fmt::format("{} is not the key of {}: {}", key.string(), certificate.string(), take_openssl_error()));
  }
  if (lacks_identifiers(*keys_->certificate))
    sign_again(*keys_->certificate, *keys_->certificate, *keys_->key);
}

Authority::~Authority() = default;

void Authority::issue(const Peer& peer, const Credentials& files, std::uint32_t generation) const {
  if (!fs::exists(files.authority)) write_pem(files.authority, *keys_->certificate);
  if (fs::exists(files.certificate) && fs::exists(files.key)) return;
  const KeyHandle key = make_key();
  const CertificateHandle certificate = start_certificate(*key);
  require(write_identity(*certificate, peer) && write_key_generation(*certificate, generation));
  // HTTP clients insist on a host name, and this one tells them a replica from any other key holder.
  if (peer.role == Peer::Role::replica)
    add_extension(*certificate, NID_subject_alt_name, fmt::format("DNS:{}", replica_host_name).c_str());
  sign(*certificate, *keys_->certificate, *keys_->key);
  fs::remove(files.certificate);  // So that an interruption cannot leave a pair that does not match.
  fs::remove(files.key);
  write_pem(files.key, *key);
  write_pem(files.certificate, *certificate);
}

void Authority::issue(std::span<const KeyRequest> requests) const {
  for_each_in_parallel(
      requests, [&](const KeyRequest& request) { issue(request.peer, request.files, request.generation); });
}

bool Authority::names_host(const fs::path& certificate, const std::string& host) {
  const CertificateHandle read = read_certificate(certificate);
  return X509_check_ip_asc(read.get(), host.c_str(), 0) == 1 ||
         X509_check_host(read.get(), host.data(), host.size(), X509_CHECK_FLAG_NEVER_CHECK_SUBJECT,
                         nullptr) == 1;
}

void Authority::add_host(const fs::path& file, const std::string& host) const {
  const CertificateHandle certificate = read_certificate(file);
  if (X509_verify(certificate.get(), keys_->key.get()) != 1)
    throw UserError(fmt::format("{} is not from this authority: {}", file.string(), take_openssl_error()));
  const OpensslHandle<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> address(a2i_IPADDRESS(host.c_str()));
  for (const int kind : {NID_subject_alt_name, NID_subject_key_identifier})
    X509_EXTENSION_free(X509_delete_ext(certificate.get(), X509_get_ext_by_NID(certificate.get(), kind, -1)));
  add_extension(*certificate, NID_subject_alt_name,
                fmt::format("DNS:{},{}:{}", replica_host_name, address ? "IP" : "DNS", host).c_str());
  sign_again(*certificate, *keys_->certificate, *keys_->key);
  write_pem(file, *certificate);
}

bool Authority::needs_renewal(const fs::path& certificate) {
  return fs::exists(certificate) && lacks_identifiers(*read_certificate(certificate));
}

void Authority::renew(std::span<const KeyRequest> holders) const {
  for (const KeyRequest& holder : holders) {
    const CertificateHandle certificate = read_certificate(holder.files.certificate);
    // Whatever else lies in the folder must not gain this authority's signature.
    if (X509_verify(certificate.get(), keys_->key.get()) != 1) {
      ERR_clear_error();
      continue;
    }
    if (lacks_identifiers(*certificate)) {
      sign_again(*certificate, *keys_->certificate, *keys_->key);
      write_pem(holder.files.certificate, *certificate);
    }
    if (holder.files.authority != keys_->certificate_file)
      write_pem(holder.files.authority, *keys_->certificate);
  }
  write_pem(keys_->certificate_file, *keys_->certificate);
}

}  // namespace grove
