#pragma once

#include "results/chore.h"
#include "results/mailbox.h"
#include "results/replica_peers.h"
#include "store/giver.h"
#include "store/taker.h"

namespace grove {

// Runs a store's Taker and Giver, each on a thread. Any thread may call it.
class BlockExchange : store::Taker::Line {
 public:
  // Keeps the reference. Calls `on_change` when it may have changed the store.
  BlockExchange(store::Store& store, PeerLine line, std::function<void()> on_change);

  void on_message(store::PeerId peer, ByteView bytes);
  void set_standing(PeerStanding standing);
  // The log no longer has the entries up to this one.
  void fetch_through(LogIndex index);
  bool is_whole() const { return store_.flushed() >= needed_; }
  std::string trouble() const;

 private:
  void send(store::PeerId peer, const store::PeerMessage& message) override;
  std::optional<store::PeerMessage> receive(Micros timeout) override;
  PeerStanding standing() const;
  void take(const std::stop_token& stop);
  void give(const std::stop_token& stop);

  static constexpr std::size_t max_waiting_messages = 128;

  store::Store& store_;
  const PeerLine line_;
  const std::function<void()> on_change_;
  std::atomic<LogIndex> needed_ = 0;
  mutable std::mutex mutex_;
  PeerStanding standing_;
  Mailbox<std::pair<store::PeerId, store::PeerMessage>> requests_{max_waiting_messages};
  Mailbox<store::PeerMessage> answers_{max_waiting_messages};
  std::stop_token taking_stop_;
  store::Taker taker_;
  store::Giver giver_{store_};
  Chore taking_;
  Chore giving_;
};

}  // namespace grove
