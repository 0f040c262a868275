#include "io/keys/identity.h"
#include "io/keys/pem_files.h"
#include "net/test_network.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

const Peer replica{Peer::Role::replica, "2"};

TEST(Authority, EverythingIsForTheOwnerOnly) {
  const TestAuthority keys;
  keys.credentials(replica);
  int entries = 0;
  for (const auto& entry : fs::recursive_directory_iterator(keys.folder)) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry;
    ++entries;
  }
  EXPECT_EQ(entries, 5);
}

TEST(Authority, CertificatesKeepNamesAsTheyAre) {
  const TestAuthority keys;
  for (const std::string& name :
       {std::string("a/OU=replica,CN=1"), std::string("Süd 3"), std::string(300, 'x')}) {
    const Peer peer{Peer::Role::source, name};
    EXPECT_EQ(read_identity(*read_certificate(keys.credentials(peer).certificate)), peer);
  }
  EXPECT_EQ(read_identity(*read_certificate(keys.folder / "authority.pem")), std::nullopt);
}

TEST(Authority, CertificatesAreValidOnWrongClocks) {
  const TestAuthority keys;
  for (const fs::path& file : {keys.credentials(replica).certificate, keys.folder / "authority.pem"}) {
    const CertificateHandle certificate = read_certificate(file);
    EXPECT_LT(ASN1_TIME_cmp_time_t(X509_get0_notBefore(certificate.get()), 1), 0);
    EXPECT_GT(ASN1_TIME_cmp_time_t(X509_get0_notAfter(certificate.get()), std::time_t{1} << 35), 0);
  }
}

TEST(Authority, AReopenedAuthorityKeepsOldKeysAndSignsNewOnes) {
  const TestAuthority keys;
  const Credentials old = keys.credentials(replica);
  const KeyHandle old_key = read_key(old.key);
  std::vector<KeyRequest> requests{{replica, old}};
  for (int number = 0; number < 20; ++number) {
    const fs::path folder = keys.folder / "relays" / std::to_string(number);
    requests.push_back(
        {{Peer::Role::relay, folder.filename()}, {folder / "ca", folder / "pem", folder / "key"}});
  }
  Authority(keys.folder / "authority.pem", keys.folder / "authority.key").issue(requests);
  EXPECT_EQ(EVP_PKEY_eq(old_key.get(), read_key(old.key).get()), 1);
  for (const auto& [peer, files] : requests) {
    const CertificateHandle certificate = read_certificate(files.certificate);
    EXPECT_EQ(read_identity(*certificate), peer);
    EXPECT_EQ(X509_check_private_key(certificate.get(), read_key(files.key).get()), 1);
    EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(read_certificate(files.authority).get())), 1);
  }
}

TEST(Authority, NeverReplacesAnAuthorityWhoseKeyIsMissingOrWrong) {
  const TestAuthority keys;
  EXPECT_THROW(Authority(keys.folder / "authority.pem", keys.folder / "missing.key"), UserError);
  EXPECT_THROW(Authority(keys.folder / "authority.pem", keys.credentials(replica).key), UserError);
}

}  // namespace
}  // namespace grove
