#pragma once

#include <sys/types.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "clients/client/coded_steps.h"
#include "clients/python/receipt.h"
#include "grove/client.h"

namespace grove::python {

struct SenderOptions {
  std::size_t max_buffer_bytes = 0;
  LeaseKind lease = LeaseKind::ordinary;
  std::uint64_t token = 0;
  bool token_was_granted = false;
  std::chrono::microseconds patience{};  // For the collector, in the search for a lease from before an edit.
  bool is_replay = false;
};

struct SegmentStatus {
  std::string name;
  bool held = false;
  bool attached = false;
  bool stopped = false;
  bool is_left_out = false;  // Its lease has ended, and the sender goes on without it.
  std::optional<Verdict> stop_reason;
  std::optional<std::string> relay;
  std::string problem;
  bool knows_verdicts = false;  // The collector has told it how far its lease has come.
};

// A feed for each segment, polled by a thread of its own, since Python programs sleep and block freely.
// Rounds reach that thread through a queue, so that those which come during one turn share the next one's
// frames. Any thread may call it. Calls that need the thread throw UserError once it has stopped.
class BackgroundSender {
 public:
  BackgroundSender(const std::filesystem::path& directory, const std::vector<std::string>& sensors,
                   const SenderOptions& options);
  ~BackgroundSender() { stop(); }

  std::size_t size() const { return columns_.size(); }
  std::uint64_t token() const { return token_; }
  // In a forked child the thread is gone and the sockets are the parent's, so nothing may be touched.
  bool is_inherited() const;

  // read(column, feed, sensor) parses that sensor's value with the feed, or gives nothing for a skip.
  template <class Read>
  std::shared_ptr<Receipt> parse(Read read) const;
  bool has_room(const Receipt& receipt) const;
  // Segments without room are refused as overloaded.
  void send(Round round, const std::shared_ptr<Receipt>& receipt);
  void refuse(Receipt& receipt, Verdict verdict) const;
  // By column, those that are known.
  std::vector<std::pair<std::size_t, Verdict>> verdicts(const Receipt& receipt, bool with_saved) const;

  // Returns false, and does nothing, if the round is beyond the horizon.
  bool skip_to(Round round);
  void set_live();
  void say_goodbye();
  // Closes the connections, with no goodbye.
  void stop();

  // What a waiter may care about. Each change of these, of room, or of a receipt to done, is counted.
  struct Standing {
    std::size_t unanswered_receipts = 0;
    bool answered = false;  // Every segment is attached or left out, or another has stopped.
    bool stopped = false;   // Every segment has.
    std::uint64_t changes = 0;
  };
  Standing standing() const;
  // Returns once there were more than `changes`, or the time is up.
  void wait(std::uint64_t changes, std::chrono::microseconds timeout) const;

  std::vector<SegmentStatus> segments();
  // These need a segment that is attached.
  std::chrono::system_clock::time_point start_of(Round round);
  std::optional<Round> first_open_round();

 private:
  struct Network {
    explicit Network(const std::filesystem::path& directory) : client(directory) {}
    Client client;
    std::deque<Feed> feeds;  // By segment.
  };
  // A segment's readings of one round.
  struct Part {
    Round round = 0;
    std::size_t awaited = 0;
    std::shared_ptr<Receipt> receipt;
  };
  struct Segment {
    std::string name;
    std::size_t first_cell = 0;
    std::size_t size = 0;
    std::deque<Part> unanswered;
    bool is_shedding = false;
  };
  // Of readings that no feed sees.
  struct Refusal {
    std::size_t cell = 0;
    Verdict verdict = Verdict::late;
    std::size_t count = 1;
  };
  using Lock = std::unique_lock<std::mutex>;

  void open_segment(const std::string& name, const std::vector<std::string>& sensors,
                    const SenderOptions& options);
  void note_refusals(std::vector<Refusal> refusals) const;
  void require_own() const;
  std::shared_ptr<const Network> network() const;
  template <class Ask>
  auto ask(Ask question);
  bool is_beyond_horizon(Round round, Round allowed_leap);
  // By segment, whether the round is taken though the buffer is full.
  // By segment: the verdict if its buffer is full, or nothing if it takes the round all the same.
  std::vector<std::optional<Verdict>> overflows_of(Round round, const Receipt& receipt);
  // Each run of refused rounds costs a round trip, so one lasts until half of the buffer is free.
  bool is_full(const Segment& segment) const {
    return segment.unanswered.size() * (segment.is_shedding ? 2 : 1) >= max_unanswered_rounds_;
  }
  bool is_left_out(const Feed& feed) const;
  std::vector<SegmentStatus> statuses(const Network& network) const;

  // These need the lock.
  void require_running() const;
  void refuse_segment(Receipt& receipt, std::size_t segment, Verdict verdict) const;

  // These run on the thread.
  void run(Network& network);
  void submit(Network& network, Receipt& receipt, const std::vector<std::size_t>& declined);
  void hear(Segment& segment, Round round, std::span<const std::size_t> sensors, Verdict verdict);

  const pid_t process_;
  const bool delivers_rest_;
  const bool is_restart_;
  std::uint64_t token_ = 0;
  std::atomic<Round> allowed_leap_;   // No feed refuses a round that is only this far past the last.
  std::vector<std::size_t> columns_;  // By cell.
  std::vector<std::string> names_;    // Likewise.
  std::size_t max_unanswered_rounds_ = 0;

  mutable std::mutex mutex_;  // Guards what follows, and the cells of receipts that were sent.
  mutable std::condition_variable changed_;
  std::shared_ptr<Network> network_;
  std::deque<Segment> segments_;
  Round next_round_ = 0;
  std::size_t queued_cells_ = 0;
  Standing standing_;
  std::optional<std::string> end_;  // Why the thread no longer runs.
  std::vector<SegmentStatus> last_statuses_;

  std::once_flag joined_;
  std::thread thread_;
};

template <class Read>
std::shared_ptr<Receipt> BackgroundSender::parse(Read read) const {
  const std::shared_ptr<const Network> parsers = network();
  auto receipt = std::make_shared<Receipt>();
  receipt->steps.resize(size(), Feed::skip);
  receipt->cells.resize(size(), Receipt::skipped);
  receipt->readings.reserve(segments_.size());
  std::uint64_t* steps = receipt->steps.data();
  std::uint8_t* cell = receipt->cells.data();
  const std::size_t* column = columns_.data();
  std::vector<Refusal> refusals;
  for (const Feed& feed : parsers->feeds) {
    std::uint32_t readings = 0;
    for (std::size_t sensor = 0, end = feed.size(); sensor < end; ++sensor, ++steps, ++cell, ++column) {
      const std::optional<Reading> reading = read(*column, feed, sensor);
      if (!reading) continue;
      // A restart's feed must first find out whether an earlier run has saved it.
      if (reading->refusal && !(is_restart_ && is_coded(reading->steps))) [[unlikely]] {
        *cell = static_cast<std::uint8_t>(*reading->refusal);
        receipt->has_error_code |= is_coded(reading->steps);
        refusals.push_back({static_cast<std::size_t>(cell - receipt->cells.data()), *reading->refusal});
      } else {
        *cell = Receipt::awaited;
        *steps = reading->steps;
        ++readings;
      }
    }
    receipt->readings.push_back(readings);
  }
  note_refusals(std::move(refusals));
  return receipt;
}

}  // namespace grove::python
