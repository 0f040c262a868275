#include "sim_gateway/edge_node.h"

#include <fmt/core.h>

#include <protozero/pbf_writer.hpp>

#include "sim_gateway/site_plan.h"
#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

// The numbers of the specification.
enum PayloadField : std::uint8_t { timestamp = 1, metrics = 2, sequence = 3 };
enum MetricField : std::uint8_t { name = 1, alias = 2, data_type = 4, int_value = 10, long_value = 11 };
enum DataType : std::uint8_t { int32 = 3, uint64 = 8 };

}  // namespace

EdgeNode::EdgeNode(Scene& scene, BrokerNode& broker, std::vector<std::string> sensors)
    : scene_(scene),
      broker_(broker),
      sensors_(std::move(sensors)),
      is_at_qos_0_(random_.one_in(2)),
      lifetime_(random_.pick({3, 5, 30, 1000})) {
  broker.on_gateway_publish() = [this](std::string_view topic) {
    if (topic != "spBv1.0/plant/NCMD/edge") return;
    owes_birth_ = true;
    // The holds have ended by now, and rounds may become final before the birth.
    for (const std::string& sensor : sensors_) scene_.contract.doubt_running_holds(number_of(sensor));
  };
}

void EdgeNode::act(Micros time, bool may_die) {
  is_at_qos_0_ &= may_die;
  if (!is_alive_) {
    if (may_die && !random_.one_in(5)) return;
    ++session_;
    publish(Type::birth, time);
  } else if (may_die && random_.one_in(lifetime_)) {
    publish(random_.one_in(2) ? Type::death : Type::birth, time);
  } else {
    publish(owes_birth_ ? Type::birth : Type::data, time);
  }
}

void EdgeNode::publish(Type type, Micros time) {
  is_alive_ = type != Type::death;
  if (type == Type::birth) {
    tally(Sight::renumbering);
    std::swap(sensors_.front(), random_.among(sensors_));
    owes_birth_ = false;
    sequence_ = 0;
  }
  std::string bytes;
  protozero::pbf_writer payload(bytes);
  if (is_alive_) {
    payload.add_uint64(timestamp, (scene_.clock.origin_unix + time) / millisecond);
    payload.add_uint64(sequence, sequence_++ % 256);
  }
  if (type != Type::data) {
    protozero::pbf_writer metric(payload, metrics);
    metric.add_string(name, "bdSeq");
    metric.add_uint32(data_type, uint64);
    metric.add_uint64(long_value, session_);
  }
  std::map<std::string, contract::Reading> sent;
  for (std::size_t index = 0; index < sensors_.size(); ++index) {
    const std::string& sensor = sensors_[index];
    const contract::Sensor number = number_of(sensor);
    // A gateway ends a node's holds whenever it may have missed a message, and asks for a birth.
    if (type != Type::data) scene_.contract.doubt_running_holds(number);
    if (!is_alive_ || (type == Type::data && random_.one_in(3))) continue;
    const contract::Reading& reading = sent[sensor] = {number, time, scene_.new_value()};
    scene_.contract.send(reading);
    protozero::pbf_writer metric(payload, metrics);
    if (type == Type::birth) {
      metric.add_string(name, sensor.substr(sensor.rfind('.') + 1));
      metric.add_uint32(data_type, int32);
    }
    metric.add_uint64(alias, index + 1);
    metric.add_uint32(int_value, reading.value);
  }
  const auto on_puback = [this, sent](bool is_success, Answer answer) {
    for (const auto& [sensor, reading] : sent) {
      if (is_success) scene_.acknowledge(scene_.sensors.at(sensor), reading, answer.journal);
    }
  };
  // A will is always at QoS 1.
  broker_.publish(fmt::format("spBv1.0/plant/N{}/edge", type == Type::birth ? "BIRTH"
                                                        : is_alive_         ? "DATA"
                                                                            : "DEATH"),
                  bytes, is_at_qos_0_ && is_alive_ ? BrokerNode::OnPuback() : on_puback);
}

}  // namespace grove::sim
