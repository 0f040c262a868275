#pragma once

#include <openssl/types.h>

#include <memory>

#include "model/settings/endpoint.h"

namespace grove {

using TlsContext = std::shared_ptr<SSL_CTX>;

// TLS 1.3 that demands a certificate from the authority at both ends. While the files stay unchanged,
// callers share one context. Thread-safe. Throws UserError.
TlsContext load_tls_context(const Credentials& credentials);

}  // namespace grove
