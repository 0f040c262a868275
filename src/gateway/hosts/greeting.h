#pragma once

#include "protocol/rosters/host_entry.h"
#include "protocol/wire/messages.h"

namespace grove::gateway {

// A knock ends with the greetings. So does an envoy's call, and any from a host that is not listed.
enum class Purpose : std::uint8_t { journal, requests, knock, envoy, last = envoy };

// What each end of a connection among hosts says first. It follows one byte with its length.
struct Greeting {
  journal::JournalId journal = 0;
  journal::HostName from;
  journal::HostName to;
  Purpose purpose = Purpose::journal;
  Trailing<std::uint32_t> version{gateway_protocol_version};
  Trailing<bool> asks_for_keys{false};  // The other end then sends its KeyProofs next.
  // From an envoy, one in which the host is alone. The answer has only the revision under which that leads.
  Trailing<journal::Roster> roster;

  GROVE_FIELDS(journal, from, to, purpose, version, asks_for_keys, roster)
};

Bytes bytes_of(const Greeting& greeting);
// Moves the start of `bytes` to `begun`, and returns the greeting once that is whole. Throws MalformedInput.
std::optional<Greeting> gather_greeting(Bytes& begun, ByteView& bytes);

}  // namespace grove::gateway
