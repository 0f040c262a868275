#pragma once

#include <optional>

#include "protocol/source/relay_picker.h"
#include "protocol/source/segment_pace.h"
#include "protocol/source/source_config.h"
#include "protocol/wire/channel.h"

namespace grove {

// A source's connection to one of its segment's relays. It moves to another when that one fails, and home
// when it can. The old connection is kept until a new one is ready, so a move that fails costs nothing.
class RelayConnection {
 public:
  struct Standing {
    std::optional<std::size_t> home;  // If a grant on this connection has named it.
    bool is_all_answered = false;
  };

  RelayConnection(const SourceConfig& config, Transport& transport)
      : relays_(config.relays), pace_(config.mbps), transport_(transport), picker_(relays_.size()) {}

  // Null while there is none.
  Channel* channel() { return channel_ ? &*channel_ : nullptr; }
  bool is_on(ConnectionId connection) const { return channel_ && channel_->connection() == connection; }
  bool has_route() const { return channel_ && has_route_; }
  // As of the last tend(): it has no route, or its relay is silent.
  bool is_in_trouble() const { return is_in_trouble_; }
  // A new connection waits for the old one's verdicts.
  bool is_moving() const { return dial_ && dial_->connected; }
  std::optional<std::string> relay() const {
    return channel_ ? std::optional(relays_[relay_].name) : std::nullopt;
  }

  void on_connected(ConnectionId connection);
  void on_closed(ConnectionId connection, Micros now);
  void on_route() { has_route_ = true; }
  void on_no_route(Micros now);
  // True if there is a new channel, which needs a Hello.
  bool tend(const Standing& standing, Micros now);
  Micros next_due() const { return due_; }
  void close(Micros now);
  void set_relays(const std::vector<Peer>& relays, Micros now);

 private:
  struct Dial {
    ConnectionId connection = 0;
    std::size_t relay = 0;
    Micros deadline = 0;
    bool connected = false;
  };

  void drop_channel();
  void drop_failed_channel(Micros now);
  void drop_dial(Micros now);

  std::vector<Peer> relays_;
  SegmentPace pace_;
  Transport& transport_;
  RelayPicker picker_;
  std::optional<Dial> dial_;
  std::optional<Channel> channel_;
  Patience patience_;  // The last channel's.
  std::size_t relay_ = 0;
  bool has_route_ = true;
  bool is_in_trouble_ = true;
  Micros due_ = never;
};

}  // namespace grove
