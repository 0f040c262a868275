#include "io/http/http_session.h"

#include <absl/strings/match.h>
#include <fmt/compile.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "io/http/request_body.h"
#include "io/http/url.h"
#include "io/net/event_loop.h"

namespace grove {
namespace {

constexpr Micros evicted = never - 1;
constexpr Micros acknowledgment_time = second;
constexpr Micros look_period = 50 * millisecond;
constexpr std::size_t usual_head_bytes = 256;

// Otherwise `wildcards` holds nothing of use.
bool path_fits(std::string_view pattern, std::string_view path, std::vector<std::string>& wildcards) {
  wildcards.clear();
  if (pattern == "*") return true;
  for (std::size_t star = 0; (star = pattern.find('*')) != std::string_view::npos;) {
    if (!path.starts_with(pattern.substr(0, star))) return false;
    pattern.remove_prefix(star + 1);
    path.remove_prefix(star);
    path.remove_prefix(wildcards.emplace_back(path.substr(0, path.find('/'))).size());
  }
  return path == pattern;
}

const HttpRoute& find_route(const HttpService& service, HttpRequest& request, HttpResponse& response) {
  const std::string_view method = request.method == "HEAD" ? "GET" : std::string_view(request.method);
  std::vector<std::string_view> allowed;
  for (const HttpRoute& route : service.routes) {
    if (!path_fits(route.path, request.path, request.wildcards)) continue;
    if (route.method == method) return route;
    if (route.path != "*") allowed.push_back(route.method);
  }
  if (allowed.empty()) throw HttpError(404, "no such path");
  response.set_header("Allow", fmt::to_string(fmt::join(allowed, ", ")));
  throw HttpError(405, fmt::format("this path takes only {}", fmt::join(allowed, " and ")));
}

}  // namespace

HttpSession::HttpSession(Descriptor socket, Shared& shared)
    : shared_(shared),
      secrets_(shared.secrets),
      limits_(shared.service.limits),
      socket_(std::move(socket), cancellation_.get_token()),
      reader_(socket_),
      idle_since_(EventLoop::now()) {
  socket_.run_large_writes_with(shared.service.run_large_write);
}

void HttpSession::run() { watched_.end(serve_all()); }

AnswerWatch::Outcome HttpSession::serve_all() try {
  if (secrets_->tls) SSL_set_accept_state(&socket_.start_tls(*secrets_->tls));
  bool goes_on = true;
  for (Micros patience = limits_.stall; goes_on && await_request(patience); patience = limits_.idle) {
    goes_on = serve_next();
    idle_since_ = EventLoop::now();
  }
  if (watched_.empty() && goes_on) return AnswerWatch::Outcome::read;
  if (watched_.empty()) socket_.end_tls();
  shutdown(descriptor(), SHUT_WR);
  watch_answers();
  if (!socket_.linger(EventLoop::now() + (watched_.empty() ? limits_.stall : limits_.idle)))
    return AnswerWatch::Outcome::unknown;
  return watched_.await_hangup(EventLoop::now() + acknowledgment_time);
} catch (const ConnectionLost& error) {
  // Anyone who reaches the port can cause this, at any rate.
  spdlog::debug("an HTTP connection ended: {}", error.what());
  return AnswerWatch::Outcome::unknown;
} catch (const std::exception& error) {
  spdlog::error("an HTTP connection failed: {}", error.what());
  return AnswerWatch::Outcome::unknown;
}

// Until the client's next sign, for a while.
void HttpSession::watch_answers() {
  const Micros deadline = EventLoop::now() + limits_.stall;
  while (!watched_.empty() && !reader_.has_unread_bytes() && EventLoop::now() < deadline &&
         !socket_.has_input(EventLoop::now() + look_period))
    watched_.look_at_client();
}

bool HttpSession::await_request(Micros patience) {
  const Micros now = EventLoop::now();
  watch_answers();
  if (!reader_.await_message(now + patience)) return false;
  watched_.end(AnswerWatch::Outcome::read, has_asked_ahead_ ? now - limits_.stall : never);
  return true;
}

void HttpSession::evict() {
  Micros since = idle_since_;
  if (since != never && idle_since_.compare_exchange_strong(since, evicted))
    shutdown(descriptor(), SHUT_RDWR);
}

void HttpSession::stop() {
  is_stopped_ = true;
  cancel();
  shutdown(descriptor(), SHUT_RD);
}

bool HttpSession::serve_next() {
  HttpHead head;
  try {
    head = reader_.read_head(EventLoop::now() + limits_.stall);
  } catch (const std::exception&) {
    HttpResponse response;
    describe_failure({}, response);
    return send({}, response);
  }
  // A request that could not be answered must have no effect, as its client will send it again.
  return idle_since_.exchange(never) != evicted && answer(std::move(head));
}

bool HttpSession::answer(HttpHead head) {
  HttpRequest request{
      .method = head.method, .headers = std::move(head.headers), .cancellation = cancellation_.get_token()};
  Quota::Share query(shared_.queries);  // Until its answer has left memory.
  HttpResponse response;
  try {
    handle(head, request, query, response);
  } catch (const std::exception&) {
    describe_failure(request, response);
    // The rest of a refused request must not pass for the next one.
    head.keeps_alive = head.keeps_alive && reader_.is_message_whole() && !reader_.has_unread_bytes();
  }
  if (response.watch) watched_.add(response.watch);
  has_asked_ahead_ = !watched_.empty() && (reader_.has_unread_bytes() || socket_.has_input(0));
  // Such a client shows that it has read the answer by hanging up at once. A later reset would show nothing.
  if (response.watch && !has_asked_ahead_ && !watched_.can_look_at_client()) head.keeps_alive = false;
  if (response.watch && !head.keeps_alive) watched_.send_next_with_end();
  const bool goes_on = send(head, response);
  if (response.watch) watched_.note_sent(EventLoop::now());
  return goes_on;
}

void HttpSession::handle(const HttpHead& head, HttpRequest& request, Quota::Share& query,
                         HttpResponse& response) {
  const HttpService& service = shared_.service;
  parse_target(head.target, request);
  const HttpRoute& route = find_route(service, request, response);
  secrets_->access.admit(request, route.access,
                         service.find_login ? service.find_login(request) : std::nullopt);
  if (route.admit_body && !reader_.is_message_whole()) route.admit_body(request);

  RequestBody body(head, request, route, shared_.body_bytes);
  if (!reader_.is_message_whole()) {
    if (head.knows_chunks && absl::EqualsIgnoreCase(std::string(request.header("Expect")), "100-continue")) {
      socket_.write({"HTTP/1.1 100 Continue\r\n\r\n"}, limits_.stall);
    }
    request.body = body.read(reader_, limits_);
    request.received_at = last_received_at(descriptor());
    if (has_hung_up(descriptor())) cancel();  // The server's own thread may see that too late.
  } else if (route.max_body_bytes != 0 && !head.content_length && reader_.has_unread_bytes()) {
    throw HttpError(411, "a body needs Content-Length or chunks");
  }

  // The kernel goes on delivering after stop(), and the token may have been revoked since it was checked.
  if (is_stopped_) throw HttpError(503, "this connection is closing; try again");

  if (route.is_query && !query.try_take_for(limited_token_of(request), 1))
    throw HttpError(503, "too many queries are in progress; try again");
  route.handler(request, response);
}

// For the exception that is being handled.
void HttpSession::describe_failure(const HttpRequest& request, HttpResponse& response) const {
  const auto describe = [&](int status, std::string_view message) {
    response.status = status;
    response.stream = nullptr;
    response.body.clear();
    response.shared_body.reset();
    std::erase_if(response.headers, [](const auto& header) { return header.first == "Content-Type"; });
    if (status == 401) response.set_header("WWW-Authenticate", "Bearer");
    shared_.service.write_error(request, message, response);
  };
  try {
    throw;
  } catch (const TimedOut&) {
    describe(408, "the request came too slowly");
  } catch (const ConnectionLost&) {
    throw;
  } catch (const Cancelled& error) {
    describe(503, error.what());
  } catch (const HttpError& error) {
    // A server that stops cuts requests short, and 400 would tell their senders not to try again.
    describe(error.status == 400 && is_stopped_ ? 503 : error.status, error.what());
  } catch (const UserError& error) {
    describe(400, error.what());
  } catch (const std::exception& error) {
    spdlog::error("an HTTP request failed: {}", error.what());
    describe(500, error.what());
  }
}

bool HttpSession::send(const HttpHead& asked, const HttpResponse& response) {
  const std::string_view body = response.shared_body ? *response.shared_body : response.body;
  const bool has_body = response.status != 204 && response.status != 304;
  const bool goes_on = asked.keeps_alive && !is_stopped_ && !shared_.sheds_connections &&
                       (asked.knows_chunks || !response.stream);
  std::string head;
  head.reserve(usual_head_bytes);
  fmt::format_to(std::back_inserter(head), FMT_COMPILE("HTTP/1.1 {} {}\r\nConnection: {}\r\n"),
                 response.status, reason_phrase(response.status), goes_on ? "keep-alive" : "close");
  append_headers(shared_.service.headers, head);
  append_headers(response.headers, head);
  if (has_body) head += "X-Content-Type-Options: nosniff\r\n";
  if (!response.stream && has_body) head += fmt::format(FMT_COMPILE("Content-Length: {}\r\n"), body.size());
  if (response.stream && asked.knows_chunks) head += "Transfer-Encoding: chunked\r\n";
  head += "Cache-Control: no-store\r\n\r\n";

  const bool sends_body = has_body && asked.method != "HEAD";
  socket_.write({head, sends_body ? body : std::string_view()}, limits_.stall);
  return (!sends_body || !response.stream || send_stream(response, asked.knows_chunks)) && goes_on;
}

// Returns whether it ended well. If not, the last chunk is left out, so that the reader knows.
bool HttpSession::send_stream(const HttpResponse& response, bool in_chunks) try {
  bool is_open = true;
  response.stream([&](std::string_view bytes) {
    is_open = is_open && !cancellation_.stop_requested();
    if (!is_open || bytes.empty()) return is_open;
    try {
      const std::string size = in_chunks ? fmt::format(FMT_COMPILE("{:x}\r\n"), bytes.size()) : "";
      socket_.write({size, bytes, in_chunks ? "\r\n" : ""}, limits_.stall);
    } catch (const ConnectionLost& error) {
      spdlog::debug("the reader of an HTTP stream left: {}", error.what());
      is_open = false;
    }
    return is_open;
  });
  if (!is_open || cancellation_.stop_requested()) return false;
  if (in_chunks) socket_.write({"0\r\n\r\n"}, limits_.stall);
  return true;
} catch (const Cancelled&) {
  return false;
} catch (const ConnectionLost&) {
  throw;
} catch (const std::exception& error) {
  spdlog::warn("an HTTP stream broke off: {}", error.what());
  return false;
}

}  // namespace grove
