#pragma once

#include <atomic>
#include <map>

#include "gateway/hosts/forwarding.h"
#include "gateway/hosts/handler_threads.h"
#include "gateway/hosts/remote_client.h"
#include "io/http/http_message.h"
#include "io/http/quota.h"

namespace grove::gateway {

// Answers the requests that other hosts' Forwarders pass on, each on a thread of its own.
class ForwardedRequests final : public Machine {
 public:
  // A request has only its path, parameters and body. An answer's watch ends on the loop's thread.
  using Handler = std::function<void(const HttpRequest&, HttpResponse&, const RemoteClient&)>;

  // Keeps the transport. `wake` has it polled soon, and is called from any thread.
  ForwardedRequests(Transport& transport, Handler handler, std::function<void()> wake)
      : transport_(transport), handler_(std::move(handler)), wake_(std::move(wake)) {}
  // For what a Forwarder's tell_refused_writes() is given. It may throw MalformedInput.
  void on_refused_writes(std::function<void(ByteView)> hear) { hear_refused_writes_ = std::move(hear); }
  // Waits for the handlers.
  ~ForwardedRequests() override;

  // Until a poll has sent their answers.
  std::size_t unanswered_count() const { return unanswered_count_; }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  using RequestId = forwarding::RequestId;

  // What the other host has seen of the client's socket.
  struct Arrival {
    std::atomic<Micros> seen_after = 0;
    std::atomic<Micros> asked_at = never;  // Until it replies.
  };
  // From a request until its answer, or the end of that answer's watch.
  struct Open {
    std::shared_ptr<Arrival> arrival = std::make_shared<Arrival>();
    std::stop_source is_gone;
    std::shared_ptr<AnswerWatch> watch;
  };
  struct Caller {
    PeerLink link;
    std::map<RequestId, Open> open;
    forwarding::ClockOffset clock;
  };
  struct Unsent {
    ConnectionId connection = 0;
    forwarding::FromPrimary message;
    std::shared_ptr<AnswerWatch> watch;
  };

  void start(ConnectionId connection, Caller& caller, forwarding::ToPrimary request);
  static void take_news(Caller& caller, const forwarding::ToPrimary& news);
  Unsent answer(ConnectionId connection, forwarding::ToPrimary message, const RemoteClient& client) const;
  void queue(Unsent unsent);

  std::function<void(ByteView)> hear_refused_writes_ = [](ByteView) {};
  Transport& transport_;
  const Handler handler_;
  const std::function<void()> wake_;
  // Enough for a backup, spares, and what their earlier connections have left.
  Quota bytes_under_way_{8 * forwarding::max_bytes_under_way};
  std::map<ConnectionId, Caller> callers_;
  std::mutex mutex_;
  std::vector<Unsent> unsent_;
  std::size_t unanswered_count_ = 0;
  HandlerThreads handlers_;
};

}  // namespace grove::gateway
