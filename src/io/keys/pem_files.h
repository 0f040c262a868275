#pragma once

#include <filesystem>

#include "io/keys/openssl_handles.h"

namespace grove {

// All of these throw UserError naming the file.
CertificateHandle read_certificate(const std::filesystem::path& file);
KeyHandle read_key(const std::filesystem::path& file);

// The file appears whole or not at all. A new one and any new folders are for the owner only.
void write_pem(const std::filesystem::path& file, const X509& certificate);
void write_pem(const std::filesystem::path& file, const EVP_PKEY& key);

}  // namespace grove
