#pragma once

#include <optional>
#include <string>

#include "io/deploy/deployment.h"

namespace grove {

// An entry of the campus file's "addresses": HOST, HOST:PORT, [IPV6] or [IPV6]:PORT. Throws UserError.
Endpoint parse_address(const std::string& node, const std::string& address);
std::string address_text(const Endpoint& endpoint);

// For a campus that may be newer than the directory. The segment's settings, with those of its relays added
// that they lack and whose address is known. Throws UserError.
NetworkSettings source_network_in(const Campus& campus, SegmentId segment, const Deployment& deployment);

// The same with the addresses that the campus states, if any of those differs.
std::optional<NetworkSettings> with_stated_addresses(NetworkSettings network, const Campus& campus);

}  // namespace grove
