#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"

// The packets of MQTT 5 that a subscriber at QoS 1 needs. Readers throw MalformedInput, and return views
// into their input. Writers append.
namespace grove::mqtt {

inline constexpr std::size_t max_fixed_header_bytes = 5;
inline constexpr std::uint32_t max_variable_integer = 268'435'455;
// How many messages a broker may send ahead of their PUBACKs: enough to keep it busy during a sync.
inline constexpr std::uint16_t receive_maximum = 4096;

using PacketId = std::uint16_t;
// A number that we give a subscription, and that the broker puts on its messages as it queues them.
using SubscriptionId = std::uint32_t;
inline constexpr SubscriptionId no_subscription_id = 0;

enum class PacketType : std::uint8_t {
  connect = 1,
  connack = 2,
  publish = 3,
  puback = 4,
  subscribe = 8,
  suback = 9,
  unsubscribe = 10,
  unsuback = 11,
  pingreq = 12,
  pingresp = 13,
  disconnect = 14,
};

struct FixedHeader {
  PacketType type{};
  std::uint8_t flags = 0;
  std::size_t size = 0;
  std::size_t body_size = 0;
};

struct Reason {
  std::uint8_t code = 0;  // In a SUBACK that succeeded, the granted QoS.
  std::string_view explanation;

  bool failed() const { return code >= 0x80; }
  std::string text() const;
};

struct Connack {
  Reason reason;
  bool session_present = false;
  bool has_subscription_ids = true;
  bool has_sharing = true;
  std::optional<std::uint16_t> keep_alive_s;
};

struct Publish {
  std::string_view topic;
  std::string_view payload;
  PacketId packet_id = 0;  // 0 at QoS 0.
  bool dup = false;
  bool retain = false;
  std::vector<SubscriptionId> subscription_ids;
};

struct Login {
  std::string client_id;
  std::string user;
  std::string password;
  // How long the broker keeps the session after the connection. The largest number means for ever.
  std::uint32_t session_expiry_s = 0xffff'ffff;
};

// Nothing until all of the header is there.
std::optional<FixedHeader> read_fixed_header(ByteView input);
Connack read_connack(ByteView body);
// `body` may be only the start of a large packet. Reuses the memory of `publish`.
void read_publish(const FixedHeader& header, ByteView body, Publish& publish);
Reason read_suback_or_unsuback(ByteView body);
Reason read_disconnect(ByteView body);

// Goes on with the session of that client id, if there is one.
void write_connect(Bytes& out, const Login& login, std::uint16_t keep_alive_s);
// At QoS 1, and by default with the publishers' retain flags.
void write_subscribe(Bytes& out, PacketId packet_id, std::string_view filter, SubscriptionId id,
                     bool wants_retained, bool keeps_retain_flags = true, bool wants_own = false);
void write_unsubscribe(Bytes& out, PacketId packet_id, std::string_view filter);
// At QoS 1 if it has a packet id.
void write_publish(Bytes& out, std::string_view topic, std::string_view payload, PacketId packet_id = 0);
// What a PUBACK says of its message's values. Of several, the last in this order stands.
enum class Reply : std::uint8_t {
  success,
  refused,    // 0x83
  undecided,  // 0x80: one is kept, and only its verdict can tell whether it counts.
  last = undecided
};
void write_puback(Bytes& out, PacketId packet_id, Reply reply = Reply::success);
void write_pingreq(Bytes& out);
void write_disconnect(Bytes& out);

}  // namespace grove::mqtt
