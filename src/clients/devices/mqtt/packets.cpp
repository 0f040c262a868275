#include "clients/devices/mqtt/packets.h"

#include <map>

#include "base/assert.h"
#include "clients/devices/mqtt/topics.h"

namespace grove::mqtt {
namespace {

enum class Property : std::uint8_t {
  payload_format = 0x01,
  message_expiry = 0x02,
  content_type = 0x03,
  response_topic = 0x08,
  correlation_data = 0x09,
  subscription_id = 0x0b,
  session_expiry = 0x11,
  assigned_client_id = 0x12,
  server_keep_alive = 0x13,
  response_information = 0x1a,
  server_reference = 0x1c,
  reason_string = 0x1f,
  receive_maximum = 0x21,
  topic_alias_maximum = 0x22,
  maximum_qos = 0x24,
  retain_available = 0x25,
  user_property = 0x26,
  maximum_packet_size = 0x27,
  wildcards_available = 0x28,
  subscription_ids_available = 0x29,
  sharing_available = 0x2a,
};

std::uint8_t read_byte(ByteReader& in) { return in.raw(1)[0]; }

std::uint16_t read_two_bytes(ByteReader& in) {
  const ByteView bytes = in.raw(2);
  return static_cast<std::uint16_t>(bytes[0] << 8 | bytes[1]);
}

std::string_view read_text(ByteReader& in) { return as_text(in.raw(read_two_bytes(in))); }

// MQTT's variable integers are LEB128.
std::uint32_t read_variable(ByteReader& in) { return in.number<std::uint32_t>(max_variable_integer); }

void skip_value(Property property, ByteReader& in) {
  switch (property) {
    using enum Property;
    case payload_format:
    case maximum_qos:
    case retain_available:
    case wildcards_available:
    case subscription_ids_available:
    case sharing_available:
      in.raw(1);
      return;
    case server_keep_alive:
    case receive_maximum:
    case topic_alias_maximum:
      in.raw(2);
      return;
    case message_expiry:
    case session_expiry:
    case maximum_packet_size:
      in.raw(4);
      return;
    case subscription_id:
      read_variable(in);
      return;
    case user_property:
      read_text(in);
      [[fallthrough]];
    case content_type:
    case response_topic:
    case correlation_data:
    case assigned_client_id:
    case response_information:
    case server_reference:
    case reason_string:
      read_text(in);
      return;
  }
  throw MalformedInput("a packet has a property that we did not ask for");
}

// Gives `visit` each property and a reader of its value.
template <class Visit>
void read_properties(ByteReader& in, Visit visit) {
  for (ByteReader properties(in.raw(read_variable(in))); !properties.done();) {
    const auto property = static_cast<Property>(read_byte(properties));
    visit(property, ByteReader(properties));
    skip_value(property, properties);
  }
}

std::string_view read_explanation(ByteReader& in) {
  std::string_view explanation;
  read_properties(in, [&](Property property, ByteReader value) {
    if (property == Property::reason_string) explanation = read_text(value);
  });
  return explanation;
}

void write_two_bytes(Bytes& out, std::size_t number) {
  GROVE_ASSERT(number <= 0xffff);
  out.push_back(static_cast<std::uint8_t>(number >> 8));
  out.push_back(static_cast<std::uint8_t>(number));
}

void write_text(Bytes& out, std::string_view text) {
  write_two_bytes(out, text.size());
  ByteWriter(out).raw(as_bytes(text));
}

void write_header(Bytes& out, PacketType type, std::size_t body_size) {
  const bool has_reserved_flag = type == PacketType::subscribe || type == PacketType::unsubscribe;
  out.push_back(static_cast<std::uint8_t>(static_cast<int>(type) << 4 | (has_reserved_flag ? 2 : 0)));
  ByteWriter(out).number(body_size);
}

void write_packet(Bytes& out, PacketType type, ByteView body) {
  write_header(out, type, body.size());
  ByteWriter(out).raw(body);
}

}  // namespace

std::string Reason::text() const {
  static const std::map<std::uint8_t, std::string_view> names = {
      {0x00, "Normal disconnection"},
      {0x80, "Unspecified error"},
      {0x81, "Malformed packet"},
      {0x82, "Protocol error"},
      {0x84, "MQTT 5 is not supported"},
      {0x85, "Client id not valid"},
      {0x86, "Bad user name or password"},
      {0x87, "Not authorized"},
      {0x88, "Server unavailable"},
      {0x89, "Server busy"},
      {0x8a, "Banned"},
      {0x8b, "Server shutting down"},
      {0x8d, "Keep alive timeout"},
      {0x8e, "Session taken over by another client with this id"},
      {0x8f, "Topic filter not valid"},
      {0x90, "Topic not valid"},
      {0x97, "Quota exceeded"},
      {0x9e, "Shared subscriptions are not supported"},
      {0xa2, "Wildcards are not supported"},
  };
  const auto name = names.find(code);
  std::string text = name == names.end() ? "reason code " + std::to_string(code) : std::string(name->second);
  if (!explanation.empty()) text.append(": ").append(explanation);
  return text;
}

std::optional<FixedHeader> read_fixed_header(ByteView input) {
  for (std::size_t last = 1; last < input.size(); ++last) {
    require_format(last < max_fixed_header_bytes, "a packet's length is too long");
    if (input[last] >= 0x80) continue;
    ByteReader length(input.subspan(1));
    return FixedHeader{static_cast<PacketType>(input[0] >> 4), static_cast<std::uint8_t>(input[0] & 0xf),
                       last + 1, read_variable(length)};
  }
  return std::nullopt;
}

Connack read_connack(ByteView body) {
  ByteReader in(body);
  Connack connack{.session_present = (read_byte(in) & 1) != 0};
  connack.reason.code = read_byte(in);
  constexpr std::uint8_t version_refused_in_mqtt_3 = 1;
  if (connack.reason.code == version_refused_in_mqtt_3) connack.reason.code = 0x84;
  if (in.done()) return connack;
  read_properties(in, [&](Property property, ByteReader value) {
    if (property == Property::reason_string) connack.reason.explanation = read_text(value);
    if (property == Property::sharing_available) connack.has_sharing = read_byte(value) != 0;
    if (property == Property::server_keep_alive) connack.keep_alive_s = read_two_bytes(value);
    if (property == Property::subscription_ids_available)
      connack.has_subscription_ids = read_byte(value) != 0;
  });
  return connack;
}

void read_publish(const FixedHeader& header, ByteView body, Publish& publish) {
  const int qos = header.flags >> 1 & 3;
  require_format(qos <= 1, "a message has a higher QoS than its subscription");
  ByteReader in(body);
  publish.dup = (header.flags & 8) != 0;
  publish.retain = (header.flags & 1) != 0;
  publish.topic = read_text(in);
  publish.packet_id = qos == 0 ? 0 : read_two_bytes(in);
  require_format(qos == 0 || publish.packet_id != 0, "a message at QoS 1 has no packet id");
  publish.subscription_ids.clear();
  publish.payload = {};
  // The properties alone may fill the part that we have.
  if (body.size() < header.body_size) return;
  read_properties(in, [&](Property property, ByteReader value) {
    if (property == Property::subscription_id) publish.subscription_ids.push_back(read_variable(value));
  });
  publish.payload = as_text(in.rest());
}

Reason read_suback_or_unsuback(ByteView body) {
  ByteReader in(body);
  read_two_bytes(in);
  const std::string_view explanation = read_explanation(in);
  return {read_byte(in), explanation};
}

Reason read_disconnect(ByteView body) {
  ByteReader in(body);
  Reason reason;
  if (!in.done()) reason.code = read_byte(in);
  if (!in.done()) reason.explanation = read_explanation(in);
  return reason;
}

void write_connect(Bytes& out, const Login& login, std::uint16_t keep_alive_s) {
  constexpr std::uint8_t version = 5;
  Bytes body;
  write_text(body, "MQTT");
  body.push_back(version);
  body.push_back((login.user.empty() ? 0 : 0x80) | (login.password.empty() ? 0 : 0x40));
  write_two_bytes(body, keep_alive_s);
  // No Maximum Packet Size: the broker would drop a larger message, and nobody would get a verdict.
  Bytes properties = {static_cast<std::uint8_t>(Property::session_expiry)};
  write_two_bytes(properties, login.session_expiry_s >> 16);
  write_two_bytes(properties, login.session_expiry_s & 0xffff);
  properties.push_back(static_cast<std::uint8_t>(Property::receive_maximum));
  write_two_bytes(properties, receive_maximum);
  ByteWriter(body).blob(properties);
  write_text(body, login.client_id);
  if (!login.user.empty()) write_text(body, login.user);
  if (!login.password.empty()) write_text(body, login.password);
  write_packet(out, PacketType::connect, body);
}

void write_subscribe(Bytes& out, PacketId packet_id, std::string_view filter, SubscriptionId id,
                     bool wants_retained, bool keeps_retain_flags, bool wants_own) {
  constexpr std::uint8_t qos_1 = 0x01;
  const std::uint8_t no_local =
      !wants_own && without_share(filter) == filter ? 0x04 : 0;  // An error on a shared filter.
  const std::uint8_t retain_as_published = keeps_retain_flags ? 0x08 : 0;
  const std::uint8_t retain_handling = wants_retained ? 0 : 0x20;
  Bytes properties;
  if (id != no_subscription_id) {
    properties.push_back(static_cast<std::uint8_t>(Property::subscription_id));
    ByteWriter(properties).number(id);
  }
  Bytes body;
  write_two_bytes(body, packet_id);
  ByteWriter(body).blob(properties);
  write_text(body, filter);
  body.push_back(qos_1 | no_local | retain_as_published | retain_handling);
  write_packet(out, PacketType::subscribe, body);
}

void write_unsubscribe(Bytes& out, PacketId packet_id, std::string_view filter) {
  Bytes body;
  write_two_bytes(body, packet_id);
  ByteWriter(body).blob({});
  write_text(body, filter);
  write_packet(out, PacketType::unsubscribe, body);
}

void write_publish(Bytes& out, std::string_view topic, std::string_view payload, PacketId packet_id) {
  constexpr std::uint8_t qos_1 = 0x02;
  const std::size_t start = out.size();
  write_header(out, PacketType::publish, 2 + topic.size() + (packet_id != 0 ? 2 : 0) + 1 + payload.size());
  write_text(out, topic);
  if (packet_id != 0) {
    out[start] |= qos_1;
    write_two_bytes(out, packet_id);
  }
  ByteWriter(out).blob({});
  ByteWriter(out).raw(as_bytes(payload));
}

void write_puback(Bytes& out, PacketId packet_id, Reply reply) {
  constexpr std::uint8_t unspecified_error = 0x80;
  constexpr std::uint8_t implementation_specific_error = 0x83;
  write_header(out, PacketType::puback, reply == Reply::success ? 2 : 3);
  write_two_bytes(out, packet_id);
  if (reply != Reply::success)
    out.push_back(reply == Reply::refused ? implementation_specific_error : unspecified_error);
}

void write_pingreq(Bytes& out) { write_header(out, PacketType::pingreq, 0); }

void write_disconnect(Bytes& out) { write_header(out, PacketType::disconnect, 0); }

}  // namespace grove::mqtt
