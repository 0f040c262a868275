#pragma once

#include "gateway/admission/admission.h"
#include "gateway/admission/input_notes.h"
#include "gateway/mqtt/broker_connection.h"

// A default client id names the gateway's segments, and so changes with them and with their spelling. But the
// broker's queue belongs to the id, so a journal goes on with the one that it has used.
namespace grove::gateway {

// Files the notes of a former default id under the present one, and takes on another host's id
// or drops its receipts. Returns how that has cost a queue, or "". Throws MalformedInput.
std::string keep_session(Admission& admission, const BrokerSettings& broker);
// The client id of a queue that an earlier gateway has left at this broker, and that this one is to read. It
// forgets those that are not its to read. Empty if there is none. Throws MalformedInput.
std::string next_left_queue(Admission& admission, const BrokerSettings& broker);
// The spool's sessions that are not in use now. They may be queueing the same messages.
struct AbsentSessions {
  // Those that were read beside all present ones, and so are none of them. Their receipts stay true.
  std::vector<std::string> left_out;
  std::vector<InputNote> notes;  // To be stored with the first reading.
  // With the first by Sparkplug. A copy of a birth would bring back an old state, so no receipts stay.
  std::vector<InputNote> notes_for_sparkplug;
};
// Throws MalformedInput.
AbsentSessions absent_sessions_of(const Admission& admission);
// Throws MalformedInput.
KeptClientId kept_client_id(const Spool& spool, const BrokerSettings& broker);

}  // namespace grove::gateway
