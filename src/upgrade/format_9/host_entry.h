#pragma once

#include "upgrade/format_9/roster.h"

namespace grove::format_9::journal {

// Drawn at random by the collector.
using JournalId = std::uint64_t;

// What the hosts of a journal know of each other.
struct HostEntry {
  HostName name;
  std::string segment;  // It proves itself with this segment's key.
  std::string address;  // HOST:PORT or [IPV6]:PORT.
  std::string machine;  // As its bundle names it. Empty if it runs from none.

  bool operator==(const HostEntry&) const = default;
  GROVE_FIELDS(name, segment, address, machine)
};

}  // namespace grove::format_9::journal
