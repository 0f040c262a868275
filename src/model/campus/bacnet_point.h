#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "model/campus/campus.h"

namespace grove::bacnet {

// Of a point whose device takes no subscription.
inline constexpr Micros longest_unsubscribed_period = 10 * second;

struct IpAddress {
  std::uint32_t host = 0;
  std::uint16_t port = 47'808;

  auto operator<=>(const IpAddress&) const = default;
};

struct Address {
  IpAddress ip;               // The device's, or its router's.
  std::uint16_t network = 0;  // 0 unless it is behind a router.
  Bytes mac;                  // On that network.

  auto operator<=>(const Address&) const = default;
};

// Whether it can be the MAC of one device, as opposed to a broadcast.
bool is_station(const Bytes& mac);

struct ObjectId {
  enum class Kind : std::uint8_t { analog, binary, multi_state, other };
  static constexpr std::uint16_t device_type = 8;
  // No object has it. A device takes it for its own.
  static constexpr std::uint32_t any_instance = 4'194'303;

  std::uint16_t type = 0;
  std::uint32_t instance = 0;

  static ObjectId of_device(std::uint32_t instance) { return {device_type, instance}; }
  Kind kind() const;
  auto operator<=>(const ObjectId&) const = default;
};

// At least one is set.
struct DeviceKey {
  std::optional<Address> address;
  std::optional<std::uint32_t> instance;

  auto operator<=>(const DeviceKey&) const = default;
};

inline constexpr Micros default_timeout = 3 * second;

// Which object a sensor is, as its tags say. See docs/bacnet.md.
struct Point {
  DeviceKey device;
  ObjectId object;
  bool subscribes = false;
  Micros period = second;
  std::optional<Micros> timeout;

  bool operator==(const Point&) const = default;
};

// Nothing if the sensor is not polled. Its own tags win over its segment's. Throws UserError naming the tag.
std::optional<Point> point_of(const Tags& own, const Tags& of_segment = {});

// ADDRESS or ADDRESS:PORT.
std::optional<IpAddress> parse_ip_address(const std::string& text);

// As the tags spell them.
std::string spelling_of(IpAddress address);
std::string spelling_of(ObjectId object);
std::string spelling_of_mac(const Bytes& mac);

// For messages.
std::string describe(const Address& address);
std::string describe(const DeviceKey& device);

}  // namespace grove::bacnet
