#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "protocol/relay/source_sessions.h"

namespace grove {

// A relay merges what its sources and children send, and keeps nothing that it has forwarded.
class Relay final : public Machine, private MeshListener {
 public:
  Relay(RelayConfig config, Transport& transport);

  // After an edit of the campus. The relay's id stays.
  void reconfigure(RelayConfig config, Micros now);

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  // A child's orders may travel faster than ours.
  struct Early {
    LinkId link = 0;
    std::variant<Partial, Mark> content;
  };

  void on_epoch(Micros now) override;
  void on_partial(MeshLink& link, const Partial& partial, Micros now) override;
  void on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) override;
  void on_orders(const Orders& orders, Micros now);
  void doze_for(InputId input, Micros now);
  void keep_early(Early early, std::size_t size_bytes);
  // False if the frame breaks the orders that have now come.
  bool replay(const Early& early, Micros now);

  NodeId id_;
  Transport& transport_;
  Mesh mesh_;
  std::optional<Forwarder> forwarder_;
  SourceSessions sources_;
  std::vector<Early> early_;
  std::size_t early_bytes_ = 0;
  Credit early_credit_;
};

}  // namespace grove
