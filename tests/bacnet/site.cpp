#include "bacnet/site.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>

namespace grove::bacnet::simulated {
namespace {

using Manner = SimulatedDevice::Manner;

Bytes operator+(Bytes left, const Bytes& right) {
  for (const std::uint8_t byte : right) left.push_back(byte);
  return left;
}

Bytes number(std::uint64_t value, int size = 1) {
  Bytes bytes;
  for (int shift = 8 * size - 8; shift >= 0; shift -= 8) bytes.push_back(value >> shift);
  return bytes;
}

Bytes id_of(ObjectId object) { return number(object.type << 22 | object.instance, 4); }

Bytes text(const std::string& name) {
  return hex("75") + number(name.size() + 1) + hex("00") + Bytes(name.begin(), name.end());
}

Bytes device_property(const SimulatedDevice& device, std::uint32_t id, std::optional<std::uint32_t> index) {
  if (id == 62) return hex("22") + number(device.stated_limit, 2);
  if (id == 75) return hex("c4") + id_of({8, device.instance});
  if (id == 77) return text("AHU " + std::to_string(device.instance));
  if (id != 76 || !index || *index > device.objects.size()) return {};
  if (index == 0) return hex("22") + number(device.objects.size(), 2);
  return hex("c4") + id_of(std::next(device.objects.begin(), *index - 1)->first);
}

bool has(const SimulatedDevice& device, ObjectId id) {
  return device.objects.contains(id) || id == ObjectId{8, device.instance} || id == ObjectId{8, 4'194'303};
}

// Empty if there is none.
Bytes property(const SimulatedDevice& device, ObjectId owner, std::uint32_t id,
               std::optional<std::uint32_t> index, Micros now) {
  if (!has(device, owner)) return {};
  if (owner.type == 8) return device_property(device, id, index);
  const SimulatedDevice::Object& object = device.objects.at(owner);
  if (id == 85 && object.value) return hex("44") + number(std::bit_cast<std::uint32_t>(*object.value), 4);
  if (id == 85) return hex("24") + number(Stamp{device.instance, owner.instance, now}.number(), 4);
  if (id == 111) return hex("82 04") + number(object.flags << 4);
  if (id == 103 && object.reliability) return hex("91") + number(*object.reliability);
  if (id == 117) return hex("91") + number(object.units);
  if (id == 77) return text(object.name);
  return {};
}

Bytes refusal(Manner manner, ByteView request) {
  if (manner == Manner::ignores) return {};
  return manner == Manner::rejects ? Bytes{0x60, request[2], 9}
                                   : Bytes{0x50, request[2], request[3], 0x91, 5, 0x91, 0};
}

}  // namespace

Bytes hex(std::string_view digits) {
  const std::string bytes = absl::HexStringToBytes(absl::StrReplaceAll(std::string(digits), {{" ", ""}}));
  return {bytes.begin(), bytes.end()};
}

Site::Site(std::uint64_t seed)
    : random_(seed), client(agenda_, std::bind_front(&Site::on_datagram, this), seed) {}

SimulatedDevice& Site::add(std::uint32_t instance, std::uint32_t objects, std::uint16_t network) {
  SimulatedDevice& device = devices[network == 0 ? Address{{0x0a000000 + instance}}
                                                 : Address{{0x0a010001}, network, number(instance)}];
  device.instance = instance;
  for (std::uint32_t object = 0; object < objects; ++object)
    device.objects[{0, object}].name = std::to_string(object) + " north";
  if (network != 0) device.stated_limit = device.true_limit = 480;
  return device;
}

Address Site::address_of(const SimulatedDevice& device) const {
  return std::ranges::find_if(devices, [&](const auto& entry) { return &entry.second == &device; })->first;
}

void Site::run_for(Micros time) {
  const Micros end = now() + time;
  while (now() < end) {
    const Micros arrival = on_their_way_.empty() ? never : on_their_way_.begin()->first;
    agenda_.advance(std::max(now(), std::min({arrival, agenda_.deadline(), end})));
    if (arrival > now()) continue;
    const auto [sender, datagram] = std::move(on_their_way_.extract(on_their_way_.begin()).mapped());
    client.on_datagram(sender, datagram);
  }
}

void Site::announce(const SimulatedDevice& device) {
  send(device, hex("10 00 c4") + id_of({8, device.instance}) + hex("22 05c4 91 03 21 07"));
}

void Site::notify(const SimulatedDevice& device, ObjectId object) {
  if (device.objects.at(object).subscribed_until <= now()) return;
  send(device, hex("10 02 09 01 1c") + id_of({8, device.instance}) + hex("2c") + id_of(object) +
                   hex("39 05 4e 09 55 2e") + property(device, object, 85, {}, now()) + hex("2f 4f"));
}

void Site::on_datagram(IpAddress to, ByteView datagram) {
  const bool is_request = datagram[1] == 0x0a && (datagram[5] & 0x04) != 0;
  if (!is_request) unconfirmed.emplace_back(to, Bytes(datagram.begin(), datagram.end()));
  if (datagram[1] == 0x05 || happens(loss)) return;
  Address address{to};
  ByteView message = datagram.subspan(6);
  if ((datagram[5] & 0x20) != 0) {
    address = {to, static_cast<std::uint16_t>(message[0] << 8 | message[1]),
               Bytes(&message[3], &message[3 + message[2]])};
    message = message.subspan(4 + message[2]);
  }
  if (message[0] == 0x10) {
    TagReader range(message.subspan(2));
    const std::uint32_t lowest = range.optional_unsigned(0).value_or(0);
    const std::uint32_t highest = range.optional_unsigned(1).value_or(UINT32_MAX);
    for (const auto& [place, device] : devices) {
      if (device.is_up && device.answers_who_is && device.instance >= lowest && device.instance <= highest)
        announce(device);
    }
  } else if (const auto found = devices.find(address);
             is_request && found != devices.end() && found->second.is_up) {
    if (const Bytes reply = answer(found->second, message); !reply.empty())
      send(found->second, reply, message.size());
  }
}

Bytes Site::answer(SimulatedDevice& device, ByteView request) {
  ++device.requests;
  if (request[3] == 5) return answer_subscription(device, request);
  if (request[3] == 14 && device.with_multiple != Manner::serves)
    return refusal(device.with_multiple, request);
  Bytes reply = answer_read(device, request);
  if (std::max(reply.size(), request.size()) <= device.true_limit) return reply;
  ++device.long_answers;
  return device.with_long_answers == Manner::ignores ? Bytes{} : Bytes{0x71, request[2], 4};
}

Bytes Site::answer_read(SimulatedDevice& device, ByteView request) const {
  Bytes reply{0x30, request[2], request[3]};
  const bool is_multiple = request[3] == 14;
  for (TagReader in(request.subspan(4)); !in.done();) {
    const ObjectId object = in.object(0);
    if (device.objects.contains(object) && device.objects[object].is_mute) return {};
    const Bytes error = hex(has(device, object) ? "91 02 91 20" : "91 01 91 1f");
    reply = std::move(reply) + hex("0c") + id_of(object) + hex(in.opens(1) ? "1e" : "");
    while (!in.done() && !in.closes(1)) {
      const std::uint32_t id = in.unsigned_number(is_multiple ? 0 : 1);
      const std::optional<std::uint32_t> index = in.optional_unsigned(is_multiple ? 1 : 2);
      const Bytes value = property(device, object, id, index, now());
      if (value.empty() && (!is_multiple || (device.fails_whole_requests && !has(device, object))))
        return Bytes{0x50, request[2], request[3]} + error;
      const int shift = is_multiple ? 0x10 : 0;
      reply = std::move(reply) + number(0x19 + shift) + number(id) +
              (index ? number(0x2a + shift) + number(*index, 2) : Bytes{}) +
              (value.empty() ? number(0x5e) + error + number(0x5f)
                             : number(0x3e + shift) + value + number(0x3f + shift));
    }
    if (is_multiple) reply.push_back(0x1f);
  }
  return reply;
}

Bytes Site::answer_subscription(SimulatedDevice& device, ByteView request) {
  if (device.with_subscriptions != Manner::serves) return refusal(device.with_subscriptions, request);
  TagReader in(request.subspan(4));
  in.unsigned_number(0);
  const ObjectId object = in.object(1);
  in.unsigned_number(2);
  device.objects.at(object).subscribed_until = now() + in.unsigned_number(3) * second;
  notify(device, object);
  return {0x20, request[2], 5};
}

// At 38,400 baud, with a wait for the token.
Micros Site::cross_trunk(std::uint16_t network, std::size_t bytes) {
  std::deque<Micros>& queue = trunk_queues_[network];
  while (!queue.empty() && queue.front() <= now()) queue.pop_front();
  queue.push_back((queue.empty() ? now() : queue.back()) + 20 * millisecond + bytes * second / 3840);
  longest_router_queue = std::max(longest_router_queue, queue.size());
  return queue.back();
}

void Site::send(const SimulatedDevice& device, const Bytes& message, std::size_t request_bytes) {
  const auto [ip, network, mac] = address_of(device);
  const Bytes body =
      (network == 0 ? hex("01 00") : hex("01 08") + number(network, 2) + number(mac.size()) + mac) + message;
  Bytes datagram = hex("81 0a") + number(body.size() + 4, 2) + body;
  if (meddle) meddle(datagram);
  const Micros arrival =
      device.delay + (network == 0 ? now() : cross_trunk(network, request_bytes + body.size()));
  if (!happens(loss)) on_their_way_.emplace(arrival, std::pair(ip, datagram));
  // Whole seconds less a little, so that it comes just ahead of a later poll's answer.
  if (happens(echoes))
    on_their_way_.emplace(arrival + (1 + random_() % (echo_delay / second)) * second - 1,
                          std::pair(ip, datagram));
}

}  // namespace grove::bacnet::simulated
