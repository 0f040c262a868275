#pragma once

#include <optional>

#include "protocol/relay/source_sessions.h"

namespace grove {

// A relay merges what its sources and children send, and keeps what it has forwarded until that is committed.
class Relay final : public Machine, private MeshListener {
 public:
  // `life` is random.
  Relay(RelayConfig config, Transport& transport, std::uint32_t life);

  // After an edit of the campus. The relay's id stays.
  void reconfigure(RelayConfig config, Micros now);

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

  // Of the last survey in which it took part.
  Epoch epoch() const { return mesh_.epoch(); }

 private:
  void on_restart(Micros now) override;
  void on_link_live(MeshLink& link) override { forwarder_->on_link_live(link); }
  void on_session_end(MeshLink& link, Micros /*now*/) override { forwarder_->on_session_end(link); }
  void describe(const Survey& survey, Echo& echo, LinkReport& own) override {
    forwarder_->describe(survey, echo, own);
  }
  void on_surveyed(Micros now) override;
  bool has_stranded_source(Micros told_before) const override {
    return sources_.has_stranded_source(told_before);
  }
  void on_partial(MeshLink& link, Route route, const Partial& partial, Micros now) override;
  void on_message(MeshLink& link, MessageType type, ByteReader& in, Micros now) override;
  void on_word_from_leader(MessageType type, ByteReader& in, Micros now);
  void doze_for(InputId input, Micros now);
  void rest_if_hub(Micros now);

  Transport& transport_;
  TicketBook tickets_;
  Mesh mesh_;
  std::optional<Forwarder> forwarder_;  // Never empty. A restart makes a new one.
  SampleOutbox samples_;
  SupplementRouter supplements_{mesh_};
  SourceSessions sources_;
};

}  // namespace grove
