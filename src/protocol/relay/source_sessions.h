#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "protocol/relay/relay_config.h"
#include "protocol/relay/sample_outbox.h"
#include "protocol/relay/segment_reporter.h"
#include "protocol/relay/source_stream.h"
#include "protocol/relay/supplement_router.h"
#include "protocol/relay/unanswered_requests.h"

namespace grove {

// A relay's sources. It gets each its grant, takes their readings, and passes on their verdicts. A source
// resends from where its grant says, so no grant is asked for while the lease's earlier readings are on their
// way from here.
class SourceSessions {
 public:
  // `forwarder`, `samples` and `supplements` are the relay's.
  SourceSessions(TicketBook& tickets, Transport& transport, Mesh& mesh, std::optional<Forwarder>& forwarder,
                 SampleOutbox& samples, SupplementRouter& supplements)
      : tickets_(tickets),
        transport_(transport),
        mesh_(mesh),
        forwarder_(forwarder),
        samples_(samples),
        supplements_(supplements) {}

  void set_segments(std::vector<ServedSegment> segments);
  void on_connected(ConnectionId connection, const Peer& peer, Micros now);
  // These two say whether the connection was a source's.
  bool on_bytes(ConnectionId connection, ByteView bytes, Micros now);
  bool close(ConnectionId connection);

  void on_restart();
  // Until ask_again.
  void hold_requests() { holds_requests_ = true; }
  bool holds_requests() const { return holds_requests_; }
  // Earlier questions, or their answers, may have been lost.
  void ask_again(Micros now);
  void on_orders();
  void on_reply(Reply reply);
  void on_reply(const SupplementReply& reply);
  void on_reply(const GatewayReply& reply);
  void on_reply(const CampusReply& reply);
  void on_challenge(const Challenge& challenge, Micros now);
  void on_recall(std::uint64_t token);
  void on_saved(InputId input, RoundRange rounds);
  void on_refused(InputId input);
  Micros poll(Micros now);
  // One that was told to find another relay before this time is still here.
  bool has_stranded_source(Micros told_before) const;
  // 0 if the input is void.
  ConnectionId connection_of(InputId input) const;

 private:
  // Of the request for a source's latest Hello.
  enum class Standing : std::uint8_t { to_ask, asked, challenged, granted, refused };

  struct Session {
    Channel channel;
    SegmentId segment = 0;
    Micros hello_due = 0;
    std::optional<Hello> hello;
    std::uint64_t serial = 0;  // New for each request, and the generation of the readings that follow it.
    Standing standing = Standing::to_ask;
    std::uint64_t challenge = 0;         // The last for this request.
    std::uint64_t challenged_at = 0;     // In the bytes sent to it.
    std::optional<SourceStream> stream;  // Once granted.
    Round mark = 0;                      // Nobody need wait for it before this.
    Progress told;
    Micros next_progress = 0;
    Micros next_trouble_news = 0;
    bool just_acked = false;  // Since the last poll.
    Micros told_no_route_at = never;
    std::optional<SupplementRequest> supplement;  // Until it is answered.
    Micros ride_ends_at = 0;                      // If that has a ride.

    bool has_all_rows = false;  // As in its grant.
    bool attends = false;       // As of the last poll.
    // A gateway's line for reports says no Hello, and has one ticket for them all.
    std::uint64_t report_serial = 0;
    Micros reports_paid_until = 0;

    bool has_spoken() const { return hello || report_serial != 0; }
    InputId input() const { return first_source_input + serial; }
  };

  void on_hello(ConnectionId connection, Session& session, Hello hello);
  void on_mark(Session& session, const Mark& mark, Micros now);
  void on_late_readings(Session& session, const LateReadings& late, Micros now);
  void repeat_supplement(Session& session, Micros now);
  Micros watch_ride(Session& session, Micros now);
  void on_trouble_news(Session& session, TroubleNews news, Micros now);
  // Nothing if the gateway has sent too many of late.
  std::optional<Ticket> ticket_for_report(Session& session, Micros now);
  void on_report(Session& session, GatewayRequest request, Micros now);
  void on_report(Session& session, CampusRequest request, Micros now);
  template <class Answer>
  void answer_report(const Answer& answer);
  void renew_ticket(ConnectionId connection, Session& session);
  void drop_ticket(Session& session);
  void dismiss(Session& session);
  void set_mark(const Session& session);
  bool is_draining(std::uint64_t token) const;
  template <class Which>
  void close_where(Which which);
  Session* session_of(std::uint64_t serial);
  const ServedSegment& segment_of(const Session& session) const;
  void request_grant(Session& session, Micros now);
  Micros speak(Session& session, Micros no_route_at, Micros now);
  std::vector<Attendance> attended_segments() const;
  void set_attending(Session& session, bool attends);
  bool is_crowd() const;
  bool shares_segment_with_crowd(const Session& session) const;
  Micros turn_of(const Session& session) const;
  Round allowance(const Session& session) const;
  Round credit_end(const Session& session) const;

  TicketBook& tickets_;
  Transport& transport_;
  Mesh& mesh_;
  std::optional<Forwarder>& forwarder_;
  SampleOutbox& samples_;
  SupplementRouter& supplements_;
  std::vector<ServedSegment> segments_;
  std::map<ConnectionId, Session> sessions_;
  std::map<std::uint64_t, ConnectionId> connections_;  // By serial.
  std::map<SegmentId, std::size_t> stream_counts_;
  UnansweredRequests unanswered_;
  bool holds_requests_ = false;
  std::map<InputId, std::uint64_t> draining_;  // The tokens of streams that have ended.
  std::set<std::uint64_t> recalled_;
  std::vector<SegmentId> guests_;
  SegmentReporter reporter_;
};

}  // namespace grove
