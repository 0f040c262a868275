#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "clients/send/entry_parser.h"

namespace grove::send {

// Reads and parses on a thread of its own, so that waiting for input never stops the connections.
class BatchReader {
 public:
  // About a million readings. Each turn of the loop costs a message on every connection, so turns must be
  // large.
  static constexpr std::size_t max_queued_batches = 128;

  // `on_ready` runs on that thread when take() has something again. The parser is the thread's from now on.
  BatchReader(EntryParser& parser, InputFile& input, std::function<void()> on_ready);

  // Never waits. The last batch says Then::end.
  std::optional<Batch> take();

 private:
  void run(const std::stop_token& stop);
  void await_input(bool timed, const std::stop_token& stop);
  void push(Batch batch, const std::stop_token& stop);

  EntryParser& parser_;
  InputFile& input_;
  std::function<void()> on_ready_;
  std::mutex mutex_;
  std::condition_variable_any has_room_;
  std::deque<Batch> queue_;
  std::jthread thread_;
};

}  // namespace grove::send
