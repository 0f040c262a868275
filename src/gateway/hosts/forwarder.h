#pragma once

#include <atomic>
#include <future>
#include <map>

#include "gateway/hosts/forwarding.h"
#include "gateway/hosts/segment_keys.h"
#include "io/http/http_message.h"
#include "io/http/quota.h"
#include "protocol/rosters/roster.h"

namespace grove::gateway {

// Passes HTTP requests to the primary, and tells it what becomes of its answers.
// It must outlive the clients' connections.
class Forwarder final : public Machine {
 public:
  static constexpr Micros time_to_take_over = 4 * second;

  struct Primary {
    journal::HostName host;
    SegmentNames unproved;  // The segments of this host whose keys it has not proved.
  };
  // Called from poll(). Nothing unless this host follows one.
  using FindPrimary = std::function<std::optional<Primary>()>;

  // Keeps the transport. `wake` has it polled soon, and is called from any thread.
  Forwarder(Transport& transport, FindPrimary find_primary, std::function<void()> wake)
      : transport_(transport), find_primary_(std::move(find_primary)), wake_(std::move(wake)) {}

  // These are thread-safe.
  bool has_primary() const;
  // No readings of these segments may be forwarded.
  SegmentNames unproved_segments() const;
  // It has lately followed one, so it may soon have one again, or be one.
  bool expects_primary() const;
  // Answers or throws as the primary's handler does. If the primary is lost, it throws a 503, and the request
  // may have had its effect.
  void forward(const HttpRequest& request, HttpResponse& response);
  // False if it has no primary to tell.
  bool tell_refused_writes(ByteView saved);
  // For a stop: no wait for an answer lasts beyond this time, even if no poll follows.
  void give_up_at(Micros time) { deadline_ = std::min(time, deadline_.load()); }

  void on_connected(ConnectionId connection, const Peer& peer, Micros now) override;
  void on_bytes(ConnectionId connection, ByteView bytes, Micros now) override;
  void on_closed(ConnectionId connection, Micros now) override;
  Micros poll(Micros now) override;

 private:
  using RequestId = forwarding::RequestId;

  // What ends with one connection.
  struct Session {
    Micros next_tick = 0;
    std::vector<forwarding::ToPrimary> unsent;
    std::map<RequestId, std::promise<std::optional<forwarding::FromPrimary>>> unanswered;
    std::map<RequestId, std::weak_ptr<AnswerWatch>> watches;
  };
  // To a host that is the primary, or has been.
  struct Way {
    PeerLink link;
    std::shared_ptr<Session> session;
  };

  void tell(const std::weak_ptr<Session>& session, forwarding::ToPrimary news);
  std::shared_ptr<AnswerWatch> watch_answer(const std::weak_ptr<Session>& session, RequestId id);
  Way& way_of(ConnectionId connection);
  static void take(Session& session, forwarding::FromPrimary message);
  static void end_session(Way& way);

  Transport& transport_;
  const FindPrimary find_primary_;
  const std::function<void()> wake_;
  Quota bytes_under_way_{forwarding::max_bytes_under_way};
  std::atomic<Micros> deadline_ = never;
  std::atomic<Micros> expects_primary_until_ = 0;

  mutable std::mutex mutex_;
  std::map<journal::HostName, Way> ways_;
  std::weak_ptr<Session> with_primary_;
  SegmentNames unproved_;
  RequestId last_id_ = 0;
};

}  // namespace grove::gateway
