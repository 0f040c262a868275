#pragma once

#include <optional>

#include "clients/gateway/leases/admission.h"

namespace grove::gateway {

// Says when a gateway's inputs start and stop, and takes a handover through its steps. It does no I/O.
class Steward {
 public:
  // What the operator has asked for, and how far that has come.
  enum class Order : std::uint8_t { run, hand_over_when_in_reach, leave_brokers, hand_over, stop };

  struct Brokers {
    bool one_is_away = false;  // It may hold a backlog.
    bool all_are_left = true;
  };

  // What the gateway must now do, in this order.
  struct Steps {
    bool wake_uplinks = false;
    bool renew_links = false;  // Segments that it had left have requests again.
    bool dismiss_witness = false;
    bool call_witness = false;  // Ask the collector's API whether the leases stand.
    bool stop_inputs = false;
    bool leave_brokers = false;  // The sessions' last notes go into the bequest.
    bool hand_over = false;      // Stop all inputs for good, and then tell the admission.
    bool start_inputs = false;
    // After a brief absence since the mark, a restart serves with nobody to ask. It would not know which
    // leases have been heard to be over.
    bool mark_service = false;
    bool erase_service_mark = false;
  };

  // Call it several times a second.
  Steps review(Admission& admission, Brokers brokers, Instant now);
  // It begins once every segment is in reach, or when it is asked for again.
  void ask_for_handover();
  void stop() { order_ = Order::stop; }

  Phase phase() const { return phase_; }  // As of the last review.
  Order order() const { return order_; }

 private:
  void await_stalled_disk(Admission& admission, Instant now);

  std::uint64_t writes_ended_ = 0;
  std::optional<Micros> writing_since_;
  Order order_ = Order::run;
  Phase phase_ = Phase::standby;
  std::uint64_t doubts_ = 0;
  std::size_t told_count_ = 0;
  bool has_witness_ = false;
  std::optional<std::uint64_t> inputs_term_;
};

}  // namespace grove::gateway
