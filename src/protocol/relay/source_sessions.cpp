#include "protocol/relay/source_sessions.h"

namespace grove {
namespace {

constexpr Micros hello_time = 10 * second;
// Every sensor may have a connection of its own, and an old one that has not been noticed dead yet.
constexpr std::size_t sessions_per_sensor = 2;
constexpr std::size_t spare_sessions = 16;
// A write's worth of rows with a skip in every other cell, and one row of the widest readings.
constexpr std::size_t base_frame_bytes = std::size_t{2} << 20;
constexpr std::size_t frame_bytes_per_sensor = 16;
// A lease from before an edit of the campus may hold more sensors than its segment now has.
constexpr std::size_t spare_hello_ranges = 4096;
// With a connection for each sensor, verdicts would be half of all messages. So a crowd's verdicts keep a
// gap, and then leave with the next ack. Gap and wait together stay below a source's patience before it
// pings.
constexpr std::size_t crowd_size = 16;
constexpr Micros crowd_burst_time = 50 * millisecond;
constexpr Micros crowd_verdict_gap = 30 * millisecond;
constexpr Micros crowd_wait_for_ack = 25 * millisecond;
// A new epoch usually comes within these, and then moving would only cost the sources time.
constexpr Micros orphan_patience = 100 * millisecond;
constexpr Micros election_patience = 3 * second;

// Small on the wire.
std::uint64_t generation_of(InputId ticket) { return ticket - Forwarder::first_source_input; }

std::size_t max_sessions(const ServedSegment& segment) {
  return segment.sensor_count * sessions_per_sensor + spare_sessions;
}

}  // namespace

void SourceSessions::set_segments(std::vector<ServedSegment> segments) {
  segments_ = std::move(segments);
  std::vector<ConnectionId> unserved;
  for (auto& [connection, session] : sessions_) {
    const auto segment = std::ranges::find(segments_, session.segment, &ServedSegment::id);
    if (segment == segments_.end()) unserved.push_back(connection);
  }
  for (const ConnectionId connection : unserved) close(connection);
}

void SourceSessions::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  const auto segment = std::ranges::find(segments_, peer.name, &ServedSegment::name);
  const auto is_of_segment = [&](const auto& item) { return item.second.segment == segment->id; };
  if (segment == segments_.end() ||
      static_cast<std::size_t>(std::ranges::count_if(sessions_, is_of_segment)) >= max_sessions(*segment)) {
    transport_.close(connection);
    return;
  }
  const std::size_t max_frame_bytes = base_frame_bytes + frame_bytes_per_sensor * segment->sensor_count;
  sessions_.emplace(connection, Session{Channel(transport_, connection, segment->mbps, max_frame_bytes, now),
                                        segment->id, now + hello_time});
}

bool SourceSessions::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  const auto found = sessions_.find(connection);
  if (found == sessions_.end()) return false;
  Session& session = found->second;
  try {
    std::size_t data_bytes = 0;
    session.channel.receive(bytes, now, [&](MessageType type, ByteReader& in) {
      if (type == MessageType::readings) data_bytes += in.remaining();
      if (type == MessageType::readings) return on_readings(session, in, now);
      if (type == MessageType::mark) return on_mark(session, decoded<Mark>(in));
      if (type == MessageType::late_readings)
        return on_late_readings(session, decoded<LateReadings>(in), now);
      require_format(type == MessageType::hello, "a message that is not a source's to send");
      on_hello(connection, session, decoded<Hello>(in));
    });
    mesh_.use_meter().count_segment(session.segment, segment_of(session).mbps, bytes.size(), data_bytes);
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection, error.what());
    close(connection);
  }
  return true;
}

bool SourceSessions::close(ConnectionId connection) {
  const auto found = sessions_.find(connection);
  if (found == sessions_.end()) return false;
  drop_ticket(found->second);
  sessions_.erase(found);
  transport_.close(connection);
  return true;
}

void SourceSessions::on_hello(ConnectionId connection, Session& session, Hello hello) {
  require_format(hello.version >= first_protocol_version && hello.version <= protocol_version,
                 "a source speaks another version of the protocol");
  require_format(
      hello.attach.sensors.ranges().size() <= segment_of(session).sensor_count + spare_hello_ranges,
      "a source names far more sensors than its segment has");
  // Readings that crossed a new epoch were dropped, and the leader would wait for them for ever.
  if (!hello.gap || !session.adder || session.next_round != hello.gap->first) hello.gap.emplace();
  session.hello = std::move(hello);
  renew_ticket(connection, session);
}

void SourceSessions::on_readings(Session& session, ByteReader& in, Micros now) {
  // Readings that crossed a new epoch's Welcome are sent again.
  if (ByteReader ahead = in; !session.adder || ahead.number() != generation_of(session.ticket)) return;
  decode(in, session.adder->sensor_count(), readings_);
  require_format(readings_.rounds.first == session.next_round, "readings are out of order");
  require_format(readings_.rounds.end <= session.saved_below + forwarder_->window(),
                 "readings are past the window");
  session.adder->check(readings_);
  while (session.next_round < readings_.rounds.end) {
    const Round end = std::min(readings_.rounds.end, forwarder_->schedule().block_of(session.next_round).end);
    session.adder->add_up(readings_, {session.next_round, end}, partial_);
    forwarder_->add_from_source(session.ticket, partial_, now);
    session.next_round = partial_.rounds.end;
  }
  forwarder_->set_source_mark(session.ticket, session.next_round);
}

void SourceSessions::on_late_readings(Session& session, const LateReadings& late, Micros now) {
  if (!session.adder || late.generation != generation_of(session.ticket)) return;
  require_format(!std::exchange(session.awaits_late_answer, true),
                 "late readings before the last were answered");
  mesh_.send_up(SupplementRequest{self_,
                                  late.generation,
                                  {session.segment, session.hello->attach.token, late.first, late.seal,
                                   session.adder->add_up(late.readings)}},
                now);
}

void SourceSessions::on_reply(const SupplementReply& reply) {
  Session* session = session_of(Forwarder::first_source_input + reply.ticket);
  if (session != nullptr && std::exchange(session->awaits_late_answer, false))
    session->channel.send(reply.answer);
}

void SourceSessions::on_mark(const Session& session, const Mark& mark) {
  if (session.adder) forwarder_->set_source_mark(session.ticket, std::max(mark.round, session.next_round));
}

void SourceSessions::drop_ticket(Session& session) {
  if (session.ticket == 0) return;
  if (forwarder_) forwarder_->remove_source(session.ticket);
  tickets_.erase(std::exchange(session.ticket, 0));
  session.adder.reset();
}

void SourceSessions::renew_ticket(ConnectionId connection, Session& session) {
  drop_ticket(session);
  session.ticket = next_ticket_++;
  session.requested = session.awaits_late_answer = false;
  tickets_[session.ticket] = connection;
  if (forwarder_) await(session);
}

// Until its grant says where it stands, a source is taken to be with the others.
void SourceSessions::await(const Session& session) {
  forwarder_->set_source_mark(session.ticket, std::max({session.hello->attach.offered.first,
                                                        session.hello->gap->end, forwarder_->floor()}));
}

// The relay repeats each source's request itself, which saves a trip to the source.
void SourceSessions::on_epoch() {
  unanswered_.clear();
  for (auto& [connection, session] : sessions_) {
    session.told_no_route = false;
    if (!session.hello) continue;
    // The readings before the gap may have been lost with the epoch.
    session.hello->gap.emplace();
    renew_ticket(connection, session);
  }
}

void SourceSessions::on_orders() {
  for (const auto& [connection, session] : sessions_) {
    if (session.hello) await(session);
  }
}

ConnectionId SourceSessions::connection_of(InputId ticket) const {
  const auto found = tickets_.find(ticket);
  return found == tickets_.end() ? 0 : found->second;
}

SourceSessions::Session* SourceSessions::session_of(InputId ticket) {
  const ConnectionId connection = connection_of(ticket);
  return connection == 0 ? nullptr : &sessions_.at(connection);
}

const ServedSegment& SourceSessions::segment_of(const Session& session) const {
  return *std::ranges::find(segments_, session.segment, &ServedSegment::id);
}

void SourceSessions::on_reply(Reply reply) {
  if (!unanswered_.remove(reply.ticket)) return;
  Session* session = session_of(Forwarder::first_source_input + reply.ticket);
  if (session == nullptr) return;
  const Grant& grant = reply.grant;
  require_format(grant.frontier < no_round, "a grant out of range");
  if (grant.state == LeaseState::held && session->hello->version == first_protocol_version)
    reply.grant.state = LeaseState::fenced;
  Attach& attach = session->hello->attach;
  attach.resuming |= !grant.runs.empty();
  if (grant.state == LeaseState::active) {
    session->adder.emplace(attach.sensors, grant);
    forwarder_->set_source_mark(session->ticket, grant.frontier);
  } else {
    forwarder_->remove_source(session->ticket);
  }
  session->next_round = session->saved_below = grant.frontier;
  session->told = {grant.frontier, credit_end(*session)};
  session->channel.send(Welcome{session->hello->serial, reply.ticket, forwarder_->window(),
                                credit_end(*session), std::move(reply.grant)});
}

void SourceSessions::on_saved(InputId ticket, Round saved_below) {
  if (Session* session = session_of(ticket)) {
    session->saved_below = std::max(session->saved_below, saved_below);
    session->just_acked = true;
  }
}

// Each source paces itself as if it had its segment alone. A crowd would so overflow the segment's queue,
// and take the losses for a dead relay. So together they may have only a short time's worth on the way.
Round SourceSessions::allowance(const Session& session) const {
  if (sessions_.size() <= crowd_size || !session.adder) return forwarder_->window();
  const std::size_t segment_row_bytes =
      session.adder->row_bytes() * segment_of(session).sensor_count / session.adder->sensor_count();
  return session.channel.pacer().bytes_in(crowd_burst_time) / std::max<std::size_t>(segment_row_bytes, 1) + 1;
}

Round SourceSessions::credit_end(const Session& session) const {
  const Round common = forwarder_->floor() + forwarder_->window();
  return sessions_.size() <= crowd_size ? common : std::min(common, session.next_round + allowance(session));
}

Micros SourceSessions::poll(Micros now) {
  const Micros patience =
      mesh_.collector_lost() || mesh_.epoch() == Epoch{} ? election_patience : orphan_patience;
  const Micros no_route_at = mesh_.orphaned_at() == never ? never : mesh_.orphaned_at() + patience;
  Micros wake = never;
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [connection, session] = *next++;
    if (session.hello ? session.channel.dead(now) : now >= session.hello_due) {
      close(connection);
      wake = now;  // The forwarder may have been waiting for it.
    } else if (session.hello) {
      wake = std::min(wake, speak(session, no_route_at, now));
      wake = std::min(wake, session.channel.flush(now));
    } else {
      wake = std::min(wake, session.hello_due);
    }
  }
  return wake;
}

Micros SourceSessions::speak(Session& session, Micros no_route_at, Micros now) {
  if (!session.requested && mesh_.channel_up() != nullptr &&
      unanswered_.weight_of(session.segment) < max_sessions(segment_of(session))) {
    unanswered_.add(generation_of(session.ticket), session.segment, session.hello->attach);
    mesh_.send_up(Request{self_, generation_of(session.ticket), session.segment, session.hello->attach,
                          *session.hello->gap, session.hello->binding.value_or(false)},
                  now);
    session.requested = true;
  }
  if (now >= no_route_at && !std::exchange(session.told_no_route, true)) session.channel.send(NoRoute{});
  const Micros wake = session.told_no_route ? never : no_route_at;

  if (!session.adder) return wake;
  const bool just_acked = std::exchange(session.just_acked, false);
  const bool has_credit = floor_has_moved(session.told.credit_end, credit_end(session),
                                          std::min(forwarder_->window(), 8 * allowance(session)));
  if (!has_credit && session.saved_below == session.told.saved_below) return wake;
  const bool is_crowd = sessions_.size() > crowd_size;
  const Micros latest = session.next_progress + (is_crowd && !has_credit ? crowd_wait_for_ack : 0);
  if (now < (just_acked ? session.next_progress : latest)) return std::min(wake, latest);
  session.told = {session.saved_below, credit_end(session)};
  session.channel.send(session.told);
  session.next_progress =
      now + (is_crowd ? crowd_verdict_gap
                      : batch_interval(session.next_round - session.saved_below, forwarder_->window()));
  return wake;
}

}  // namespace grove
