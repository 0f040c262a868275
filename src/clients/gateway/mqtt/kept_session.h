#pragma once

#include "clients/gateway/mqtt/broker_connection.h"
#include "clients/gateway/spool/spool.h"

// A default client id names the gateway's segments, and so changes with them. But the broker's queue belongs
// to the id, so a spool goes on with the one that it has used.
namespace grove::gateway {

// If the spool knows the broker only under a former default id, it files those notes under the present one.
void keep_session(Spool& spool, const BrokerSettings& broker);
// The id to connect with. Throws MalformedInput.
std::string kept_client_id(const Spool& spool, const BrokerSettings& broker);

}  // namespace grove::gateway
