#include "io/keys/pem_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/errors.h"

namespace grove {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void throw_file_error(const char* action, const fs::path& file) {
  const char* cause = std::strerror(errno);
  ERR_clear_error();
  throw UserError(fmt::format("cannot {} {}: {}", action, file.string(), cause));
}

template <class Handle, class Read>
Handle read_pem(const fs::path& file, const char* content, Read read) {
  const BioHandle input(BIO_new_file(file.c_str(), "re"));
  if (!input) throw_file_error("read", file);
  // Without a callback, OpenSSL would ask the terminal for an encrypted key's password.
  Handle handle(read(input.get(), nullptr, [](char*, int, int, void*) { return -1; }, nullptr));
  if (!handle)
    throw UserError(fmt::format("{} holds no {}: {}", file.string(), content, take_openssl_error()));
  return handle;
}

void make_private_folders(const fs::path& folder) {
  if (folder.empty() || fs::exists(folder)) return;
  make_private_folders(folder.parent_path());
  if (mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_file_error("make", folder);
}

// Whoever could read the old file must be able to read the new one, also after a power failure.
bool is_fit_to_replace(int draft, BIO& output, const fs::path& file) {
  struct stat old{};
  if (stat(file.c_str(), &old) != 0) return true;
  return fchown(draft, old.st_uid, old.st_gid) == 0 && fchmod(draft, old.st_mode) == 0 &&
         BIO_flush(&output) == 1 && fsync(draft) == 0;
}

// Any of them may be new. One that cannot be opened is not of our making.
void sync_folders_above(const fs::path& file) {
  for (fs::path path = absolute(file); path.has_relative_path(); path = path.parent_path()) {
    const int folder = open(path.parent_path().c_str(), O_RDONLY | O_CLOEXEC);
    if (folder < 0) return;
    const bool has_failed = fsync(folder) != 0 && errno == EIO;
    close(folder);
    if (has_failed) throw_file_error("sync the folders of", file);
  }
}

template <class Write>
void write_private(const fs::path& file, bool must_last, Write write) {
  make_private_folders(file.parent_path());
  std::string draft = file.string() + ".XXXXXX";
  const int descriptor = mkstemp(draft.data());
  if (descriptor < 0) throw_file_error("write", file);
  const BioHandle output(BIO_new_fd(descriptor, BIO_CLOSE));
  if (write(output.get()) != 1 || !is_fit_to_replace(descriptor, *output, file) ||
      (must_last && fsync(descriptor) != 0) || rename(draft.c_str(), file.c_str()) != 0) {
    unlink(draft.c_str());
    throw_file_error("write", file);
  }
  if (must_last) sync_folders_above(file);
}

}  // namespace

CertificateHandle read_certificate(const fs::path& file) {
  return read_pem<CertificateHandle>(file, "certificate", PEM_read_bio_X509);
}

KeyHandle read_key(const fs::path& file) { return read_pem<KeyHandle>(file, "key", PEM_read_bio_PrivateKey); }

void write_pem(const fs::path& file, const X509& certificate, bool must_last) {
  write_private(file, must_last, [&](BIO* output) { return PEM_write_bio_X509(output, &certificate); });
}

void write_pem(const fs::path& file, const EVP_PKEY& key, bool must_last) {
  write_private(file, must_last, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

}  // namespace grove
