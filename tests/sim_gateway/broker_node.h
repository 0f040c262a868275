#pragma once

#include <memory>

#include "model_broker/model_broker.h"
#include "sim_gateway/scene.h"

namespace grove::sim {

// A broker with the one session that all hosts of a gateway use, and the connections to it.
class BrokerNode {
 public:
  struct Line {
    std::function<void()> on_news;  // Null once the gateway has gone.
    Micros delay = 0;
    Bytes inbox;             // The gateway's.
    bool is_closed = false;  // For the gateway, behind its inbox.
    bool is_deaf = false;    // Nothing more reaches the broker.
  };
  using OnPuback = std::function<void(bool is_success, Answer answer)>;

  BrokerNode(Stage& stage, mqtt::ModelBroker::Habits habits);

  // At QoS 0 if nobody awaits a PUBACK.
  void publish(const std::string& topic, const std::string& payload, const OnPuback& on_puback);
  bool is_idle() const { return session_.is_idle(); }
  // For how long no gateway has been seen to have read the whole queue.
  Micros unwatched_time() const { return stage_.network.now() - emptied_at_; }
  // The number of the present connection, if that has read the whole queue.
  std::optional<std::uint64_t> watcher() const {
    return line_ && emptied_by_ == line_count_ ? std::optional(line_count_) : std::nullopt;
  }
  // Its gateway was away, though the connection has lasted.
  void note_absence() { emptied_by_ = 0; }
  std::function<void(std::string_view topic)>& on_gateway_publish() { return session_.on_client_publish; }

  // For the hosts. Null while the broker is out of reach.
  std::shared_ptr<Line> dial(std::function<void()> on_news);
  void send(const std::shared_ptr<Line>& line, Bytes bytes, Answer answer);
  void hang_up(const std::shared_ptr<Line>& line, bool broker_notices);

  // The present connection loses what the gateway sends, and is reset after that time.
  void lose_pubacks(Micros duration);
  void go_out_of_reach(Micros duration);

 private:
  void receive(const std::shared_ptr<Line>& line, Bytes& bytes);
  void flush();
  void deliver(Bytes bytes, bool closes);
  void close(Bytes last_words = {});

  Stage& stage_;
  mqtt::ModelBroker session_;
  std::shared_ptr<Line> line_;
  Answer answer_;  // Of the bytes at hand.
  Micros out_of_reach_until_ = 0;
  std::uint64_t line_count_ = 0;
  std::uint64_t emptied_by_ = 0;
  Micros emptied_at_ = 0;
};

}  // namespace grove::sim
