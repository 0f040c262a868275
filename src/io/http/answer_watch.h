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

// Tells a handler what became of its answer, as far as TCP shows it. Thread-safe.
class AnswerWatch {
 public:
  enum class Outcome : std::uint8_t { read, unread, unknown };

  // The connection's thread calls this once.
  std::function<void(Outcome)> on_end;

  // Whether the client's machine has the answer, and the connection still stands. False after on_end.
  bool has_arrived() const;

 private:
  friend class WatchedAnswers;

  void set_socket(int socket);

  mutable std::mutex mutex_;
  int socket_ = -1;
};

// The watched answers of one connection, for its thread.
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
  // They pass for read if the client's machine acknowledges all of them by then.
  Outcome await_arrival(Micros deadline) const;
  bool can_look_at_client();
  // Ends them if the client is on this machine, and has read them.
  void look_at_client();
  // A client resets a connection if it closes it with an answer unread. But some, such as HAProxy, always do.
  Outcome after_reset(Micros now) const;

 private:
  struct Answer {
    std::shared_ptr<AnswerWatch> watch;
    bool was_abandoned = false;  // The client had hung up before it was sent.
    Micros sent_at = 0;
    bool was_seen_unread = false;
  };

  int socket_;
  std::optional<bool> can_look_;
  std::deque<Answer> answers_;
};

}  // namespace grove
