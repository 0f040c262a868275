#pragma once

#include <optional>
#include <vector>

#include "protocol/source/relay_connection.h"

namespace grove {

// Takes a gateway's reports to the collector through one of a segment's relays. It is connected only while
// one awaits its answer, which it asks for until it comes. Poll it after ask().
class ReportLine final : public Machine {
 public:
  struct Reply {
    std::uint64_t number = 0;
    GatewayAnswer answer;
  };

  // It uses only the relays and the rate of `config`. Keeps the transport.
  ReportLine(const SourceConfig& config, Transport& transport) : connection_(config, transport) {}

  // It takes the place of an unanswered one of its kind. Its reply has the same number.
  void ask(std::uint64_t number, GatewayReport report);
  template <class Kind>
  void withdraw() {
    questions_.at(std::is_same_v<Kind, SeatReport> ? 1 : 0) = {};
  }
  std::vector<Reply> take_replies() { return std::exchange(replies_, {}); }

  // It takes the place of an unanswered one, and an empty one withdraws it.
  void ask_about_campus(std::optional<CampusRequest> request) { campus_question_ = {request}; }
  std::vector<CampusReply> take_campus_replies() { return std::exchange(campus_replies_, {}); }

  // For the line that a host uses every few seconds.
  void stay_connected(bool stays) { stays_ = stays; }
  // Since when it has had to wait for an answer, or `never`.
  Micros unanswered_since() const { return unanswered_since_; }
  // A relay is in touch, and has not said that it lacks a way to the leader.
  bool has_way() const { return connection_.has_route() && !connection_.is_in_trouble(); }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override { connection_.on_closed(connection, now); }
  Micros poll(Micros now) override;

 private:
  template <class Request>
  struct Question {
    std::optional<Request> request;
    Micros due = 0;
    Micros pause = 0;
  };

  void handle(MessageType type, ByteReader& in, Micros now);

  RelayConnection connection_;
  std::array<Question<GatewayRequest>, 2> questions_;  // By kind.
  std::vector<Reply> replies_;
  Question<CampusRequest> campus_question_;
  std::vector<CampusReply> campus_replies_;
  bool stays_ = false;
  Micros unanswered_since_ = never;
};

}  // namespace grove
