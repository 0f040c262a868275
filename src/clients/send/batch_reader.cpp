#include "clients/send/batch_reader.h"

namespace grove::send {
namespace {

constexpr std::chrono::milliseconds brief_pause{20};
constexpr std::chrono::milliseconds long_pause{250};
constexpr std::chrono::milliseconds stop_check_interval{100};

}  // namespace

BatchReader::BatchReader(EntryParser& parser, InputFile& input, std::function<void()> on_ready)
    : parser_(parser),
      input_(input),
      on_ready_(std::move(on_ready)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::optional<Batch> BatchReader::take() {
  const std::scoped_lock lock(mutex_);
  if (queue_.empty()) return std::nullopt;
  Batch batch = std::move(queue_.front());
  queue_.pop_front();
  has_room_.notify_one();
  return batch;
}

void BatchReader::run(const std::stop_token& stop) {
  bool timed = false;
  std::size_t usual_size = 0;
  for (bool ended = false; !ended;) {
    await_input(timed, stop);
    if (stop.stop_requested()) return;
    Batch batch;
    batch.entries.reserve(usual_size + usual_size / 8);
    try {
      parser_.read(batch, EntryParser::Pass::full);
    } catch (const std::exception& error) {
      batch.failure = error.what();
      batch.then = Batch::Then::end;
    }
    timed = batch.timed;
    usual_size = batch.entries.size();
    ended = batch.then == Batch::Then::end;
    push(std::move(batch), stop);
  }
}

void BatchReader::await_input(bool timed, const std::stop_token& stop) {
  // A writer that stops within a row has only filled its buffer, and is not waiting for verdicts.
  if (!parser_.within_row() && !input_.ready_within(brief_pause)) {
    push({.timed = timed, .then = Batch::Then::brief_pause}, stop);
    if (!input_.ready_within(long_pause - brief_pause))
      push({.timed = timed, .then = Batch::Then::long_pause}, stop);
  }
  while (!stop.stop_requested() && !input_.ready_within(stop_check_interval)) {
  }
}

void BatchReader::push(Batch batch, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (!has_room_.wait(lock, stop, [&] { return queue_.size() < max_queued_batches; })) return;
  queue_.push_back(std::move(batch));
  if (queue_.size() == 1) on_ready_();
}

}  // namespace grove::send
