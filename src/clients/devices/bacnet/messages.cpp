#include "clients/devices/bacnet/messages.h"

#include <fmt/format.h>

#include <array>

namespace grove::bacnet {
namespace {

using Kind = Failure::Kind;

enum MessageType : std::uint8_t {
  confirmed_request = 0x00,
  unconfirmed_request = 0x10,
  simple_ack = 0x20,
  complex_ack = 0x30,
  error_answer = 0x50,
  reject_answer = 0x60,
  abort_answer = 0x70,
};
enum UnconfirmedService : std::uint8_t { i_am = 0, unconfirmed_notify = 2, who_is = 8 };

constexpr std::uint8_t segmented_bit = 0x08;
constexpr std::uint8_t takes_one_whole_datagram = 0x05;
// The same in every run, so that a restarted gateway replaces its subscriptions and adds none.
constexpr std::uint32_t subscriber_process = 1;

// Each is for the answer, which is never smaller than the request.
constexpr std::size_t header_bytes = 4;
constexpr std::size_t object_bytes = 7;

// With its name and tags, and room for an error in place of the value. A name's length is a guess.
std::size_t bytes_for(const Property& property) {
  constexpr std::uint16_t large_analog_value = 46;
  switch (property.id) {
    case PropertyId::present_value:
      return property.object.type == large_analog_value ? 14 : 9;
    case PropertyId::object_identifier:
      return 9;
    case PropertyId::object_list:
      return 13;
    case PropertyId::object_name:
      return 56;
    default:
      return 8;
  }
}

void put_property(Bytes& out, std::uint8_t tag, const Property& property) {
  put_unsigned(out, tag, static_cast<std::uint32_t>(property.id));
  if (property.index) put_unsigned(out, tag + 1, *property.index);
}

Failure read_error(TagReader& in) {
  in.datum_of<Enumerated>();  // The class, which adds nothing to the code.
  return {Kind::error, in.datum_of<Enumerated>().number};
}

// Both services number its parts in this order, from `tag`.
PropertyValue read_value(TagReader& in, ObjectId object, std::uint8_t tag) {
  PropertyValue value{{object, PropertyId{in.unsigned_number(tag)}, in.optional_unsigned(tag + 1)}};
  if (in.opens(tag + 2)) {
    std::size_t count = 0;
    for (; !in.closes(tag + 2); ++count) value.datum = in.datum();
    if (count != 1) value.datum = {};
    return value;
  }
  require_format(in.opens(tag + 3), "a property has neither a value nor an error");
  value.failure = read_error(in);
  require_format(in.closes(tag + 3), "an error does not end");
  return value;
}

std::vector<PropertyValue> read_values(Service service, TagReader in) {
  std::vector<PropertyValue> values;
  while (!in.done()) {
    const ObjectId object = in.object(0);
    if (service == Service::read_property) {
      values.push_back(read_value(in, object, 1));
      continue;
    }
    require_format(in.opens(1), "an object has no results");
    while (!in.closes(1)) values.push_back(read_value(in, object, 2));
  }
  return values;
}

Answer read_answer(std::uint8_t type, ByteReader in) {
  Answer answer{.invoke_id = in.raw(1)[0]};
  if (type == reject_answer || type == abort_answer) {
    answer.failure = {type == reject_answer ? Kind::reject : Kind::abort, in.raw(1)[0]};
    return answer;
  }
  answer.service = Service{in.raw(1)[0]};
  TagReader parameters(in.rest());
  if (type == error_answer) answer.failure = read_error(parameters);
  if (type == complex_ack) answer.values = read_values(*answer.service, parameters);
  return answer;
}

Notification read_notification(TagReader in, std::optional<std::uint8_t> invoke_id) {
  in.unsigned_number(0);  // The subscriber.
  in.object(1);           // The device.
  return {in.object(2), invoke_id};
}

Message read_confirmed_request(ByteReader in) {
  const ByteView header = in.raw(3);
  if (Service{header[2]} != Service::notify) return {};
  return read_notification(TagReader(in.rest()), header[1]);
}

Message read_unconfirmed_request(ByteReader in) {
  const std::uint8_t service = in.raw(1)[0];
  TagReader parameters(in.rest());
  if (service == unconfirmed_notify) return read_notification(parameters, std::nullopt);
  if (service != i_am) return {};
  const auto device = parameters.datum_of<ObjectId>();
  require_format(device.type == ObjectId::device_type && device.instance != ObjectId::any_instance,
                 "an I-Am names no device");
  return IAm{device.instance};
}

bool answers(const PropertyValue& value, Property asked) {
  const ObjectId named = value.property.object;
  if (asked.object == ObjectId::of_device(ObjectId::any_instance)) asked.object.instance = named.instance;
  return value.property == asked;
}

}  // namespace

// A buffer's overflow, no segmentation, a message that is too long, and too many arguments.
bool Failure::is_about_size() const {
  return (kind == Kind::abort && (code == 1 || code == 4 || code == 11)) ||
         (kind == Kind::reject && (code == 1 || code == 7));
}

std::string describe(Failure failure) {
  if (failure.kind == Kind::silence) return "no answer";
  if (failure.kind == Kind::doubted_lack) return "unknown property, though the device has given it before";
  if (failure.is_unknown_object()) return "unknown object";
  if (failure.is_unknown_property()) return "unknown property";
  constexpr std::array names{"", "error code", "reject reason", "abort reason"};
  return fmt::format("{} {}", names[static_cast<std::size_t>(failure.kind)], failure.code);
}

Request read_request(std::span<const Property> properties) {
  Request request{Service::read_property, {}, {properties.begin(), properties.end()}};
  Bytes& out = request.parameters;
  if (properties.size() == 1) {
    put_object(out, 0, properties.front().object);
    put_property(out, 1, properties.front());
    return request;
  }
  request.service = Service::read_multiple;
  for (auto next = properties.begin(); next != properties.end();) {
    const ObjectId object = next->object;
    put_object(out, 0, object);
    put_opening(out, 1);
    for (; next != properties.end() && next->object == object; ++next) put_property(out, 0, *next);
    put_closing(out, 1);
  }
  return request;
}

std::size_t count_that_fits(std::span<const Property> properties, std::size_t limit) {
  std::size_t bytes = header_bytes;
  for (std::size_t count = 0; count < properties.size(); ++count) {
    if (count == 0 || properties[count].object != properties[count - 1].object) bytes += object_bytes;
    bytes += bytes_for(properties[count]);
    if (bytes > limit) return std::max<std::size_t>(count, 1);
  }
  return properties.size();
}

Request subscribe_request(ObjectId object, Micros lifetime) {
  Request request{Service::subscribe};
  put_unsigned(request.parameters, 0, subscriber_process);
  put_object(request.parameters, 1, object);
  put_unsigned(request.parameters, 2, 0);  // Not confirmed.
  put_unsigned(request.parameters, 3, lifetime / second);
  return request;
}

Bytes request_message(const Request& request, std::uint8_t invoke_id) {
  Bytes out = request.parameters;
  out.insert(out.begin(), {confirmed_request, takes_one_whole_datagram, invoke_id,
                           static_cast<std::uint8_t>(request.service)});
  return out;
}

Bytes notification_ack_message(std::uint8_t invoke_id) {
  return {simple_ack, invoke_id, static_cast<std::uint8_t>(Service::notify)};
}

Bytes who_is_message(InstanceRange devices) {
  Bytes out{unconfirmed_request, who_is};
  if (devices == InstanceRange{}) return out;
  put_unsigned(out, 0, devices.lowest);
  put_unsigned(out, 1, devices.highest);
  return out;
}

bool Answer::suits(const Request& request) const {
  return service.value_or(request.service) == request.service &&
         (failure || std::ranges::equal(values, request.properties, answers));
}

Message read_message(ByteView bytes) {
  ByteReader in(bytes);
  const std::uint8_t head = in.raw(1)[0];
  if ((head & segmented_bit) != 0) return {};  // No request allows that.
  switch (const std::uint8_t type = head & 0xf0) {
    case confirmed_request:
      return read_confirmed_request(in);
    case unconfirmed_request:
      return read_unconfirmed_request(in);
    case simple_ack:
    case complex_ack:
    case error_answer:
    case reject_answer:
    case abort_answer:
      return read_answer(type, in);
    default:
      return {};
  }
}

}  // namespace grove::bacnet
