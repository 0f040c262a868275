#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <string>
#include <thread>

#include "gateway/inputs/input_context.h"
#include "gateway/mqtt/broker_reader.h"
#include "io/net/byte_queue.h"
#include "protocol/wire/trouble.h"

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

// Takes readings from a broker, on a thread of its own, and reconnects for as long as it exists.
class MqttInput {
 public:
  // Keeps the outbox. Throws UserError if a topic or a TLS file is not valid.
  MqttInput(MqttSettings settings, InputContext context, VerdictOutbox& outbox);

  bool connected() const { return connected_; }
  // Connected, and the broker answers promptly, so it holds no backlog.
  bool is_caught_up() const;
  // Connected, and it has read what was queued before.
  bool has_read_queue() const { return connected_ && has_read_queue_; }
  std::uint64_t redelivered() const { return redelivered_; }
  // For the status: a broker that cannot be read, its losses of the last hour, and doubts about its devices.
  std::vector<Trouble> troubles() const;
  // Leaves the broker for good.
  void leave() { is_leaving_ = true; }
  bool has_left() const { return has_left_; }
  // Gives them a moment to store what their brokers have sent, so call it while the intake still takes.
  static void stop_all(std::list<MqttInput>& inputs);

 private:
  using Burst = BrokerReader::Burst;

  struct Mishap {
    std::string how;
    Micros at = 0;
  };

  bool goes_on(const std::stop_token& stop) const;
  void await_seats(const std::stop_token& stop) const;
  void keep_connected(const std::stop_token& stop);
  void note_outage(const std::string& error);
  void note_subscribed();
  void review_doubts();
  void serve(BrokerConnection& broker, const std::stop_token& stop);
  void disconnect(BrokerConnection& broker, ByteQueue& unsent, std::span<std::uint8_t> buffer,
                  std::size_t filled);
  std::shared_ptr<const SensorTable> current_table();
  Burst new_burst();
  void tend_kept_messages();
  void refuse_kept_before(Micros time);
  std::size_t take_burst(ByteView input, bool has_room);
  void store(Burst& burst);
  void tend_sparkplug(Bytes& out);
  void publish_verdicts(Bytes& out);

  InputContext context_;
  VerdictOutbox& outbox_;
  TlsContext tls_;
  BrokerReader reader_;
  Micros next_review_ = 0;
  Micros next_reconnection_ = 0;
  std::atomic<bool> connected_ = false;
  std::atomic<bool> has_read_queue_ = false;
  std::atomic<bool> has_left_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<Micros> caught_up_at_ = 0;
  std::atomic<std::uint64_t> redelivered_ = 0;
  std::atomic<std::uint64_t> dropped_ = 0;
  mutable std::mutex troubles_mutex_;
  Mishap last_loss_;
  Mishap outage_;  // Its last error and its start.
  std::vector<Trouble> doubts_;
  std::jthread thread_;
};

}  // namespace grove::gateway
