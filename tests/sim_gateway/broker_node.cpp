#include "sim_gateway/broker_node.h"

#include <fmt/core.h>

#include "sim_gateway/tally.h"

namespace grove::sim {

BrokerNode::BrokerNode(Stage& stage, mqtt::ModelBroker::Habits habits) : stage_(stage), session_(habits) {}

void BrokerNode::publish(const std::string& topic, const std::string& payload, const OnPuback& on_puback) {
  if (on_puback) {
    session_.publish(topic, payload, false,
                     [this, on_puback](bool is_success) { on_puback(is_success, answer_); });
  } else {
    session_.publish_at_qos_0(topic, payload);
  }
  flush();
}

std::shared_ptr<BrokerNode::Line> BrokerNode::dial(std::function<void()> on_news) {
  if (stage_.network.now() < out_of_reach_until_) return nullptr;
  return std::make_shared<Line>(Line{std::move(on_news), stage_.random.pick({1, 1, 10, 60}) * millisecond});
}

void BrokerNode::send(const std::shared_ptr<Line>& line, Bytes bytes, Answer answer) {
  if (bytes.empty()) return;
  stage_.network.after(line->delay, [this, line, bytes = std::move(bytes), answer]() mutable {
    answer_ = answer;
    if (!line->is_deaf) receive(line, bytes);
  });
}

void BrokerNode::receive(const std::shared_ptr<Line>& line, Bytes& bytes) {
  if (line != line_) {
    stage_.log("the broker", line_ ? "gives the session to a new connection" : "has a new connection");
    if (line_) close({0xe0, 2, 0x8e, 0});  // Session taken over.
    line_ = line;
    ++line_count_;
  }
  // Until a gateway has subscribed, each of its turns has a request.
  bool has_request = false;
  while (!bytes.empty()) {
    const auto type = static_cast<mqtt::PacketType>(bytes.front() >> 4);
    has_request = has_request || type == mqtt::PacketType::subscribe;
    session_.read_packet(bytes);
    if (type != mqtt::PacketType::pingreq || has_request || !session_.is_idle()) continue;
    emptied_by_ = line_count_;
    emptied_at_ = stage_.network.now();
  }
  flush();
}

void BrokerNode::hang_up(const std::shared_ptr<Line>& line, bool broker_notices) {
  line->on_news = nullptr;
  line->is_deaf |= !broker_notices;
  stage_.network.after(line->delay, [this, line] {
    if (line == line_ && !line->is_deaf) close();
  });
}

void BrokerNode::flush() {
  if (!session_.output.empty()) deliver(std::exchange(session_.output, {}), false);
}

void BrokerNode::deliver(Bytes bytes, bool closes) {
  stage_.network.after(line_->delay, [line = line_, bytes = std::move(bytes), closes] {
    if (!line->on_news) return;
    line->inbox.insert(line->inbox.end(), bytes.begin(), bytes.end());
    line->is_closed = closes;
    // It may hang up, which clears the original.
    std::function(line->on_news)();
  });
}

void BrokerNode::close(Bytes last_words) {
  deliver(std::move(last_words), true);
  line_->is_deaf = true;
  line_.reset();
  session_.lose_connection();
}

void BrokerNode::lose_pubacks(Micros duration) {
  if (!line_) return;
  stage_.log("the broker", fmt::format("hears nothing for {} ms", duration / millisecond));
  tally(Sight::lost_puback);
  line_->is_deaf = true;
  stage_.network.after(duration, [this, line = line_] {
    if (line == line_) close();
  });
}

void BrokerNode::go_out_of_reach(Micros duration) {
  stage_.log("the broker", fmt::format("is out of reach for {} ms", duration / millisecond));
  out_of_reach_until_ = std::max(out_of_reach_until_, stage_.network.now() + duration);
  if (line_) close();
}

}  // namespace grove::sim
