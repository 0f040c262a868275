#pragma once

#include <span>
#include <variant>
#include <vector>

#include "clients/devices/bacnet/tags.h"

// The application layer's messages that a reader needs: clauses 20.1 and 21. None of them writes.
namespace grove::bacnet {

inline constexpr std::size_t smallest_message_limit = 50;
inline constexpr std::size_t mstp_message_limit = 480;
inline constexpr std::size_t ip_message_limit = 1476;

enum class Service : std::uint8_t { notify = 1, subscribe = 5, read_property = 12, read_multiple = 14 };

enum class PropertyId : std::uint32_t {
  max_apdu_length = 62,
  object_identifier = 75,
  object_list = 76,
  object_name = 77,
  out_of_service = 81,
  present_value = 85,
  reliability = 103,
  status_flags = 111,
  units = 117,
};

struct Property {
  ObjectId object;
  PropertyId id = PropertyId::present_value;
  std::optional<std::uint32_t> index;  // In an array. 0 is its length.

  bool operator==(const Property&) const = default;
};

// Why there is no value.
struct Failure {
  enum class Kind : std::uint8_t { silence, error, reject, abort, doubted_lack };

  Kind kind = Kind::silence;
  std::uint64_t code = 0;

  bool is_unknown_object() const { return *this == Failure{Kind::error, 31}; }
  bool is_unknown_property() const { return *this == Failure{Kind::error, 32}; }
  bool is_unknown_service() const { return *this == Failure{Kind::reject, 9}; }
  bool is_about_size() const;
  bool operator==(const Failure&) const = default;
};

std::string describe(Failure failure);

struct PropertyValue {
  Property property;
  Datum datum;
  std::optional<Failure> failure;
  Micros asked_at = 0;  // When its request left.
};

struct Request {
  Service service = Service::read_property;
  Bytes parameters;
  std::vector<Property> properties;  // What its answer must name.
};

// ReadProperty for one, and ReadPropertyMultiple for more.
Request read_request(std::span<const Property> properties);
// How many of the first can be read by messages of `limit` bytes. At least one.
std::size_t count_that_fits(std::span<const Property> properties, std::size_t limit);
// For unconfirmed notifications.
Request subscribe_request(ObjectId object, Micros lifetime);

Bytes request_message(const Request& request, std::uint8_t invoke_id);
Bytes notification_ack_message(std::uint8_t invoke_id);

struct InstanceRange {
  std::uint32_t lowest = 0;
  std::uint32_t highest = ObjectId::any_instance;

  bool operator==(const InstanceRange&) const = default;
};

Bytes who_is_message(InstanceRange devices);

struct Answer {
  std::uint8_t invoke_id = 0;
  std::optional<Service> service;  // A reject and an abort name none.
  std::optional<Failure> failure;
  std::vector<PropertyValue> values;

  // Whether it names the request's service, and exactly its properties. A failure names none.
  bool suits(const Request& request) const;
};

struct IAm {
  std::uint32_t instance = 0;
};

struct Notification {
  ObjectId object;
  std::optional<std::uint8_t> invoke_id;  // If it wants an ack.
};

// std::monostate for what is of no use here. Throws MalformedInput.
using Message = std::variant<std::monostate, Answer, IAm, Notification>;
Message read_message(ByteView bytes);

}  // namespace grove::bacnet
