#include "gateway/hosts/forwarder.h"

#include "gateway/hosts/remote_client.h"
#include "io/net/event_loop.h"

namespace grove::gateway {
namespace {

using forwarding::FromPrimary;
using forwarding::ToPrimary;

constexpr std::chrono::milliseconds stop_poll{100};
constexpr Micros tick_gap = 10 * second;

ToPrimary::Kind kind_of(AnswerWatch::Outcome outcome) {
  return outcome == AnswerWatch::Outcome::read ? ToPrimary::Kind::read : ToPrimary::Kind::unknown;
}

}  // namespace

bool Forwarder::has_primary() const {
  const std::scoped_lock lock(mutex_);
  return !with_primary_.expired();
}

SegmentNames Forwarder::unproved_segments() const {
  const std::scoped_lock lock(mutex_);
  return unproved_;
}

bool Forwarder::expects_primary() const {
  return EventLoop::now() < expects_primary_until_ && deadline_ == never;
}

void Forwarder::forward(const HttpRequest& request, HttpResponse& response) {
  Quota::Share turn(bytes_under_way_);
  turn.take(forwarding::weight_of(request.body), {});
  ToPrimary message{.path = request.path, .body = request.body, .received_at = request.received_at};
  for (const auto& [name, value] : request.params) message.params.push_back({name, value});

  std::unique_lock lock(mutex_);
  const std::weak_ptr<Session> session = with_primary_;
  const RequestId id = message.id = ++last_id_;
  // Some clients end their side at once, and still read the answer.
  const auto has_given_up = [&] {
    return request.cancellation.stop_requested() && EventLoop::now() - request.received_at > least_retry_gap;
  };
  bool is_told = message.has_hung_up = has_given_up();
  std::future<std::optional<FromPrimary>> awaited;
  if (const std::shared_ptr<Session> open = session.lock()) {
    open->unsent.push_back(std::move(message));
    awaited = open->unanswered[id].get_future();
  }
  lock.unlock();
  wake_();

  while (awaited.valid() && awaited.wait_for(stop_poll) != std::future_status::ready) {
    if (EventLoop::now() >= deadline_) awaited = {};
    if (has_given_up() && !std::exchange(is_told, true))
      tell(session, {.kind = ToPrimary::Kind::tick, .id = id, .has_hung_up = true});
  }
  std::optional<FromPrimary> answer = awaited.valid() ? awaited.get() : std::nullopt;
  if (!answer) throw HttpError(503, "this host has lost the gateway's primary");
  if (answer->is_watched) response.watch = watch_answer(session, id);
  for (auto& [name, value] : answer->headers) response.set_header(std::move(name), std::move(value));
  if (answer->kind == FromPrimary::Kind::error) throw HttpError(answer->status, answer->text);
  response.status = answer->status;
  response.body = std::move(answer->text);
}

bool Forwarder::tell_refused_writes(ByteView saved) {
  std::unique_lock lock(mutex_);
  const std::weak_ptr<Session> session = with_primary_;
  lock.unlock();
  if (session.expired()) return false;
  tell(session, {.kind = ToPrimary::Kind::refused_writes, .body = std::string(as_text(saved))});
  return true;
}

void Forwarder::tell(const std::weak_ptr<Session>& session, ToPrimary news) {
  if (const std::scoped_lock lock(mutex_); const std::shared_ptr<Session> open = session.lock()) {
    if (!news.has_hung_up) open->watches.erase(news.id);
    open->unsent.push_back(std::move(news));
  }
  wake_();
}

std::shared_ptr<AnswerWatch> Forwarder::watch_answer(const std::weak_ptr<Session>& session, RequestId id) {
  auto watch = std::make_shared<AnswerWatch>();
  watch->on_end = [this, session, id](AnswerWatch::Outcome outcome) {
    tell(session, {kind_of(outcome), id});
  };
  if (const std::scoped_lock lock(mutex_); const std::shared_ptr<Session> open = session.lock())
    open->watches[id] = watch;
  return watch;
}

void Forwarder::end_session(Way& way) {
  if (!way.session) return;
  for (auto& [id, answer] : way.session->unanswered) answer.set_value(std::nullopt);
  way.session.reset();
}

Forwarder::Way& Forwarder::way_of(ConnectionId connection) {
  return std::ranges::find_if(ways_, [&](const auto& entry) { return entry.second.link.owns(connection); })
      ->second;
}

void Forwarder::on_connected(ConnectionId connection, const Peer& /*peer*/, Micros now) {
  const std::scoped_lock lock(mutex_);
  Way& way = way_of(connection);
  way.link.on_connected(connection, now);
  way.session = std::make_shared<Session>();
}

void Forwarder::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  const std::scoped_lock lock(mutex_);
  Way& way = way_of(connection);
  forwarding::receive<FromPrimary>(way.link, bytes, now,
                                   [&](FromPrimary message) { take(*way.session, std::move(message)); });
  if (!way.link.connected()) end_session(way);
}

void Forwarder::take(Session& session, FromPrimary message) {
  if (message.kind != FromPrimary::Kind::asks_for_arrival) {
    auto awaited = session.unanswered.extract(message.id);
    require_format(!awaited.empty(), "an answer has no request");
    return awaited.mapped().set_value(std::move(message));
  }
  const auto found = session.watches.find(message.id);
  const std::shared_ptr<AnswerWatch> watch = found == session.watches.end() ? nullptr : found->second.lock();
  const bool has_arrived = watch && watch->has_arrived();
  session.unsent.push_back(
      {has_arrived ? ToPrimary::Kind::has_arrived : ToPrimary::Kind::has_not_arrived, message.id});
}

void Forwarder::on_closed(ConnectionId connection, Micros now) {
  const std::scoped_lock lock(mutex_);
  Way& way = way_of(connection);
  way.link.on_closed(now);
  end_session(way);
}

Micros Forwarder::poll(Micros now) {
  const std::optional<Primary> primary = find_primary_();
  const std::scoped_lock lock(mutex_);
  for (auto& [name, way] : ways_) {
    if (!way.session) continue;
    if (now >= way.session->next_tick) {
      way.session->unsent.push_back({ToPrimary::Kind::tick});
      way.session->next_tick = now + tick_gap;
    }
    for (ToPrimary& message : std::exchange(way.session->unsent, {})) {
      message.sent_at = now;
      forwarding::send(way.link, message, now);
    }
  }
  with_primary_.reset();
  unproved_ = primary ? primary->unproved : SegmentNames();
  if (!primary) return never;
  const journal::HostName& host = primary->host;
  expects_primary_until_ = now + time_to_take_over;
  if (!ways_.contains(host))
    ways_.emplace(host, Way{{transport_, {Peer::Role::source, host}, true, forwarding::link_limits}});
  Way& way = ways_.at(host);
  way.link.maintain(now);
  with_primary_ = way.session;
  return way.link.connected() ? now + tick_gap : now + forwarding::link_limits.redial_delay;
}

}  // namespace grove::gateway
