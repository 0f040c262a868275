#include "gateway/mqtt/merged_queue.h"

#include "clients/devices/mqtt/topics.h"
#include "gateway/mqtt/mqtt_message.h"

namespace grove::gateway {
namespace {

constexpr std::uint16_t keep_alive_s = 60;
constexpr std::string_view doubt = "it waited for another gateway, and may come in our session too";

}  // namespace

MergedQueue::MergedQueue(const MqttSettings& settings, const std::string& client_id, Micros now, Bytes& out)
    : settings_(settings), heard_at_(now) {
  mqtt::write_connect(out, {client_id, settings.broker.user, settings.broker.password}, keep_alive_s);
}

std::size_t MergedQueue::receive(ByteView input, Micros now, Batch& batch) try {
  std::size_t consumed = 0;
  while (!is_read_ && batch.refusals.size() < Batch::max_described / 2) {
    const ByteView rest = input.subspan(consumed);
    const std::optional<mqtt::FixedHeader> header = mqtt::read_fixed_header(rest);
    if (!header) break;
    require_format(header->body_size <= mqtt::Subscriber::max_body_bytes, "a message is larger than 1 MiB");
    if (rest.size() < header->size + header->body_size) break;
    on_packet(*header, rest.subspan(header->size, header->body_size), batch);
    consumed += header->size + header->body_size;
    heard_at_ = now;
  }
  return consumed;
} catch (const MalformedInput& error) {
  throw mqtt::BrokerError(error.what());
}

void MergedQueue::on_packet(const mqtt::FixedHeader& header, ByteView body, Batch& batch) {
  using enum mqtt::PacketType;
  if (header.type == connack) {
    const mqtt::Reason reason = mqtt::read_connack(body).reason;
    if (reason.code != 0) throw mqtt::BrokerError(reason.text());
    is_accepted_ = true;
  } else if (header.type == publish) {
    mqtt::Publish message;
    mqtt::read_publish(header, body, message);
    on_message(message.topic, message.payload, batch);
    if (message.packet_id == 0) return;
    unanswered_.push_back(message.packet_id);
    if (in_flight_) ++*in_flight_;
  } else if (header.type == pingresp && in_flight_) {
    // A broker with a backlog uses all its room.
    is_read_ = *in_flight_ < most_in_flight_;
    most_in_flight_ = std::max(most_in_flight_, *in_flight_);
    in_flight_.reset();
  } else {
    throw mqtt::BrokerError("it ended the connection");
  }
}

void MergedQueue::on_message(std::string_view topic, std::string_view payload, Batch& batch) const {
  const auto has_it = [&](const std::string& filter) { return mqtt::matches(filter, topic); };
  if (topic.starts_with("$SYS/") || topic == settings_.verdict_topic ||
      std::ranges::any_of(batch.mappings().wills(), has_it, &Mapping::Will::topic) ||
      matches(batch.mappings().for_topic(topic).ignore_topics, topic))
    return;
  const auto filter = std::ranges::find_if(settings_.broker.filters, has_it);
  if (filter == settings_.broker.filters.end() || topic.starts_with(sparkplug::topic_prefix))
    return batch.add_doubtful(topic, doubt);
  const TopicNames names = settings_.names_in(mqtt::without_share(*filter), topic);
  const auto first_offer = std::ssize(batch.offers);
  batch.provenance = {names.segment, doubt};
  parse_payload(topic, names.device, payload, batch);
  batch.provenance = {};
  batch.hold_ends.clear();
  const auto is_refused = [&](const Batch::Offer& offer) {
    const bool is_held = batch.table().is_held(offer.sensor);
    if (is_held) batch.add_doubtful(batch.table().sensors()[offer.sensor].name, doubt);
    return is_held;
  };
  batch.offers.erase(std::remove_if(batch.offers.begin() + first_offer, batch.offers.end(), is_refused),
                     batch.offers.end());
}

void MergedQueue::acknowledge(Micros now, Bytes& out) {
  if (now - heard_at_ > mqtt::Subscriber::max_silence)
    throw mqtt::BrokerError("it has not answered for 15 s");
  for (const mqtt::PacketId id : std::exchange(unanswered_, {}))
    mqtt::write_puback(out, id, mqtt::Reply::undecided);
  if (is_read_) {
    mqtt::write_disconnect(out);
  } else if (is_accepted_ && !in_flight_) {
    mqtt::write_pingreq(out);
    in_flight_ = 0;
  }
}

}  // namespace grove::gateway
