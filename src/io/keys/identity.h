#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>

#include "base/machine.h"

namespace grove {

// A certificate's subject is OU = "relay", "replica" or "source", and CN = the name, in UTF-8.
bool write_identity(X509& certificate, const Peer& peer);
std::optional<Peer> read_identity(const X509& certificate);

// Such as "relay f1", for messages.
std::string describe(const Peer& peer);

}  // namespace grove
