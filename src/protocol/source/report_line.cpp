#include "protocol/source/report_line.h"

#include <algorithm>
#include <utility>

namespace grove {
namespace {

// Surveys and elections drop requests without a word.
constexpr Micros shortest_pause = 500 * millisecond;
constexpr Micros longest_pause = 2 * second;

}  // namespace

void ReportLine::ask(std::uint64_t number, GatewayReport report) {
  auto& question = questions_.at(report.content.index());
  question = {GatewayRequest{{}, number, std::move(report)}};
}

void ReportLine::on_connected(ConnectionId connection, const Peer& /*peer*/, Micros /*now*/) {
  connection_.on_connected(connection);
}

void ReportLine::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (!connection_.is_on(connection)) return;
  connection_.channel()->receive(bytes, now,
                                 [&](MessageType type, ByteReader& in) { handle(type, in, now); });
}

void ReportLine::handle(MessageType type, ByteReader& in, Micros now) {
  if (type == MessageType::wrong_version) throw MalformedInput(decoded<WrongVersion>(in).text);
  if (type == MessageType::no_route) return connection_.on_no_route(now);
  if (type == MessageType::campus_reply) {
    const CampusReply& reply = campus_replies_.emplace_back(decoded<CampusReply>(in));
    if (campus_question_.request && campus_question_.request->number == reply.number) campus_question_ = {};
    return connection_.on_route();
  }
  require_format(type == MessageType::gateway_reply, "a message that is no answer to a report");
  auto reply = decoded<GatewayReply>(in);
  connection_.on_route();
  unanswered_since_ = never;
  auto& question = questions_.at(reply.answer.content.index());
  if (question.request && question.request->number == reply.number) question = {};
  replies_.push_back({reply.number, std::move(reply.answer)});
}

Micros ReportLine::poll(Micros now) {
  const bool has_question =
      std::ranges::any_of(questions_, [](const auto& each) { return each.request.has_value(); });
  unanswered_since_ = has_question ? std::min(unanswered_since_, now) : never;
  if (!has_question && !campus_question_.request && !stays_) {
    connection_.close(now);
    return never;
  }
  const bool is_new = connection_.tend({std::nullopt, true}, now);
  Channel* const channel = connection_.channel();
  Micros wake = connection_.next_due();
  if (channel == nullptr) return wake;
  const auto repeat = [&](auto& question) {
    if (!question.request) return;
    if (is_new || now >= question.due) {
      if (!channel->window_is_full()) channel->send(*question.request);
      channel->expect_traffic(now);
      question.pause = std::clamp(2 * question.pause, shortest_pause, longest_pause);
      question.due = now + question.pause;
    }
    wake = std::min(wake, question.due);
  };
  std::ranges::for_each(questions_, repeat);
  repeat(campus_question_);
  return std::min(wake, channel->flush(now));
}

}  // namespace grove
