#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/units.h"

namespace grove {

// When the TCP socket last received data, even if the process was frozen then.
Micros last_received_at(int socket);
bool has_hung_up(int socket);

// Tells a handler what became of its answer, as far as TCP shows it. Thread-safe.
class AnswerWatch {
 public:
  enum class Outcome : std::uint8_t { read, unknown };

  // The connection's thread calls this once.
  std::function<void(Outcome)> on_end;

  // Whether a client on this machine is seen to have read the answer, or one elsewhere has got it too soon to
  // have given up. False after on_end.
  bool has_arrived() const;

 private:
  friend class WatchedAnswers;

  void set_socket(int socket, bool is_prompt = false);

  mutable std::mutex mutex_;
  int socket_ = -1;
  bool is_prompt_ = false;  // Only for a client elsewhere.
};

// The watched answers of one connection, for its thread. A client that closes it with an answer unread resets
// it, so a reset never shows that one was read.
class WatchedAnswers {
 public:
  using Outcome = AnswerWatch::Outcome;

  // The socket must outlive it.
  explicit WatchedAnswers(int socket) : socket_(socket) {}

  bool empty() const { return answers_.empty(); }
  // Before it is sent.
  void add(std::shared_ptr<AnswerWatch> watch);
  // Of the last one.
  void note_sent(Micros now);
  // For those that were sent before that time.
  void end(Outcome outcome, Micros sent_before = never);
  // The next answer leaves together with the connection's end. A client that resets by habit once it has an
  // answer, as HAProxy does, then hangs up in order.
  void send_next_with_end() const;
  // After this side's end. They pass for read if the client hangs up in order by then.
  Outcome await_hangup(Micros deadline) const;
  bool can_look_at_client();
  // Ends them if the client is on this machine, and has read them.
  void look_at_client();

 private:
  struct Answer {
    std::shared_ptr<AnswerWatch> watch;
    Micros sent_at = 0;
  };

  int socket_;
  std::optional<bool> can_look_;
  std::deque<Answer> answers_;
};

}  // namespace grove
