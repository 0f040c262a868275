#pragma once

#include <random>

#include "clients/devices/bacnet/client.h"

// Devices, routers and a network in simulated time. They share only TagReader with the code under test.
namespace grove::bacnet::simulated {

// From pairs of hexadecimal digits. Spaces do not matter.
Bytes hex(std::string_view digits);

struct SimulatedDevice {
  enum class Manner : std::uint8_t { serves, rejects, errs, ignores };

  struct Object {
    std::optional<float> value;  // Otherwise stamp() of its request.
    std::uint8_t flags = 0;
    std::optional<std::uint8_t> reliability;
    std::uint8_t units = 62;
    std::string name;
    Micros subscribed_until = 0;
    bool is_mute = false;
  };

  std::uint32_t instance = 0;
  std::map<ObjectId, Object> objects;
  std::size_t stated_limit = 1476;
  std::size_t true_limit = 1476;
  Manner with_multiple = Manner::serves;
  Manner with_long_answers = Manner::rejects;
  Manner with_subscriptions = Manner::serves;
  bool fails_whole_requests = false;  // For one unknown object.
  bool answers_who_is = true;
  bool is_up = true;
  Micros delay = 2 * millisecond;

  std::size_t requests = 0;
  std::size_t long_answers = 0;
};

// A value that tells where and when it was read.
struct Stamp {
  std::uint32_t device = 0;
  std::uint32_t object = 0;
  Micros time = 0;  // To 10 ms, and below 10 minutes.

  std::uint32_t number() const { return device << 24 | object << 16 | time / (10 * millisecond); }
  static Stamp of(std::uint32_t number) {
    return {number >> 24, number >> 16 & 255, (number & 65'535) * 10 * millisecond};
  }
};

class Site {
 public:
  explicit Site(std::uint64_t seed = 1);

  // With that many analog inputs. One with a network is behind the one router.
  SimulatedDevice& add(std::uint32_t instance, std::uint32_t objects, std::uint16_t network = 0);
  Address address_of(const SimulatedDevice& device) const;
  void run_for(Micros time);
  Micros now() const { return agenda_.now(); }

  void announce(const SimulatedDevice& device);
  // Only if it has a subscriber.
  void notify(const SimulatedDevice& device, ObjectId object);

  std::map<Address, SimulatedDevice> devices;
  double loss = 0;
  double echoes = 0;  // The share of datagrams that come again, up to `echo_delay` later.
  Micros echo_delay = 20 * second;
  std::function<void(Bytes&)> meddle;  // With what the devices send.
  std::size_t longest_router_queue = 0;
  std::vector<std::pair<IpAddress, Bytes>> unconfirmed;  // All that the client has sent but requests.

 private:
  void on_datagram(IpAddress to, ByteView datagram);
  Bytes answer(SimulatedDevice& device, ByteView request);
  Bytes answer_read(SimulatedDevice& device, ByteView request) const;
  Bytes answer_subscription(SimulatedDevice& device, ByteView request);
  void send(const SimulatedDevice& device, const Bytes& message, std::size_t request_bytes = 0);
  Micros cross_trunk(std::uint16_t network, std::size_t bytes);
  bool happens(double share) { return std::bernoulli_distribution(share)(random_); }

  std::mt19937_64 random_;
  Agenda agenda_;
  std::multimap<Micros, std::pair<IpAddress, Bytes>> on_their_way_;
  std::map<std::uint16_t, std::deque<Micros>> trunk_queues_;

 public:
  Client client;
};

}  // namespace grove::bacnet::simulated
