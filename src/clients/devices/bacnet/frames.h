#pragma once

#include <optional>

#include "base/bytes.h"
#include "model/campus/bacnet_point.h"

// What wraps a message in a datagram: the virtual link of annex J, and the network layer of clause 6.
namespace grove::bacnet {

// Router-Busy-To-Network, or Router-Available-To-Network.
struct RouterState {
  bool is_busy = false;
  std::vector<std::uint16_t> networks;  // None stands for all of the router's.
};

struct Frame {
  Address source;  // Who made it, and not a BBMD that passed it on.
  bool is_broadcast = false;
  ByteView message;                          // Empty if it has none for this node.
  std::optional<std::uint16_t> link_result;  // A BBMD's answer. 0 is success.
  std::optional<RouterState> router;
};

// Views the datagram. Throws MalformedInput.
Frame read_frame(IpAddress sender, ByteView datagram);

enum class Reply : bool { none, expected };
Bytes frame_for(const Address& destination, Reply reply, ByteView message);

// Who gets the datagram of a broadcast.
enum class Reach : std::uint8_t { bbmd = 0x09, host = 0x0a, subnet = 0x0b };
// Routers pass it on to all their networks.
Bytes broadcast_frame(Reach reach, ByteView message);

// Asks a BBMD for its broadcasts.
Bytes registration_frame(Micros lifetime);

}  // namespace grove::bacnet
