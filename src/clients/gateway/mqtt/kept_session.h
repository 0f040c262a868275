#pragma once

#include "clients/gateway/leases/admission.h"
#include "clients/gateway/leases/bequeathed_notes.h"
#include "clients/gateway/mqtt/broker_connection.h"

// A default client id names the gateway's segments, and so changes with them and with their spelling. But the
// broker's queue belongs to the id, so a spool goes on with the one that it or its predecessor has used.
namespace grove::gateway {

// Files the notes of a former default id under the present one, and takes on a predecessor's id
// or drops its receipts. Returns how that has cost a queue, or "". Throws MalformedInput.
std::string keep_session(Admission& admission, const BrokerSettings& broker);
// To be stored with the first reading. The spool's sessions that are not in use now may be queueing the same
// messages, or be one of the present ones under another address. Throws MalformedInput.
std::vector<InputNote> notes_for_absent_sessions(const Admission& admission);
// Throws MalformedInput.
KeptClientId kept_client_id(const Spool& spool, const BrokerSettings& broker);

}  // namespace grove::gateway
