#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>

#include "base/machine.h"

namespace grove {

// Every replica's certificate has this name, and a client that asks for it gets no other.
inline constexpr const char* replica_host_name = "grove-replica";

// A certificate's subject is OU = "relay", "replica" or "source", and CN = the name, in UTF-8.
bool write_identity(X509& certificate, const Peer& peer);
std::optional<Peer> read_identity(const X509& certificate);

// From 1 on, it is the subject's generationQualifier: see Node::key_generation.
bool write_key_generation(X509& certificate, std::uint32_t generation);
std::uint32_t read_key_generation(const X509& certificate);

// Such as "relay f1", for messages.
std::string describe(const Peer& peer);

}  // namespace grove
