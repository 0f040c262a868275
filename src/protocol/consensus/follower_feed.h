#pragma once

#include "protocol/consensus/replica_link.h"

namespace grove {

// Streams a leader's log to one follower, from memory or from disk, as the link's credit allows.
// It lasts for one term on one connection, so it forgets what a follower stored before a restart.
class FollowerFeed {
 public:
  // First tries whether the follower holds the log up to `guess`.
  explicit FollowerFeed(LogIndex guess) : after_{.index = guess} {}

  LogIndex stored_index() const { return stored_index_; }

  void on_stored(const replica_message::Stored& stored);
  void on_mismatch(const replica_message::Mismatch& mismatch);
  void request_heartbeat() { heartbeat_at_ = 0; }
  // Sends at most one batch. Returns when there is more to do.
  Micros pump(ReplicaLink& link, LogStorage& storage, LogIndex commit_index, Micros now);

 private:
  // Learns the term of `after_`, or moves it up to a checkpoint, which it sends.
  bool anchor(ReplicaLink& link, LogStorage& storage, Micros now);

  LogPosition after_;  // What the next append follows. Its term is 0 until looked up.
  bool matched_ = false;
  LogIndex stored_index_ = 0;
  LogIndex announced_commit_ = 0;
  Micros heartbeat_at_ = 0;
};

}  // namespace grove
