#pragma once

#include <map>
#include <set>

#include "store/peer_messages.h"
#include "store/store.h"

namespace grove::store {

// Fills or mends a store from other replicas' Givers. For one thread, which it keeps waiting. What it has
// received stays, so a call that fails or throws has still made progress.
class Taker {
 public:
  class Line {
   public:
    virtual ~Line() = default;
    virtual void send(PeerId giver, const PeerMessage& request) = 0;
    // The next message of any giver, or nothing after that time. It may throw to end the work.
    virtual std::optional<PeerMessage> receive(Micros timeout) = 0;
  };

  // Keeps the references. Requests are numbered from `first_number`, which an earlier process must not have
  // reached.
  Taker(Store& store, Line& line, std::size_t peer_count, std::uint64_t first_number)
      : store_(store), line_(line), peer_count_(peer_count), next_number_(first_number) {}

  // Only retention excuses a giver that lacks the oldest results. It may have dropped those of the rounds
  // that the campus had passed before this time, or by the retention that its manifest names.
  void set_expiry(Micros unix_time, Micros unix_now) {
    expiry_ = unix_time;
    unix_now_ = unix_now;
  }
  void set_givers_in_reach(std::size_t count) { givers_in_reach_ = count; }
  void set_peer_count(std::size_t count) { peer_count_ = count; }

  // Makes the store hold the log at least up to `index`. False if this giver cannot do that now.
  bool catch_up(PeerId giver, LogIndex index, bool has_leader);
  // Replaces damaged blocks. False if some are left.
  bool mend(PeerId giver);

  // Of the copy that is under way. For any thread.
  std::uint64_t bytes_left() const { return bytes_left_; }
  // It has lately refused a giver that lacks results which this store has. For any thread.
  bool holds_more() const { return holds_more_; }

 private:
  bool may_replace_with(PeerId giver, const Manifest& manifest, LogIndex index);
  // Takes only the giver's blocks around a damaged one.
  void mend_part(PeerId giver, const Manifest& manifest, const BlockInfo& damaged);
  bool with_manifest(PeerId giver, PeerMessage::Kind kind, absl::FunctionRef<bool(const Manifest&)> work);
  // Returns those that are damaged at the giver.
  std::vector<BlockInfo> fetch(PeerId giver, const std::vector<BlockInfo>& blocks);
  void fetch_pieces(PeerId giver, const BlockInfo& block, absl::FunctionRef<void(ByteView)> take);
  PeerMessage await(std::uint64_t number);

  Store& store_;
  Line& line_;
  std::size_t peer_count_;
  std::uint64_t next_number_;
  Micros patience_ = second;
  std::map<std::string, std::set<PeerId>> damaged_at_;  // By block's name.
  Micros expiry_ = 0;
  Micros unix_now_ = 0;
  std::size_t givers_in_reach_ = peer_count_;
  std::map<PeerId, Round> first_rounds_;  // Of the givers that have answered.
  std::atomic<std::uint64_t> bytes_left_ = 0;
  std::atomic<bool> holds_more_ = false;
};

}  // namespace grove::store
