#include <openssl/x509_vfy.h>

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
  for (const auto& [peer, files, generation] : requests) {
    const CertificateHandle certificate = read_certificate(files.certificate);
    EXPECT_EQ(read_identity(*certificate), peer);
    EXPECT_EQ(read_key_generation(*certificate), generation);
    EXPECT_EQ(X509_check_private_key(certificate.get(), read_key(files.key).get()), 1);
    EXPECT_EQ(X509_verify(certificate.get(), X509_get0_pubkey(read_certificate(files.authority).get())), 1);
  }
}

TEST(Authority, NeverReplacesAnAuthorityWhoseKeyIsMissingOrWrong) {
  const TestAuthority keys;
  EXPECT_THROW(Authority(keys.folder / "authority.pem", keys.folder / "missing.key"), UserError);
  EXPECT_THROW(Authority(keys.folder / "authority.pem", keys.credentials(replica).key), UserError);
}

bool verifies(const fs::path& certificate, const fs::path& authority, unsigned long flags) {
  const OpensslHandle<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  X509_STORE_add_cert(store.get(), read_certificate(authority).get());
  X509_STORE_set_flags(store.get(), flags);
  const CertificateHandle checked = read_certificate(certificate);
  const OpensslHandle<X509_STORE_CTX, X509_STORE_CTX_free> chain(X509_STORE_CTX_new());
  X509_STORE_CTX_init(chain.get(), store.get(), checked.get(), nullptr);
  return X509_verify_cert(chain.get()) == 1;
}

// Makes the certificate as release 0.2 did.
void drop_identifiers(const fs::path& file, const fs::path& authority_key) {
  const CertificateHandle certificate = read_certificate(file);
  for (const int kind : {NID_subject_key_identifier, NID_authority_key_identifier}) {
    X509_EXTENSION_free(X509_delete_ext(certificate.get(), X509_get_ext_by_NID(certificate.get(), kind, -1)));
  }
  X509_sign(certificate.get(), read_key(authority_key).get(), EVP_sha256());
  write_pem(file, *certificate);
}

TEST(Authority, CertificatesPassStrictVerification) {
  const TestAuthority keys;
  const Credentials files = keys.credentials(replica);
  EXPECT_TRUE(verifies(files.certificate, files.authority, X509_V_FLAG_X509_STRICT));
  EXPECT_FALSE(Authority::needs_renewal(files.authority));
}

TEST(Authority, RenewalShutsOutNoOldCertificate) {
  const TestAuthority keys;
  const Credentials files = keys.credentials(replica);
  const fs::path authority_key = keys.folder / "authority.key";
  const Credentials old{keys.folder / "old-authority.pem", keys.folder / "old.pem"};
  drop_identifiers(files.certificate, authority_key);
  drop_identifiers(files.authority, authority_key);
  fs::copy(files.authority, old.authority);
  fs::copy(files.certificate, old.certificate);
  fs::permissions(files.authority, fs::perms::others_read, fs::perm_options::add);
  ASSERT_FALSE(verifies(files.certificate, files.authority, X509_V_FLAG_X509_STRICT));
  ASSERT_TRUE(Authority::needs_renewal(files.authority));

  Authority(files.authority, authority_key).renew({{{replica, files}}});
  EXPECT_FALSE(Authority::needs_renewal(files.authority));
  EXPECT_TRUE(verifies(files.certificate, files.authority, X509_V_FLAG_X509_STRICT));
  EXPECT_TRUE(verifies(files.certificate, old.authority, 0));
  EXPECT_TRUE(verifies(old.certificate, files.authority, 0));
  EXPECT_EQ(X509_check_private_key(read_certificate(files.certificate).get(), read_key(files.key).get()), 1);
  EXPECT_NE(fs::status(files.authority).permissions() & fs::perms::others_read, fs::perms::none);
}

TEST(Authority, RenewalSignsNoStrangersCertificate) {
  const TestAuthority keys;
  const TestAuthority stranger;
  const Credentials files = stranger.credentials(replica);
  drop_identifiers(files.certificate, stranger.folder / "authority.key");
  keys.authority.renew({{{replica, files}}});
  EXPECT_FALSE(verifies(files.certificate, keys.folder / "authority.pem", 0));
}

}  // namespace
}  // namespace grove
