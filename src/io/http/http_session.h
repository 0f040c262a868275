#pragma once

#include <atomic>

#include "io/http/access_check.h"
#include "io/http/answer_watch.h"
#include "io/http/http_reader.h"
#include "io/http/http_route.h"
#include "io/http/quota.h"

namespace grove {

// Answers the requests of one connection, on the thread that calls run(). So nothing passes between threads
// on the way from a request to its answer.
class HttpSession {
 public:
  // What a reload replaces.
  struct Secrets {
    AccessCheck access;
    std::shared_ptr<SSL_CTX> tls;       // May be none.
    std::shared_ptr<SSL_CTX> site_tls;  // Likewise. `tls` turns clients over to it.
  };
  // What all sessions of a server use.
  struct Shared {
    HttpService service;
    std::shared_ptr<const Secrets> secrets;  // For new sessions. Only the thread that accepts them uses it.
    Quota queries{service.limits.queries};
    Quota body_bytes{service.limits.body_bytes};
    // While set, no connection is kept for another request.
    std::atomic<bool> sheds_connections = false;
  };

  HttpSession(Descriptor socket, Shared& shared);

  // Returns when the connection should close.
  void run();

  // The rest is for other threads.
  int descriptor() const { return socket_.descriptor(); }
  // Since when it has waited for a request's whole head, or `never` while it serves one.
  Micros idle_since() const { return idle_since_; }
  // Makes run() return, unless a request has come meanwhile.
  void evict();
  // Nobody waits for the answer any more.
  void cancel() { cancellation_.request_stop(); }
  // Cancels, and reads no more. A handler that finishes its work is still answered.
  void stop();

 private:
  // Returns what has become of the last watched answers.
  AnswerWatch::Outcome serve_all();
  void watch_answers();
  bool await_request(Micros patience);
  // Returns whether the connection can take another request.
  bool serve_next();
  bool answer(HttpHead head);
  void handle(const HttpHead& head, HttpRequest& request, Quota::Share& query, HttpResponse& response);
  void describe_failure(const HttpRequest& request, HttpResponse& response) const;
  bool send(const HttpHead& asked, const HttpResponse& response);
  bool send_stream(const HttpResponse& response, bool in_chunks);

  Shared& shared_;
  const std::shared_ptr<const Secrets> secrets_;
  const HttpLimits& limits_;
  std::stop_source cancellation_;
  HttpSocket socket_;
  RequestReader reader_;
  WatchedAnswers watched_{socket_.descriptor()};
  bool has_asked_ahead_ = false;  // The next request was there before the last watched answer went out.
  std::atomic<Micros> idle_since_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace grove
