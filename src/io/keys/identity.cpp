#include "io/keys/identity.h"

#include <openssl/x509.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <string_view>

namespace grove {
namespace {

constexpr std::array<std::string_view, 3> role_names = {"relay", "replica", "source"};

std::string_view name_of(Peer::Role role) { return role_names.at(static_cast<std::size_t>(role)); }

// Naming the ASN.1 type keeps OpenSSL from refusing names of more than 64 characters.
bool add_field(X509_NAME* subject, int field, std::string_view text) {
  return X509_NAME_add_entry_by_NID(subject, field, V_ASN1_UTF8STRING, as_bytes(text).data(),
                                    static_cast<int>(text.size()), -1, 0) == 1;
}

std::string_view read_field(const X509_NAME* subject, int field) {
  const int index = X509_NAME_get_index_by_NID(subject, field, -1);
  if (index < 0) return {};
  const ASN1_STRING* text = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return as_text({ASN1_STRING_get0_data(text), static_cast<std::size_t>(ASN1_STRING_length(text))});
}

}  // namespace

bool write_identity(X509& certificate, const Peer& peer) {
  X509_NAME* subject = X509_get_subject_name(&certificate);
  return add_field(subject, NID_organizationalUnitName, name_of(peer.role)) &&
         add_field(subject, NID_commonName, peer.name);
}

std::optional<Peer> read_identity(const X509& certificate) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const auto* role = std::ranges::find(role_names, read_field(subject, NID_organizationalUnitName));
  const std::string_view name = read_field(subject, NID_commonName);
  if (role == role_names.end() || name.empty()) return std::nullopt;
  return Peer{static_cast<Peer::Role>(role - role_names.begin()), std::string(name)};
}

bool write_key_generation(X509& certificate, std::uint32_t generation) {
  return generation == 0 ||
         add_field(X509_get_subject_name(&certificate), NID_generationQualifier, std::to_string(generation));
}

std::uint32_t read_key_generation(const X509& certificate) {
  const std::string_view text = read_field(X509_get_subject_name(&certificate), NID_generationQualifier);
  std::uint32_t generation = 0;
  std::from_chars(text.data(), text.data() + text.size(), generation);
  return generation;
}

std::string describe(const Peer& peer) { return std::string(name_of(peer.role)) + " " + peer.name; }

}  // namespace grove
