#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/relay/edge_adder.h"
#include "protocol/relay/forwarder.h"
#include "protocol/relay/relay_config.h"
#include "protocol/relay/unanswered_requests.h"

namespace grove {

// A relay's sources. It gets each a grant in every epoch, sums their readings, and passes on their verdicts.
class SourceSessions {
 public:
  // `forwarder` is the relay's, and is empty between a survey and its orders.
  SourceSessions(NodeId self, Transport& transport, Mesh& mesh, std::optional<Forwarder>& forwarder)
      : self_(self), transport_(transport), mesh_(mesh), forwarder_(forwarder) {}

  void set_segments(std::vector<ServedSegment> segments);
  void on_connected(ConnectionId connection, const Peer& peer, Micros now);
  // These two say whether the connection was a source's.
  bool on_bytes(ConnectionId connection, ByteView bytes, Micros now);
  bool close(ConnectionId connection);

  void on_epoch();
  void on_orders();
  void on_reply(Reply reply);
  void on_reply(const SupplementReply& reply);
  void on_saved(InputId ticket, Round saved_below);
  Micros poll(Micros now);
  // 0 if the ticket is void.
  ConnectionId connection_of(InputId ticket) const;

 private:
  struct Session {
    Channel channel;
    SegmentId segment = 0;
    Micros hello_due = 0;
    std::optional<Hello> hello;
    InputId ticket = 0;  // New for each request, and the generation of the readings that follow it.
    bool requested = false;
    std::optional<EdgeAdder> adder;  // Once granted.
    Round next_round = 0;
    Round saved_below = 0;
    Progress told;
    Micros next_progress = 0;
    bool just_acked = false;  // Since the last poll.
    bool told_no_route = false;
    bool awaits_late_answer = false;
  };

  void on_hello(ConnectionId connection, Session& session, Hello hello);
  void on_readings(Session& session, ByteReader& in, Micros now);
  void on_late_readings(Session& session, const LateReadings& late, Micros now);
  void on_mark(const Session& session, const Mark& mark);
  void renew_ticket(ConnectionId connection, Session& session);
  void drop_ticket(Session& session);
  void await(const Session& session);
  Session* session_of(InputId ticket);
  const ServedSegment& segment_of(const Session& session) const;
  Micros speak(Session& session, Micros no_route_at, Micros now);
  Round allowance(const Session& session) const;
  Round credit_end(const Session& session) const;

  NodeId self_;
  Transport& transport_;
  Mesh& mesh_;
  std::optional<Forwarder>& forwarder_;
  std::vector<ServedSegment> segments_;
  std::map<ConnectionId, Session> sessions_;
  std::map<InputId, ConnectionId> tickets_;
  InputId next_ticket_ = Forwarder::first_source_input;
  UnansweredRequests unanswered_;
  Readings readings_;
  Partial partial_;
};

}  // namespace grove
