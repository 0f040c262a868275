#pragma once

#include "gateway/host/errand.h"
#include "gateway/mqtt/broker_reader.h"
#include "sim_gateway/broker_node.h"

namespace grove::sim {

// What an input needs from the simulated process around it.
class Process {
 public:
  virtual ~Process() = default;

  virtual gateway::Instant now() = 0;
  virtual Answer answer() = 0;
  virtual gateway::Host& host() = 0;
  virtual std::shared_ptr<const gateway::SensorTable> table() = 0;
  virtual bool has_room(std::optional<std::uint64_t> term) = 0;
  virtual void poll_inputs() = 0;
};

// Stands for the thread and the socket of an MqttInput, around the real BrokerReader.
class BrokerInput {
 public:
  BrokerInput(Process& process, BrokerNode& broker, const gateway::MqttSettings& settings,
              std::uint64_t seed);
  BrokerInput(const BrokerInput&) = delete;
  ~BrokerInput();

  void poll();
  void leave() { is_leaving_ = true; }
  void hang_up(bool broker_notices);

  bool has_left() const { return step_ == Step::left && !errand_; }
  bool is_caught_up();

 private:
  enum class Step : std::uint8_t { dial, read, read_again, tend, answer, fail, left };

  // These are false if it must wait.
  bool finish_errand();
  bool take_step();
  bool dial();
  void read();
  void read_again();
  void tend_kept_messages();
  bool answer();
  void fail();
  bool has_room();
  gateway::BrokerReader::Burst& new_burst();
  void store();

  Process& process_;
  BrokerNode& broker_;
  gateway::BrokerReader reader_;
  std::shared_ptr<BrokerNode::Line> line_;
  Bytes unsent_;
  std::optional<gateway::BrokerReader::Burst> burst_;
  std::optional<gateway::Errand> errand_;
  Step step_ = Step::dial;
  bool is_leaving_ = false;
  bool is_subscribed_ = false;
  bool was_taken_over_ = false;
  std::size_t unread_bytes_ = 0;  // After the last turn.
  Micros next_dial_ = 0;
  Micros caught_up_at_ = 0;
};

}  // namespace grove::sim
