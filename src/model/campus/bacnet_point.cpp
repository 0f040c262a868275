#include "model/campus/bacnet_point.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>

#include "model/campus/names.h"
#include "model/campus/point_settings.h"

namespace grove::bacnet {
namespace {

using namespace point_settings;
using Kind = ObjectId::Kind;

constexpr Micros default_check_period = 60 * second;
constexpr std::size_t max_mac_bytes = 7;

struct ObjectType {
  std::uint16_t number;
  std::string_view name;
  std::string_view initials;
  Kind kind;
};

constexpr auto object_types = std::to_array<ObjectType>({
    {0, "analog-input", "ai", Kind::analog},
    {1, "analog-output", "ao", Kind::analog},
    {2, "analog-value", "av", Kind::analog},
    {3, "binary-input", "bi", Kind::binary},
    {4, "binary-output", "bo", Kind::binary},
    {5, "binary-value", "bv", Kind::binary},
    {13, "multi-state-input", "msi", Kind::multi_state},
    {14, "multi-state-output", "mso", Kind::multi_state},
    {19, "multi-state-value", "msv", Kind::multi_state},
    {45, "integer-value", "iv", Kind::analog},
    {46, "large-analog-value", "lav", Kind::analog},
    {48, "positive-integer-value", "piv", Kind::analog},
});

// Tools write analog-input, analogInput and ANALOG_INPUT.
std::string letters_of(std::string_view name) {
  return absl::StrReplaceAll(folded(name), {{"-", ""}, {"_", ""}});
}

Address& address_in(Point& point) {
  return point.device.address ? *point.device.address : point.device.address.emplace();
}

bool read_host(const std::string& text, Point& point) {
  const IpAddress ip = parse_ip_address(text).value_or(IpAddress{});
  address_in(point).ip = ip;
  return (ip.host != 0 && ip.port != 0) || folded(text) == "auto";
}

bool read_network(const std::string& text, Point& point) {
  return (address_in(point).network = whole_number(text, UINT16_MAX - 1).value_or(0)) != 0;
}

bool read_mac(const std::string& text, Point& point) {
  const std::vector<std::string> parts = absl::StrSplit(text, absl::ByAnyChar(":-"));
  for (const std::string& part : parts) {
    const std::optional<std::uint64_t> byte = whole_number(parts.size() == 1 ? part : "0x" + part, UINT8_MAX);
    if (!byte) return false;
    address_in(point).mac.push_back(*byte);
  }
  return is_station(address_in(point).mac);
}

bool read_device(const std::string& text, Point& point) {
  point.device.instance = whole_number(text, ObjectId::any_instance - 1);
  return point.device.instance.has_value();
}

bool read_object(const std::string& text, Point& point) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(text, absl::MaxSplits(absl::ByAnyChar(":,"), 1));
  const std::string letters = letters_of(parts.first);
  const auto type = std::ranges::find_if(object_types, [&](const ObjectType& one) {
    return letters == one.initials || letters == letters_of(one.name);
  });
  const std::optional<std::uint64_t> instance = whole_number(parts.second, ObjectId::any_instance - 1);
  if (type == object_types.end() || !instance) return false;
  point.object = {type->number, static_cast<std::uint32_t>(*instance)};
  return true;
}

bool read_subscribes(const std::string& given, Point& point) {
  const std::string text = folded(given);
  point.subscribes = text == "yes" || text == "true" || text == "1";
  return point.subscribes || text == "no" || text == "false" || text == "0";
}

bool read_period(const std::string& text, Point& point) {
  return read_seconds(text, 0.01, 86'400, point.period);
}

bool read_timeout(const std::string& text, Point& point) {
  return read_seconds(text, 0.01, 60, point.timeout.emplace());
}

constexpr auto settings = std::to_array<Setting<Point>>({
    {"bacnet_host", read_host, "an IPv4 address with an optional :PORT, or auto"},
    {"bacnet_network", read_network, "from 1 to 65534"},
    {"bacnet_mac", read_mac, "from 0 to 254, or bytes such as 0a:00:00:05:ba:c0"},
    {"bacnet_device", read_device, "from 0 to 4194302"},
    {"bacnet_object", read_object, "an analog, binary or multi-state object, as in analog-input:3 or BV:12"},
    {"bacnet_cov", read_subscribes, "yes or no"},
    {"bacnet_poll_s", read_period, "from 0.01 to 86400"},
    {"bacnet_timeout_s", read_timeout, "from 0.01 to 60"},
});

}  // namespace

bool is_station(const Bytes& mac) {
  return !mac.empty() && mac.size() <= max_mac_bytes && mac != Bytes{UINT8_MAX};
}

Kind ObjectId::kind() const {
  const auto known = std::ranges::find(object_types, type, &ObjectType::number);
  return known == object_types.end() ? Kind::other : known->kind;
}

std::optional<Point> point_of(const Tags& own, const Tags& of_segment) {
  const auto has = [&](const char* tag) { return own.contains(tag) || of_segment.contains(tag); };
  // Without a host the others are mere tags, as in a list of points that a bridge publishes.
  if (!has("bacnet_host")) return std::nullopt;
  if (!has("bacnet_object")) {
    if (own.contains("bacnet_host")) throw UserError("it has a bacnet_host, but no bacnet_object");
    return std::nullopt;
  }
  Point point = read_point(own, of_segment, "bacnet_", settings);
  if (has("bacnet_network") != has("bacnet_mac"))
    throw UserError("a device behind a router needs both bacnet_network and bacnet_mac");
  if (point.device.address->ip.host == 0) point.device.address.reset();
  if (point.device == DeviceKey{}) throw UserError("its bacnet_host is auto, so it needs a bacnet_device");
  if (point.subscribes && !has("bacnet_poll_s")) point.period = default_check_period;
  return point;
}

std::optional<IpAddress> parse_ip_address(const std::string& text) {
  const std::size_t colon = text.find(':');
  const std::optional<std::uint64_t> port =
      colon == std::string::npos ? IpAddress().port : whole_number(text.substr(colon + 1), UINT16_MAX);
  in_addr host{};
  if (!port || ::inet_pton(AF_INET, text.substr(0, colon).c_str(), &host) != 1) return std::nullopt;
  return IpAddress{ntohl(host.s_addr), static_cast<std::uint16_t>(*port)};
}

std::string spelling_of(IpAddress address) {
  const auto [host, port] = address;
  const std::string dotted =
      fmt::format("{}.{}.{}.{}", host >> 24, host >> 16 & 255, host >> 8 & 255, host & 255);
  return port == IpAddress().port ? dotted : fmt::format("{}:{}", dotted, port);
}

std::string spelling_of(ObjectId object) {
  const auto known = std::ranges::find(object_types, object.type, &ObjectType::number);
  if (known == object_types.end()) return fmt::format("{}:{}", object.type, object.instance);
  return fmt::format("{}:{}", known->name, object.instance);
}

std::string spelling_of_mac(const Bytes& mac) {
  return mac.size() == 1 ? std::to_string(mac.front()) : fmt::format("{:02x}", fmt::join(mac, ":"));
}

std::string describe(const Address& address) {
  if (address.network == 0) return spelling_of(address.ip);
  return fmt::format("{} network {} MAC {}", spelling_of(address.ip), address.network,
                     spelling_of_mac(address.mac));
}

std::string describe(const DeviceKey& device) {
  std::string text = "the BACnet device";
  if (device.instance) text += fmt::format(" {}", *device.instance);
  if (device.address) text += " at " + describe(*device.address);
  return text;
}

}  // namespace grove::bacnet
