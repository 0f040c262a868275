#pragma once

#include <optional>
#include <string>

#include "model/moments/settling_time.h"
#include "nodes/replica/agreed_clock.h"
#include "nodes/replica/settled_clock.h"

namespace grove {

// How far a replica can show that time has come, whatever the wall clocks say.
class SealingClock {
 public:
  // What an earlier process left. A steady clock runs on through restarts, and from 0 after a boot.
  struct Memory {
    bool is_of_this_boot = false;
    Micros steady = 0;
    Micros unix_time = 0;
  };

  SealingClock(const std::optional<Memory>& memory, Micros unix_time, Micros now) : own_(unix_time, now) {
    if (!memory) return;
    was_off_ = !memory->is_of_this_boot || memory->steady > now;
    own_.believe(memory->unix_time, was_off_ ? now : memory->steady);
  }

  void note_peer(std::uint32_t peer, Micros own_time, Micros doubt_left, Micros now) {
    peers_doubts_left_[peer] = doubt_left;
    peers_.note_peer(peer, own_time, false, now);
  }

  void follow(Micros unix_time, bool is_synchronized, Micros now) {
    // Nothing has measured how long the machine was off, so nothing contradicts the time server.
    if (was_off_ && is_synchronized) own_.believe(unix_time, now);
    const Micros patience = settling_time(unix_time - own_.time(now), is_synchronized);
    own_.follow(unix_time, now, patience);
    own_doubt_left_ = own_.time(now) < unix_time ? patience - own_.doubted_for(now) : 0;
    if (own_.time(now) == unix_time) was_off_ = false;
  }

  Micros own_time(Micros now) const { return own_.time(now); }
  // By most replicas, since one may have been off or have lost its disk.
  Micros time(Micros now) const { return peers_.unix_time(own_time(now), now); }

  // Its own steady clock shows that the wall clock has leapt.
  bool has_seen_leap() const { return own_doubt_left_ > 0 && !was_off_; }
  Micros own_doubt_left() const { return own_doubt_left_; }
  // Until most replicas believe the wall clocks.
  Micros doubt_left() const {
    std::vector<Micros> all{own_doubt_left_};
    for (const auto& [peer, left] : peers_doubts_left_) all.push_back(left);
    std::ranges::sort(all);
    return all[all.size() / 2];
  }

 private:
  SettledClock own_;
  AgreedClock peers_;
  Micros own_doubt_left_ = 0;
  std::map<std::uint32_t, Micros> peers_doubts_left_;
  bool was_off_ = false;
};

}  // namespace grove
