#pragma once

#include "store/snapshot.h"
#include "upgrade/old_archive.h"

namespace grove::upgrade {

// Another replica's converted blocks, read in the place of an old::Archive.
class PeerMinutes {
 public:
  // It holds at least the rounds before `end`, which must be final in those blocks.
  PeerMinutes(store::Snapshot blocks, Round end)
      : blocks_(std::move(blocks)),
        rounds_{blocks_.manifest().horizon.minutes, std::max(end, blocks_.manifest().horizon.rounds)} {}

  RoundSet held() const { return RoundSet(rounds_); }
  // At most.
  std::size_t minute_count() const {
    return rounds_.size() * blocks_.manifest().clock.period / store::minute + 2;
  }
  void for_each_minute(const std::function<void(old::Archive::Minute)>& visit) const;

 private:
  store::Snapshot blocks_;
  RoundRange rounds_;
};

}  // namespace grove::upgrade
