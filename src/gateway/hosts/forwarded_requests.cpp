#include "gateway/hosts/forwarded_requests.h"

#include "io/net/event_loop.h"

namespace grove::gateway {
namespace {

using forwarding::FromPrimary;
using forwarding::ToPrimary;
using Outcome = AnswerWatch::Outcome;

Outcome outcome_of(ToPrimary::Kind kind) {
  return kind == ToPrimary::Kind::read ? Outcome::read : Outcome::unknown;
}

int status_of(const std::exception& error) {
  if (const auto* const stated = dynamic_cast<const HttpError*>(&error)) return stated->status;
  return dynamic_cast<const UserError*>(&error) != nullptr ? 400 : 500;
}

}  // namespace

ForwardedRequests::~ForwardedRequests() {
  for (auto& [connection, caller] : callers_) {
    for (auto& [id, open] : caller.open) open.is_gone.request_stop();
  }
}

void ForwardedRequests::on_connected(ConnectionId connection, const Peer& peer, Micros now) {
  Caller caller{{transport_, peer, false, forwarding::link_limits}};
  caller.link.on_connected(connection, now);
  callers_.emplace(connection, std::move(caller));
}

void ForwardedRequests::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  Caller& caller = callers_.at(connection);
  forwarding::receive<ToPrimary>(caller.link, bytes, now, [&](ToPrimary message) {
    caller.clock.note(message.sent_at, now);
    if (message.kind == ToPrimary::Kind::tick && !message.has_hung_up) return;
    if (message.kind == ToPrimary::Kind::refused_writes) return hear_refused_writes_(as_bytes(message.body));
    if (message.kind != ToPrimary::Kind::request) return take_news(caller, message);
    message.received_at = caller.clock.own_time(std::min(message.received_at, message.sent_at));
    start(connection, caller, std::move(message));
  });
  if (!caller.link.connected()) on_closed(connection, now);
}

void ForwardedRequests::on_closed(ConnectionId connection, Micros /*now*/) {
  auto caller = callers_.extract(connection);
  for (auto& [id, open] : caller.mapped().open) {
    open.is_gone.request_stop();
    if (open.watch) open.watch->on_end(Outcome::unknown);
  }
}

void ForwardedRequests::start(ConnectionId connection, Caller& caller, ToPrimary request) {
  auto turn = std::make_unique<Quota::Share>(bytes_under_way_);
  require_format(turn->try_take(forwarding::weight_of(request.body)), "too many requests are under way");
  const auto [open, is_new] = caller.open.try_emplace(request.id);
  require_format(is_new, "two requests have one number");
  if (request.has_hung_up) open->second.is_gone.request_stop();
  const auto has_arrived = [this, connection, id = request.id, arrival = open->second.arrival](Micros since) {
    if (arrival->seen_after > since) return true;
    if (Micros unasked = never; arrival->asked_at.compare_exchange_strong(unasked, EventLoop::now()))
      queue({connection, {FromPrimary::Kind::asks_for_arrival, id}});
    return false;
  };
  auto work = [this, connection, request = std::move(request), turn = std::move(turn),
               client = RemoteClient{open->second.is_gone.get_token(), has_arrived}]() mutable {
    Unsent unsent = answer(connection, std::move(request), client);
    turn.reset();
    queue(std::move(unsent));
  };
  ++unanswered_count_;
  handlers_.run(std::packaged_task<void()>(std::move(work)));
}

void ForwardedRequests::take_news(Caller& caller, const ToPrimary& news) {
  const auto open = caller.open.find(news.id);
  if (open == caller.open.end()) return;  // A question has crossed its end.
  if (news.has_hung_up) {
    open->second.is_gone.request_stop();
  } else if (news.kind == ToPrimary::Kind::has_arrived || news.kind == ToPrimary::Kind::has_not_arrived) {
    Arrival& arrival = *open->second.arrival;
    require_format(arrival.asked_at != never, "it answers no question");
    if (news.kind == ToPrimary::Kind::has_arrived) arrival.seen_after = arrival.asked_at.load();
    arrival.asked_at = never;
  } else {
    require_format(open->second.watch != nullptr, "it tells of an answer that is not watched");
    caller.open.extract(open).mapped().watch->on_end(outcome_of(news.kind));
  }
}

ForwardedRequests::Unsent ForwardedRequests::answer(ConnectionId connection, ToPrimary message,
                                                    const RemoteClient& client) const {
  HttpRequest request{
      .path = std::move(message.path), .body = std::move(message.body), .received_at = message.received_at};
  for (auto& [name, value] : message.params) request.params.emplace(std::move(name), std::move(value));
  HttpResponse response;
  FromPrimary answer{FromPrimary::Kind::error, message.id};
  try {
    handler_(request, response, client);
    answer.kind = FromPrimary::Kind::answer;
    answer.text = std::move(response.body);
  } catch (const std::exception& error) {
    response.status = status_of(error);
    answer.text = error.what();
  }
  answer.status = static_cast<std::uint16_t>(response.status);
  for (auto& [name, value] : response.headers) answer.headers.push_back({std::move(name), std::move(value)});
  answer.is_watched = response.watch != nullptr;
  return {connection, std::move(answer), std::move(response.watch)};
}

void ForwardedRequests::queue(Unsent unsent) {
  {
    const std::scoped_lock lock(mutex_);
    unsent_.push_back(std::move(unsent));
  }
  wake_();
}

Micros ForwardedRequests::poll(Micros now) {
  std::vector<Unsent> all;
  {
    const std::scoped_lock lock(mutex_);
    all.swap(unsent_);
  }
  for (const Unsent& unsent : all) {
    const bool is_answer = unsent.message.kind != FromPrimary::Kind::asks_for_arrival;
    if (is_answer) --unanswered_count_;
    const auto caller = callers_.find(unsent.connection);
    if (caller == callers_.end()) {
      if (unsent.watch) unsent.watch->on_end(Outcome::unknown);
      continue;
    }
    forwarding::send(caller->second.link, unsent.message, now);
    if (unsent.watch) {
      caller->second.open.at(unsent.message.id).watch = unsent.watch;
    } else if (is_answer) {
      caller->second.open.erase(unsent.message.id);
    }
  }
  return all.empty() ? never : now;  // A write may have waited for these answers.
}

}  // namespace grove::gateway
