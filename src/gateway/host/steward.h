#pragma once

#include "gateway/host/host.h"

namespace grove::gateway {

// Decides when a host's inputs run, and takes it through a handover. It does no I/O.
class Steward {
 public:
  enum class Order : std::uint8_t { run, await_successor, leave_brokers, hand_over, stop };

  struct Brokers {
    bool one_is_away = false;
    bool all_are_left = false;
  };
  // What the process is to do, in this order.
  struct Steps {
    bool stop_inputs = false;
    bool leave_brokers = false;
    bool hand_over = false;
    bool start_inputs = false;
  };

  // Call it several times a second.
  Steps review(Host& host, Brokers brokers, Instant now);
  // A second call does not wait.
  void ask_for_handover(bool awaits_successor);
  void stop() { order_ = Order::stop; }
  bool runs_inputs() const { return inputs_term_.has_value(); }
  Order order() const { return order_; }

 private:
  void await_stalled_journal(Admission& admission, Instant now);

  Order order_ = Order::run;
  std::optional<std::uint64_t> inputs_term_;  // While they run.
  std::uint64_t writes_ended_ = 0;
  std::optional<Micros> writing_since_;
};

}  // namespace grove::gateway
