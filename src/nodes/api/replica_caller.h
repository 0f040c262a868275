#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/http/http_client.h"
#include "nodes/api/api_client.h"

namespace grove {

// Makes HTTP requests to whichever replica can answer.
class ReplicaCaller {
 public:
  using Clock = std::chrono::steady_clock;
  // Takes part of a successful answer. Returns whether it wants more.
  using Receiver = std::function<bool(std::string_view)>;

  struct Request {
    std::string path;
    QueryParameters query;
    std::optional<std::string> body;  // With one, the request is a POST.
    // Healthy replicas say something well within this.
    std::chrono::milliseconds silence{2500};
    std::chrono::milliseconds wait{0};  // That the replica makes on purpose. It uses up no patience.
    // Its connection is kept for the next such request. It may arrive twice, so that must do no harm.
    bool is_routine = false;
  };

  ReplicaCaller(ApiAddresses addresses, std::chrono::milliseconds patience);

  // Calls `attempt` with one replica after another until it returns true.
  void retry(const std::function<bool()>& attempt, std::chrono::milliseconds wait = {});
  // The whole answer of the first replica that gives one.
  std::string fetch(const Request& request);

  // These ask only the current replica. They throw UserError if every replica would refuse.
  bool stream_once(const Request& request, const Receiver& receiver);
  std::optional<std::string> fetch_once(const Request& request);

  // How long to wait on a replica that should speak several times a second. It doubles each time that all
  // have been silent, since then the work is slow, or the network is.
  std::chrono::milliseconds brief_silence() const;

  // Patience starts again.
  void note_progress();
  // Says why the current replica's answer will not do.
  void note_failure(std::string reason) { failures_[current_] = std::move(reason); }

  std::size_t replica_count() const { return failures_.size(); }
  void turn_to_next() { current_ = (current_ + 1) % replica_count(); }

 private:
  // Returns once the head of the answer has come.
  std::unique_ptr<HttpCall> ask(const Request& request);

  ApiAddresses addresses_;
  std::chrono::milliseconds patience_;
  std::vector<std::string> failures_;                  // By replica.
  std::vector<std::unique_ptr<HttpCall>> kept_calls_;  // Likewise. Null where no connection is kept.
  std::size_t current_ = 0;
  std::size_t failed_attempts_ = 0;
  std::size_t unanswered_attempts_ = 0;
  Clock::time_point last_progress_;
};

}  // namespace grove
