#pragma once

#include <vector>

#include "protocol/wire/channel.h"

namespace grove {

// Whether a change of the floor is worth a packet of its own.
inline bool floor_has_moved(Round told, Round floor, Round window) {
  return std::max(told, floor) - std::min(told, floor) > window / 32;
}

// What a node owes one child: acks and credit. Only the latest of each is sent, and only when the link is
// free, so feedback takes a small share of a thin link however fast rounds come.
class Feedback {
 public:
  Feedback(std::size_t tree_count, Round floor) : trees_(tree_count), told_floor_(floor) {}

  void confirm(std::uint32_t tree, std::uint64_t partials) {
    trees_[tree].confirmed = partials;
    has_acks_ = true;
  }

  // Returns when to call it again, if it had to hold something back.
  Micros send(Channel& channel, const Credit& credit, Round window, Micros now) {
    if (!has_acks_ && !floor_has_moved(told_floor_, credit.floor, window)) return never;
    const Micros due = std::max(channel.pacer().next_write(), channel.has_queued() ? now : next_alone_);
    if (now < due) return due;
    for (std::uint32_t tree = 0; tree < trees_.size(); ++tree) {
      Count& count = trees_[tree];
      if (std::exchange(count.told, count.confirmed) != count.confirmed)
        channel.send(Ack{tree, count.confirmed});
    }
    if (std::exchange(told_floor_, credit.floor) != credit.floor) channel.send(credit);
    has_acks_ = false;
    next_alone_ = now + std::max(channel.pacer().packet_time() / 2, millisecond);
    return never;
  }

 private:
  struct Count {
    std::uint64_t confirmed = 0;
    std::uint64_t told = 0;
  };

  std::vector<Count> trees_;
  Round told_floor_;
  bool has_acks_ = false;
  Micros next_alone_ = 0;
};

}  // namespace grove
