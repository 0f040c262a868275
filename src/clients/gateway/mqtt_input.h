#pragma once

#include <atomic>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_set>

#include "clients/gateway/broker_connection.h"
#include "clients/gateway/input_context.h"

namespace grove::gateway {

// Verdict lines on their way to the broker. Thread-safe.
class VerdictOutbox {
 public:
  static constexpr std::size_t max_bytes = std::size_t{8} << 20;

  // Drops the lines if the outbox is full: readings never wait for their verdicts' readers.
  void put(std::string_view lines);
  std::string take();
  std::uint64_t dropped() const { return dropped_; }

 private:
  std::mutex mutex_;
  std::string lines_;
  std::atomic<std::uint64_t> dropped_ = 0;
};

struct MqttSettings {
  BrokerSettings broker;
  std::string verdict_topic;
};

// Takes readings from a broker, on a thread of its own, and reconnects for as long as it exists.
class MqttInput {
 public:
  // Keeps the outbox. Throws UserError if a topic is not valid.
  MqttInput(MqttSettings settings, InputContext context, VerdictOutbox& outbox);

  bool connected() const { return connected_; }
  std::uint64_t redelivered() const { return redelivered_; }

 private:
  void keep_connected(const std::stop_token& stop);
  void serve(BrokerConnection& broker, const std::stop_token& stop);
  void take_burst(BrokerConnection& broker);
  void add_message(const BrokerConnection::Message& message, bool may_be_resent, Batch& batch);
  void publish_verdicts(BrokerConnection& broker);

  MqttSettings settings_;
  InputContext context_;
  VerdictOutbox& outbox_;
  std::unordered_set<std::uint64_t> maybe_unacknowledged_;
  std::string last_error_;
  bool more_to_read_ = false;
  std::atomic<bool> connected_ = false;
  std::atomic<std::uint64_t> redelivered_ = 0;
  std::jthread thread_;
};

}  // namespace grove::gateway
