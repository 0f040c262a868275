#pragma once

#include <filesystem>

#include "io/keys/openssl_handles.h"

namespace grove {

// All of these throw UserError naming the file.
CertificateHandle read_certificate(const std::filesystem::path& file);
KeyHandle read_key(const std::filesystem::path& file);

// The file appears whole or not at all. A new one and any new folders are for the owner only. A new one
// may be empty after a power cut, unless it `must_last`.
void write_pem(const std::filesystem::path& file, const X509& certificate, bool must_last = false);
void write_pem(const std::filesystem::path& file, const EVP_PKEY& key, bool must_last = false);

}  // namespace grove
