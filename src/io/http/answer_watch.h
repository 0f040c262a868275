#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "base/units.h"

namespace grove {

// Tells a handler what became of its answer, as far as TCP shows it. A client that closes its socket with an
// answer unread, or before that comes, resets the connection. Thread-safe.
class AnswerWatch {
 public:
  // The connection's thread calls this once.
  std::function<void(bool was_read)> on_end;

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
  // The socket must outlive it.
  explicit WatchedAnswers(int socket) : socket_(socket) {}

  bool empty() const { return answers_.empty(); }
  void add(std::shared_ptr<AnswerWatch> watch) { answers_.push_back({std::move(watch)}); }
  // Of the last one.
  void note_sent(Micros now);
  // For those that were sent before that time.
  void end(bool were_read, Micros sent_before = never);
  // Waits for the client's machine to acknowledge all of them. False if it does not, or resets.
  bool await_arrival(Micros deadline) const;

 private:
  struct Answer {
    std::shared_ptr<AnswerWatch> watch;
    Micros sent_at = 0;
  };

  int socket_;
  std::deque<Answer> answers_;
};

}  // namespace grove
