#include "clients/devices/bacnet/frames.h"

#include "clients/devices/bacnet/tags.h"

namespace grove::bacnet {
namespace {

constexpr std::uint8_t bacnet_ip = 0x81;
constexpr std::size_t link_header_size = 4;
enum Function : std::uint8_t {
  result = 0,
  forwarded = 4,
  registration = 5,
  unicast = 0x0a,
  broadcast = 0x0b
};

constexpr std::uint8_t network_version = 1;
enum Control : std::uint8_t {
  expects_reply = 0x04,
  has_source = 0x08,
  has_destination = 0x20,
  is_for_routers = 0x80
};
enum RouterMessage : std::uint8_t { router_busy = 4, router_available = 5 };
constexpr std::uint16_t all_networks = 0xffff;
constexpr std::uint8_t most_hops = 255;

Bytes on_link(std::uint8_t function, ByteView body) {
  Bytes out{bacnet_ip, function};
  put_big_endian(out, link_header_size + body.size(), 2);
  ByteWriter(out).raw(body);
  return out;
}

Bytes on_network(const Address& destination, std::uint8_t control, ByteView message) {
  Bytes out{network_version, control};
  if (destination.network != 0) {
    out.back() |= has_destination;
    put_big_endian(out, destination.network, 2);
    out.push_back(destination.mac.size());
    ByteWriter(out).raw(destination.mac);
    out.push_back(most_hops);
  }
  ByteWriter(out).raw(message);
  return out;
}

Address read_station(IpAddress router, ByteReader& in) {
  const auto network = static_cast<std::uint16_t>(big_endian(in.raw(2)));
  const ByteView mac = in.raw(in.raw(1)[0]);
  return {router, network, Bytes(mac.begin(), mac.end())};
}

std::optional<RouterState> read_router_state(ByteReader& in) {
  const std::uint8_t type = in.raw(1)[0];
  if (type != router_busy && type != router_available) return std::nullopt;
  RouterState state{type == router_busy};
  while (!in.done()) state.networks.push_back(big_endian(in.raw(2)));
  return state;
}

void read_network_layer(ByteReader& in, Frame& frame) {
  require_format(in.raw(1)[0] == network_version, "the network layer has another version");
  const std::uint8_t control = in.raw(1)[0];
  const bool is_routed_on = (control & has_destination) != 0;
  if (is_routed_on && read_station({}, in).network != all_networks) return;
  if ((control & has_source) != 0) {
    const Address& source = frame.source = read_station(frame.source.ip, in);
    require_format(source.network != 0 && source.network != all_networks && is_station(source.mac),
                   "the source is no single device");
  }
  if (is_routed_on) in.raw(1);  // The hop count.
  if ((control & is_for_routers) == 0) {
    frame.message = in.rest();
  } else {
    frame.router = read_router_state(in);
  }
}

}  // namespace

Frame read_frame(IpAddress sender, ByteView datagram) {
  ByteReader in(datagram);
  require_format(in.raw(1)[0] == bacnet_ip, "it is not BACnet/IP");
  const std::uint8_t function = in.raw(1)[0];
  require_format(big_endian(in.raw(2)) == datagram.size(), "it states another length");
  Frame frame{.source = {sender}, .is_broadcast = function != unicast};
  if (function == result) frame.link_result = big_endian(in.raw(2));
  if (function == forwarded) {
    frame.source.ip.host = big_endian(in.raw(4));
    frame.source.ip.port = big_endian(in.raw(2));
  }
  if (function == forwarded || function == unicast || function == broadcast) read_network_layer(in, frame);
  return frame;
}

Bytes frame_for(const Address& destination, Reply reply, ByteView message) {
  return on_link(unicast, on_network(destination, reply == Reply::expected ? expects_reply : 0, message));
}

Bytes broadcast_frame(Reach reach, ByteView message) {
  return on_link(static_cast<std::uint8_t>(reach), on_network({.network = all_networks}, 0, message));
}

Bytes registration_frame(Micros lifetime) {
  Bytes seconds;
  put_big_endian(seconds, lifetime / second, 2);
  return on_link(registration, seconds);
}

}  // namespace grove::bacnet
