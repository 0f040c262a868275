#pragma once

#include <deque>

#include "clients/devices/bacnet/agenda.h"
#include "model/campus/bacnet_point.h"

namespace grove::bacnet {

// Gives turns to the devices of one network behind a router, whose queue is short and whose line is slow.
// Prompt devices get two turns at a time. Those that are slow or dead share a third, and so delay only each
// other. A turn ends with its answer, or after `patience`.
class Trunk {
 public:
  static constexpr Micros patience = second;
  // A router's word that it is busy lapses after this, since its next may be lost.
  static constexpr Micros busy_time = 30 * second;

  // A device that has just missed one answer is doubted. Its next request decides whether it is dead, and
  // cannot wait long, so such devices go ahead of the slow, in the order of their misses.
  enum class Standing : std::uint8_t { prompt, doubted, slow };

  Trunk(Agenda& agenda, std::function<void(const Address&)> on_turn);

  void queue(const Address& device, Standing standing);
  // Ends its turn, or its wait for one.
  void leave(const Address& device);
  // The router has said so.
  void set_busy(bool is_busy) { busy_until_ = is_busy ? agenda_.now() + busy_time : -never; }
  bool is_busy() const { return agenda_.now() < busy_until_; }

 private:
  struct Turn {
    Address device;
    Micros end = 0;
  };

  struct Lane {
    std::size_t width = 0;
    std::deque<std::pair<Address, Standing>> waiting;
    std::deque<Turn> turns;
  };

  // Returns when its first turn ends.
  Micros give_turns(Lane& lane);

  Agenda& agenda_;
  std::function<void(const Address&)> on_turn_;
  Lane prompt_{2};
  Lane slow_{1};
  Micros busy_until_ = -never;
  Agenda::Alarm alarm_;
};

}  // namespace grove::bacnet
