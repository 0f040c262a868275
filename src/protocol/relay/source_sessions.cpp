#include "protocol/relay/source_sessions.h"

#include "protocol/tuning.h"
#include "protocol/wire/crowd_turn.h"

namespace grove {
namespace {

constexpr auto wrong_version =
    "the source and its relay are of different releases of Grove. The source keeps its readings, and can "
    "send "
    "them once both have the same release";
constexpr Micros hello_time = 10 * second;
// Every sensor may have a connection of its own, and an old one that has not been noticed dead yet.
constexpr std::size_t sessions_per_sensor = 2;
constexpr std::size_t spare_sessions = 16;
// A write's worth of rows with a skip in every other cell, and one row of the widest readings.
// A gateway's report must fit too, with a seat for each sensor in each of its leases.
constexpr std::size_t base_frame_bytes = std::size_t{4} << 20;
constexpr std::size_t frame_bytes_per_sensor = 160;
// A lease from before an edit of the campus may hold more sensors than its segment now has.
constexpr std::size_t spare_hello_ranges = 4096;

// No credit covers a gateway's reports, so each costs its line this time, and it may be in debt for a second.
constexpr Micros report_cost = 50 * millisecond;

bool has_other_version(MessageType type, ByteReader in) {
  if (type == MessageType::hello) return in.number() != protocol_version;
  if (type == MessageType::gateway_request) return in.number() != gateway_protocol_version;
  return type == MessageType::wrong_version;  // Gateways of version 6 gave that number to their requests.
}

std::size_t max_sessions(const ServedSegment& segment) {
  return segment.sensor_count * sessions_per_sensor + spare_sessions;
}

}  // namespace

template <class Which>
void SourceSessions::close_where(Which which) {
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    const auto& [connection, session] = *next++;
    if (which(session)) close(ConnectionId{connection});
  }
}

void SourceSessions::set_segments(std::vector<ServedSegment> segments) {
  segments_ = std::move(segments);
  close_where([&](const Session& session) {
    return std::ranges::count(segments_, session.segment, &ServedSegment::id) == 0;
  });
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
    CodedItems readings;
    session.channel.receive(bytes, now, [&](MessageType type, ByteReader& in) {
      if (has_other_version(type, in)) {
        session.channel.send(WrongVersion{wrong_version});
        session.channel.flush(now);
        throw MalformedInput(wrong_version);
      }
      if (type == MessageType::readings || type == MessageType::coded_readings ||
          type == MessageType::wave_readings) {
        readings.bytes += in.remaining();
        // Readings that crossed a Welcome are sent again.
        if (!session.stream || in.number() != session.serial || session.has_all_rows) return;
        session.mark = 0;
        readings.items += session.stream->take(type, in, *forwarder_, now);
        return;
      }
      if (type == MessageType::mark) {
        return on_mark(session, decoded<Mark>(in), now);
      }
      if (type == MessageType::late_readings)
        return on_late_readings(session, decoded<LateReadings>(in), now);
      if (type == MessageType::trouble_news) return on_trouble_news(session, decoded<TroubleNews>(in), now);
      if (type == MessageType::refusing) return reporter_.on_refusing(session.segment, now);
      if (type == MessageType::gateway_request) return on_report(session, decoded<GatewayRequest>(in), now);
      if (type == MessageType::campus_request) return on_report(session, decoded<CampusRequest>(in), now);
      require_format(type == MessageType::hello, "a message that is not a source's to send");
      on_hello(connection, session, decoded<Hello>(in));
    });
    if (session.stream) samples_.add(session.stream->sampler().take());
    mesh_.use_meter().count_segment(session.segment, segment_of(session).mbps, bytes.size(), readings);
    mesh_.use_meter().count_losses(session.segment, session.channel, now);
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
  require_format(
      hello.attach.sensors.ranges().size() <= segment_of(session).sensor_count + spare_hello_ranges,
      "a source names far more sensors than its segment has");
  // Readings that crossed a restart were dropped, and the leader would wait for them for ever.
  if (!hello.gap || !session.stream || !session.stream->has_all_before(hello.gap->first)) hello.gap.emplace();
  // The source has come back before its old connection was missed, which is now due to close.
  for (auto& [id, other] : sessions_) {
    if (id == connection || !other.hello || other.hello->attach.token != hello.attach.token ||
        other.segment != session.segment)
      continue;
    dismiss(other);
  }
  drop_ticket(session);
  session.hello = std::move(hello);
  renew_ticket(connection, session);
}

void SourceSessions::on_mark(Session& session, const Mark& mark, Micros now) {
  session.mark = std::min(mark.round, no_round);
  set_mark(session);
  if (!session.stream || session.has_all_rows) return;
  const Strain own = mark.strain.value_or(Strain{});
  forwarder_->set_source_strain(
      session.input(),
      {own.worst_queue_ms, own.worst_queue_ms, own.lag_ms, own.worst_queue_ms * millisecond >= full_queue},
      now);
}

void SourceSessions::on_late_readings(Session& session, const LateReadings& late, Micros now) {
  if (!session.stream || late.generation != session.serial) return;
  require_format(!session.supplement, "late readings before the last were answered");
  session.stream->on_seal(late.seal);
  auto more = late.of_gateway.value_or(LateReadings::OfGateway{late.readings.size()});
  session.stream->sampler().look_at(more.repeats, more.repeated_below, now);
  session.supplement = {tickets_.ticket(tickets_.next_serial()),
                        {session.segment, session.hello->attach.token, late.first, late.first + more.numbers,
                         late.seal, session.stream->adder().add_up(late.readings), std::move(more.repeats),
                         more.repeated_below, more.has_gap},
                        late.ride};
  session.stream->sampler().look_at(late.readings, now);
  session.ride_ends_at = now + rider_answer_time;
  supplements_.pass_up(*session.supplement, now);
}

// Along the control tree, where it is lost only if this relay moves, and is then repeated once more.
void SourceSessions::repeat_supplement(Session& session, Micros now) {
  session.supplement->leave_ride();
  supplements_.pass_up(*session.supplement, now);
}

Micros SourceSessions::watch_ride(Session& session, Micros now) {
  if (!session.supplement || !session.supplement->ride) return never;
  if (now < session.ride_ends_at) return session.ride_ends_at;
  repeat_supplement(session, now);
  return never;
}

std::optional<Ticket> SourceSessions::ticket_for_report(Session& session, Micros now) {
  if (session.report_serial == 0) session.report_serial = tickets_.next_serial();
  if (session.reports_paid_until > now + second) return std::nullopt;
  session.reports_paid_until = std::max(session.reports_paid_until, now) + report_cost;
  return tickets_.ticket(session.report_serial);
}

void SourceSessions::on_report(Session& session, GatewayRequest request, Micros now) {
  const std::optional<Ticket> ticket = ticket_for_report(session, now);
  if (!ticket) return;
  request.ticket = *ticket;
  request.report.segment = session.segment;
  mesh_.send_up(request, now);
}

void SourceSessions::on_report(Session& session, CampusRequest request, Micros now) {
  const std::optional<Ticket> ticket = ticket_for_report(session, now);
  if (!ticket) return;
  request.ticket = *ticket;
  request.segment = session.segment;
  mesh_.send_up(request, now);
}

template <class Answer>
void SourceSessions::answer_report(const Answer& answer) {
  for (auto& [connection, session] : sessions_) {
    if (session.report_serial == answer.ticket.serial) session.channel.send(answer);
  }
}

void SourceSessions::on_reply(const GatewayReply& reply) { answer_report(reply); }

void SourceSessions::on_reply(const CampusReply& reply) { answer_report(reply); }

// No credit covers it, so its size and its rate are bounded here.
void SourceSessions::on_trouble_news(Session& session, TroubleNews news, Micros now) {
  if (!session.stream || now < session.next_trouble_news) return;
  session.next_trouble_news = now + Trouble::repeat_period / 2;
  news.troubles.resize(std::min(news.troubles.size(), Trouble::max_in_news));
  for (Trouble& trouble : news.troubles) {
    trouble.kind = trouble.kind.substr(0, Trouble::max_kind_bytes);
    trouble.text = trouble.text.substr(0, Trouble::max_text_bytes);
  }
  news.segment = session.segment;
  news.token = session.hello->attach.token;
  mesh_.send_up(news, now);
}

void SourceSessions::on_reply(const SupplementReply& reply) {
  for (auto& [connection, session] : sessions_) {
    if (!session.supplement || session.supplement->ticket.serial != reply.ticket.serial) continue;

    // A seal that rode with rows counts here only now.
    if (session.stream && reply.answer.state.seal.trails) session.stream->on_seal(reply.answer.state.seal);
    session.supplement.reset();
    session.channel.send(reply.answer);
  }
}

void SourceSessions::drop_ticket(Session& session) {
  if (session.serial == 0) return;
  forwarder_->remove_source(session.input());
  if (forwarder_->is_draining(session.input())) draining_[session.input()] = session.hello->attach.token;
  connections_.erase(std::exchange(session.serial, 0));
  if (session.stream) --stream_counts_[session.segment];
  session.stream.reset();
  set_attending(session, false);
  session.supplement.reset();
}

// Its connection closes at the next poll.
void SourceSessions::dismiss(Session& session) {
  drop_ticket(session);
  session.hello.reset();
  session.hello_due = 0;
}

void SourceSessions::renew_ticket(ConnectionId connection, Session& session) {
  drop_ticket(session);
  session.serial = tickets_.next_serial();
  session.standing = Standing::to_ask;
  session.challenge = 0;
  session.mark = std::max(session.hello->attach.offered.first, session.hello->gap->end);
  connections_[session.serial] = connection;
  set_mark(session);
}

// Until its grant says where it stands, a source is taken to be with the others.
void SourceSessions::set_mark(const Session& session) {
  if (!forwarder_->has_orders() || session.serial == 0 || session.standing == Standing::refused ||
      session.has_all_rows)
    return;
  forwarder_->set_source_mark(
      session.input(),
      std::max(session.mark, session.stream ? session.stream->next_round() : forwarder_->credit().floor));
}

// The relay repeats each source's request itself, which saves a trip to the source.
void SourceSessions::on_restart() {
  unanswered_.clear();
  draining_.clear();
  recalled_.clear();
  for (auto& [connection, session] : sessions_) {
    if (!session.hello) continue;
    // The readings before the gap may have been lost.
    session.hello->gap.emplace();
    renew_ticket(connection, session);
  }
}

void SourceSessions::ask_again(Micros now) {
  holds_requests_ = false;
  reporter_.on_surveyed(now);
  unanswered_.clear();
  for (auto& [connection, session] : sessions_) {
    session.told_no_route_at = never;
    if (session.standing == Standing::asked) session.standing = Standing::to_ask;
    if (session.supplement) repeat_supplement(session, now);
  }
}

// Only a grant tells a source that its own relay is back.
void SourceSessions::on_orders() {
  const std::vector<SegmentId> before = std::exchange(guests_, forwarder_->guests());
  for (auto& [connection, session] : sessions_) {
    const bool can_go_home =
        std::ranges::count(before, session.segment) > std::ranges::count(guests_, session.segment);
    if (can_go_home && session.stream) {
      session.hello->gap.emplace();
      renew_ticket(connection, session);
    }
    set_mark(session);
  }
}

// A source that is still there comes back, and hears what became of its lease.
void SourceSessions::on_recall(std::uint64_t token) {
  close_where([&](const Session& session) { return session.hello && session.hello->attach.token == token; });
  recalled_.insert(token);
}

bool SourceSessions::is_draining(std::uint64_t token) const {
  return std::ranges::any_of(draining_, [&](const auto& item) { return item.second == token; });
}

ConnectionId SourceSessions::connection_of(InputId input) const {
  const auto found = connections_.find(input - first_source_input);
  return found == connections_.end() ? 0 : found->second;
}

SourceSessions::Session* SourceSessions::session_of(std::uint64_t serial) {
  const auto found = connections_.find(serial);
  return found == connections_.end() ? nullptr : &sessions_.at(found->second);
}

const ServedSegment& SourceSessions::segment_of(const Session& session) const {
  return *std::ranges::find(segments_, session.segment, &ServedSegment::id);
}

void SourceSessions::on_reply(Reply reply) {
  if (!unanswered_.remove(reply.ticket.serial)) return;
  Session* session = session_of(reply.ticket.serial);
  if (session == nullptr) return;
  Grant& grant = reply.grant;
  require_format(grant.frontier < no_round, "a grant out of range");

  Attach& attach = session->hello->attach;
  attach.resuming |= !grant.runs.empty();
  if (grant.state == LeaseState::active) {
    if (!session->stream) ++stream_counts_[session->segment];
    session->stream.emplace(session->input(), attach.sensors, reply).on_welcome(forwarder_->window());
    session->standing = Standing::granted;
    session->mark = 0;
    session->has_all_rows = grant.has_all_rows.value_or(false);
    session->has_all_rows ? forwarder_->remove_source(session->input()) : set_mark(*session);
  } else {
    session->standing = Standing::refused;
    forwarder_->remove_source(session->input());
  }
  session->told = {grant.frontier, credit_end(*session)};
  if (!reply.stints.empty()) {
    session->channel.send(LeaseRounds{std::move(reply.held), std::move(reply.stints)});
  } else if (reply.held.end() > grant.frontier) {
    session->channel.send(LeaseRounds{std::move(reply.held)});
  }
  for (LeaseRun& run : grant.runs) run.formers.clear();
  session->channel.send(Welcome{session->hello->serial, session->serial, forwarder_->window(),
                                credit_end(*session), std::move(grant)});
  if (session->stream && session->stream->is_lagging(*forwarder_))
    session->channel.send(session->told = session->stream->progress(*forwarder_, credit_end(*session)));
}

// Bytes from the source would prove nothing, since they may have waited while this relay was frozen.
void SourceSessions::on_challenge(const Challenge& challenge, Micros now) {
  Session* session = session_of(challenge.ticket.serial);
  if (!unanswered_.remove(challenge.ticket.serial) || session == nullptr) return;
  session->standing = Standing::challenged;
  session->challenge = challenge.number;
  session->challenged_at = session->channel.accepted_bytes();
  session->channel.send(Ping{});
  session->channel.expect_traffic(now);
}

void SourceSessions::on_saved(InputId input, RoundRange rounds) {
  if (Session* session = session_of(input - first_source_input)) {
    session->stream->on_saved(rounds);
    session->just_acked = true;
  } else if (!forwarder_->is_draining(input)) {
    draining_.erase(input);
  }
}

// A Hello that names a gap counts on the readings of the stream before it.
void SourceSessions::on_refused(InputId input) {
  const auto ended = draining_.find(input);
  for (auto& [connection, session] : sessions_) {
    if (!session.hello) continue;
    const bool follows = ended != draining_.end() && session.hello->attach.token == ended->second &&
                         !session.hello->gap->empty();
    if (session.input() != input && !follows) continue;
    session.hello->gap.emplace();
    renew_ticket(connection, session);
  }
  if (!forwarder_->is_draining(input)) draining_.erase(input);
}

bool SourceSessions::is_crowd() const { return sessions_.size() > crowd_size; }

bool SourceSessions::shares_segment_with_crowd(const Session& session) const {
  return session.stream && (stream_counts_.at(session.segment) > crowd_size || turn_of(session) > 0);
}

Micros SourceSessions::turn_of(const Session& session) const {
  return session.stream ? crowd_turn(stream_counts_.at(session.segment), session.channel.pacer()) : 0;
}

// Each source paces itself as if it had its segment alone. A crowd would so overflow the segment's queue,
// and take the losses for a dead relay. So together they may have only a short time's worth on the way.
Round SourceSessions::allowance(const Session& session) const {
  if (!shares_segment_with_crowd(session)) return forwarder_->window();
  const EdgeAdder& adder = session.stream->adder();
  const std::size_t segment_row_bytes =
      adder.layout().plain_bytes() * segment_of(session).sensor_count / adder.sensor_count();
  return session.channel.pacer().bytes_in(std::max(crowd_burst_time, 2 * turn_of(session))) /
             std::max<std::size_t>(segment_row_bytes, 1) +
         1;
}

Round SourceSessions::credit_end(const Session& session) const {
  const Round common = forwarder_->credit().end();
  return shares_segment_with_crowd(session)
             ? std::min(common, session.stream->next_round() + allowance(session))
             : common;
}

Micros SourceSessions::poll(Micros now) {
  std::erase_if(recalled_, [&](std::uint64_t token) {
    if (!is_draining(token)) mesh_.send_up(Recalled{tickets_.relay(), token}, now);
    return !is_draining(token);
  });
  const Micros no_route_at = mesh_.no_route_at();
  Micros wake = never;
  for (auto next = sessions_.begin(); next != sessions_.end();) {
    auto& [connection, session] = *next++;
    if (session.has_spoken() ? session.channel.dead(now) : now >= session.hello_due) {
      close(connection);
      wake = now;  // The forwarder may have been waiting for it.
    } else if (session.has_spoken()) {
      wake = std::min({wake, watch_ride(session, now), speak(session, no_route_at, now)});
      wake = std::min(wake, session.channel.flush(now));
      set_attending(session, session.stream && !session.has_all_rows && !session.channel.silent(now));
    } else {
      wake = std::min(wake, session.hello_due);
    }
  }
  return std::min(wake, reporter_.poll(tickets_.relay(), mesh_, [&] { return attended_segments(); }, now));
}

void SourceSessions::set_attending(Session& session, bool attends) {
  if (std::exchange(session.attends, attends) != attends) reporter_.on_attendance_changed();
}

std::vector<Attendance> SourceSessions::attended_segments() const {
  std::map<SegmentId, std::uint32_t> counts;
  for (const auto& [connection, session] : sessions_) {
    if (session.attends)
      counts[session.segment] += static_cast<std::uint32_t>(session.hello->attach.sensors.size());
  }
  std::vector<Attendance> attended;
  attended.reserve(counts.size());
  for (const auto& [segment, sensors] : counts) attended.push_back({segment, sensors});
  return attended;
}

// With a gap the leader does the waiting, which saves a trip.
void SourceSessions::request_grant(Session& session, Micros now) {
  const Hello& hello = *session.hello;
  const bool is_moving = !mesh_.surveyed() && mesh_.moved_epoch() == mesh_.epoch();
  if (is_moving || holds_requests_ || mesh_.channel_up() == nullptr ||
      (hello.gap->empty() && is_draining(hello.attach.token)) ||
      unanswered_.weight_of(session.segment) >= max_sessions(segment_of(session)))
    return;
  unanswered_.add(session.serial, session.segment, hello.attach);
  mesh_.send_up(
      Request{tickets_.ticket(session.serial), session.segment, hello.attach, *hello.gap,
              hello.binding.value_or(false), hello.dating.value_or(Dating{}), hello.pass, session.challenge},
      now);
  session.standing = Standing::asked;
}

bool SourceSessions::has_stranded_source(Micros told_before) const {
  return std::ranges::any_of(sessions_,
                             [&](const auto& entry) { return entry.second.told_no_route_at < told_before; });
}

Micros SourceSessions::speak(Session& session, Micros no_route_at, Micros now) {
  if (session.standing == Standing::challenged && session.channel.delivered_bytes() > session.challenged_at)
    session.standing = Standing::to_ask;
  if (session.hello && session.standing == Standing::to_ask) request_grant(session, now);
  if (now >= no_route_at && session.told_no_route_at == never) {
    session.told_no_route_at = now;
    session.channel.send(NoRoute{});
  }
  const Micros wake = session.told_no_route_at == never ? no_route_at : never;

  if (!session.stream) return wake;
  session.channel.set_quiet_time(forwarder_->credit().framing.quiet_time());
  const Micros turn = turn_of(session);
  // The gaps differ, or the sources would keep sending all at once.
  session.stream->set_frame_gap(turn * static_cast<Micros>(24 + session.serial % 16) / 32);
  const bool just_acked = std::exchange(session.just_acked, false);
  const bool has_credit =
      floor_has_moved(session.told.credit_end, credit_end(session),
                      std::min<Round>(forwarder_->credit().window, 8 * allowance(session)));
  if (!has_credit && !session.stream->has_news(session.told, *forwarder_)) return wake;
  const Micros latest = session.next_progress + (is_crowd() && !has_credit ? crowd_wait_for_ack : 0) +
                        (session.stream->has_new_framing(*forwarder_) ? 0 : turn * 3 / 2);
  if (now < (just_acked ? session.next_progress : latest)) return std::min(wake, latest);
  session.channel.send(session.told = session.stream->progress(*forwarder_, credit_end(session)));
  session.next_progress =
      now + (is_crowd() ? crowd_verdict_gap
                        : std::max(batch_interval(session.stream->unanswered_rounds(), forwarder_->window()),
                                   session.channel.pacer().write_gap(false, now)));
  return wake;
}

}  // namespace grove
