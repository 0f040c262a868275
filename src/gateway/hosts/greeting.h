#pragma once

#include "protocol/rosters/host_entry.h"

namespace grove::gateway {

// A knock ends with the greetings. So does an envoy's call, and any from a host that is not listed.
enum class Purpose : std::uint8_t { journal, requests, knock, envoy, last = envoy };

// Of all that hosts say to each other. Hosts that differ in it have nothing to do with each other.
inline constexpr std::uint32_t host_protocol_version = 8;

// What each end of a connection among hosts says first. It follows one byte with its length. Every release
// begins it with the same four fields, and then has its version.
struct Greeting {
  journal::JournalId journal = 0;
  journal::HostName from;
  journal::HostName to;
  Purpose purpose = Purpose::journal;
  // From an envoy, one in which the host is alone. The answer has only the revision under which that leads.
  Trailing<journal::Roster> roster;

  GROVE_FIELDS(journal, from, to, purpose)
};

Bytes bytes_of(const Greeting& greeting);
// Moves the start of `bytes` to `begun`, and returns the greeting once that is whole. Throws MalformedInput.
std::optional<Greeting> gather_greeting(Bytes& begun, ByteView& bytes);

}  // namespace grove::gateway
