#include "sim_gateway/edge_node.h"

#include <fmt/core.h>

#include <boost/container_hash/hash.hpp>
#include <protozero/pbf_writer.hpp>

#include "sim_gateway/tally.h"

namespace grove::sim {
namespace {

// The numbers of the specification.
enum PayloadField : std::uint8_t { timestamp = 1, metrics = 2, sequence = 3 };
enum MetricField : std::uint8_t { name = 1, alias = 2, data_type = 4, int_value = 10, long_value = 11 };
enum DataType : std::uint8_t { int16 = 2, uint64 = 8 };

}  // namespace

Utterance& say(SensorDiary& sensor, Utterance::Kind kind, Micros time) {
  constexpr std::uint64_t prime = 60'013;
  constexpr int out_of_range = 99'999;
  const auto value =
      static_cast<int>((boost::hash_value(sensor.name) % prime + sensor.utterances.size() * 7919) % prime);
  return sensor.utterances.emplace_back(kind, time, time,
                                        kind == Utterance::Kind::value ? value - 30'000 : out_of_range);
}

EdgeNode::EdgeNode(Stage& stage, BrokerNode& broker, std::vector<SensorDiary*> sensors)
    : random_(stage.random),
      broker_(broker),
      sensors_(std::move(sensors)),
      is_at_qos_0_(random_.one_in(3)),
      lifetime_(random_.pick({5, 30, 1000})) {
  for (SensorDiary* sensor : sensors_) sensor->may_be_refused = is_at_qos_0_;
  broker.on_gateway_publish() = [this](std::string_view topic) {
    owes_birth_ |= topic == "spBv1.0/plant/NCMD/edge";
  };
}

void EdgeNode::act(Micros time, bool may_die) {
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
    born_at_ = time;
    birth_is_answered_ = std::make_shared<bool>();
    sequence_ = 0;
  }
  std::string bytes;
  protozero::pbf_writer payload(bytes);
  if (is_alive_) {
    payload.add_uint64(timestamp, time / millisecond);
    payload.add_uint64(sequence, sequence_++ % 256);
  }
  if (type != Type::data) {
    protozero::pbf_writer metric(payload, metrics);
    metric.add_string(name, "bdSeq");
    metric.add_uint32(data_type, uint64);
    metric.add_uint64(long_value, session_);
  }
  std::vector<Utterance*> sent;
  for (std::size_t index = 0; index < sensors_.size(); ++index) {
    if (type == Type::data && random_.one_in(3)) continue;
    SensorDiary& sensor = *sensors_[index];
    Utterance& said =
        *sent.emplace_back(&say(sensor, is_alive_ ? Utterance::Kind::value : Utterance::Kind::death, time));
    said.first_sent_at = time;
    said.rests_on = born_at_;
    if (!is_alive_) continue;
    protozero::pbf_writer metric(payload, metrics);
    if (type == Type::birth) {
      metric.add_string(name, sensor.name.substr(sensor.name.rfind('.') + 1));
      metric.add_uint32(data_type, int16);
    }
    metric.add_uint64(alias, index + 1);
    metric.add_uint32(int_value, static_cast<std::uint16_t>(said.value));
  }
  const auto on_puback = [this, sent, type, is_known = birth_is_answered_](bool is_success, Answer answer) {
    *is_known |= type == Type::birth;
    // Such a birth need not outlast its connection.
    for (SensorDiary* sensor : sensors_) sensor->may_be_refused |= type == Type::birth && !answer.knew_broker;
    // A birth from before the first subscription reaches nobody.
    if (!*is_known && !is_success) return;
    for (Utterance* said : sent) said->hear(is_success, answer);
  };
  // A will is always at QoS 1.
  broker_.publish(fmt::format("spBv1.0/plant/N{}/edge", type == Type::birth ? "BIRTH"
                                                        : is_alive_         ? "DATA"
                                                                            : "DEATH"),
                  bytes, is_at_qos_0_ && is_alive_ ? BrokerNode::OnPuback() : on_puback);
}

}  // namespace grove::sim
