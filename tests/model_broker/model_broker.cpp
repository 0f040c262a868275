#include "model_broker/model_broker.h"

#include <stdexcept>
#include <utility>

#include "clients/devices/mqtt/topics.h"

namespace grove::mqtt {

void ModelBroker::publish(const std::string& topic, const std::string& payload, bool retain,
                          const OnPuback& on_puback) {
  for (const auto& [filter, id] : subscriptions_) {
    if (!matches(filter, topic)) continue;
    enqueue({.topic = topic,
             .payload = payload,
             .retain = retain,
             .subscription = id,
             .on_puback = on_puback,
             .filter = filter});
  }
  send_queue();
}

void ModelBroker::publish_for(const std::string& filter, const std::string& topic,
                              const std::string& payload) {
  enqueue({topic, payload, false, subscriptions_.at(filter)});
  send_queue();
}

void ModelBroker::publish_at_qos_0(const std::string& topic, const std::string& payload) {
  for (const auto& [filter, id] : subscriptions_) {
    if (is_connected_ && matches(filter, topic))
      queue_.push_back({.topic = topic, .payload = payload, .subscription = id, .is_at_qos_0 = true});
  }
  send_queue();
}

void ModelBroker::enqueue(Queued message) {
  message.number = next_number_++;
  if (habits_.ids == Ids::count_up) message.id = next_id();
  if (queue_.size() < habits_.max_queued) queue_.push_back(std::move(message));
}

void ModelBroker::read_packet(Bytes& input) {
  const FixedHeader header = *read_fixed_header(input);
  const ByteView body = ByteView(input).subspan(header.size, header.body_size);
  if (header.type == PacketType::connect) {
    is_connected_ = true;
    const bool had_session = std::exchange(has_session_, true);
    send(PacketType::connack,
         habits_.has_subscription_ids ? Bytes{had_session, 0, 0} : Bytes{had_session, 0, 2, 0x29, 0});
  } else if (header.type == PacketType::puback) {
    take_puback(body);
  } else if (header.type == PacketType::publish) {
    take_publish(header, body);
  } else if (header.type == PacketType::pingreq) {
    send(PacketType::pingresp, {});
  } else {
    change_subscription(header.type, ByteReader(body));
  }
  input.erase(input.begin(), input.begin() + static_cast<std::ptrdiff_t>(header.size + header.body_size));
  send_queue();
}

void ModelBroker::take_publish(const FixedHeader& header, ByteView body) {
  Publish message;
  read_publish(header, body, message);
  if (message.packet_id == 0) return on_client_publish(message.topic);
  send(PacketType::puback, {0, static_cast<std::uint8_t>(message.packet_id),
                            static_cast<std::uint8_t>(habits_.lets_publish ? 0 : 0x87)});
  if (const std::string topic(message.topic); habits_.lets_publish)
    publish_for(topic, topic, std::string(message.payload));
}

void ModelBroker::take_puback(ByteView body) {
  if (sent_count_ == 0 || queue_.front().id != (body[0] << 8 | body[1]))
    throw std::logic_error("a PUBACK is not for the oldest open message");
  if (queue_.front().on_puback) queue_.front().on_puback(body.size() == 2 || body[2] == 0);
  queue_.pop_front();
  --sent_count_;
}

void ModelBroker::change_subscription(PacketType type, ByteReader body) {
  const ByteView request = body.raw(2);
  const ByteView properties = body.blob();
  const std::string filter(as_text(body.raw(body.raw(2)[1])));
  if (type == PacketType::subscribe) {
    subscriptions_[filter] =
        properties.empty() ? 0 : ByteReader(properties.subspan(1)).number<SubscriptionId>();
    send(PacketType::suback, {request[0], request[1], 0, 1});
    if (filter == "$SYS/broker/version" && habits_.is_mosquitto)
      enqueue({filter, "mosquitto version 2", true});
  } else {
    subscriptions_.erase(filter);
    send(PacketType::unsuback, {request[0], request[1], 0, 0});
  }
}

void ModelBroker::lose_connection() {
  is_connected_ = false;
  sent_count_ = 0;
  std::erase_if(queue_, std::mem_fn(&Queued::is_at_qos_0));
  output.clear();
  if (habits_.ids == Ids::restart) last_id_ = 0;
  if (habits_.ids < Ids::restart) return;
  for (Queued& message : queue_) message.id = 0;
}

void ModelBroker::send(PacketType type, const Bytes& body, int flags, int number) {
  const std::size_t read_bytes = sent_bytes_ - output.size();
  sent_numbers_.erase(sent_numbers_.begin(), sent_numbers_.upper_bound(read_bytes));
  output.push_back(static_cast<std::uint8_t>(static_cast<int>(type) << 4 | flags));
  ByteWriter(output).blob(body);
  sent_bytes_ = read_bytes + output.size();
  sent_numbers_[sent_bytes_] = number;
}

void ModelBroker::send_queue() {
  while (is_connected_ && sent_count_ < std::min(habits_.window, queue_.size())) {
    const auto next = queue_.begin() + static_cast<std::ptrdiff_t>(sent_count_);
    send_publish(*next);
    if (next->is_at_qos_0) {
      queue_.erase(next);
    } else {
      ++sent_count_;
    }
  }
}

void ModelBroker::send_publish(Queued& message) {
  if (habits_.stamps_as_it_sends && subscriptions_.contains(message.filter))
    message.subscription = subscriptions_.at(message.filter);
  Bytes properties;
  if (message.subscription != 0) {
    properties.push_back(0x0b);
    ByteWriter(properties).number(message.subscription);
  }
  Bytes body = {0};
  ByteWriter out(body);
  out.text(message.topic);
  if (!message.is_at_qos_0) {
    if (message.id == 0) message.id = next_id();
    body.push_back(static_cast<std::uint8_t>(message.id >> 8));
    body.push_back(static_cast<std::uint8_t>(message.id));
  }
  out.blob(properties);
  out.raw(as_bytes(message.payload));
  send(PacketType::publish, body,
       (std::exchange(message.dup, true) && habits_.sets_dup ? 8 : 0) | (message.is_at_qos_0 ? 0 : 2) |
           (message.retain ? 1 : 0),
       message.number);
}

PacketId ModelBroker::next_id() {
  if (habits_.ids == Ids::scatter) return last_id_ = (last_id_ + 25'032) % 65'535 + 1;
  if (habits_.ids != Ids::lowest_free) return last_id_ = last_id_ % 65'535 + 1;
  PacketId id = 1;
  while (std::ranges::find(queue_, id, &Queued::id) != queue_.end()) ++id;
  return id;
}

}  // namespace grove::mqtt
