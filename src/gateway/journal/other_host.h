#pragma once

#include <map>
#include <optional>

#include "gateway/journal/messages.h"
#include "protocol/link/peer_link.h"

namespace grove::journal {

// Another of the gateway's hosts: the connection to it, and what it last said of itself there.
class OtherHost {
 public:
  OtherHost(Transport& transport, const Peer& self, const Peer& other, JournalId journal);

  const Peer& peer() const { return link_.peer(); }
  bool owns(ConnectionId connection) const { return link_.owns(connection); }
  // Nothing unless it has spoken on the present connection.
  const std::optional<Status>& status() const { return heard_; }
  // It has spoken, and records may pass between the two hosts. Otherwise only statuses do.
  bool can_share_copy() const { return heard_ && shares_keys_; }

  void on_connected(ConnectionId connection, bool shares_keys, Micros now);
  void on_closed(Micros now);
  // `take` may throw MalformedInput, which closes the connection.
  void receive(ByteView bytes, Micros now, const std::function<void(const Message&)>& take);
  void maintain(Micros now);
  void close(Micros now);

  // Dropped if there is no connection.
  void send(const Message& message, Micros now);
  // Sends this host's own status if it is news, or if a sign of life is due.
  void tell(const Status& own, Micros now);

 private:
  void forget_if_closed();

  PeerLink link_;
  JournalId journal_;
  bool shares_keys_ = false;
  std::optional<Status> heard_;
  std::optional<Status> told_;
  Micros told_at_ = 0;
};

using OtherHosts = std::map<HostName, OtherHost>;

}  // namespace grove::journal
