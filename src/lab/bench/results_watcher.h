#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "lab/bench/sample_picker.h"
#include "lab/check/finals_observer.h"
#include "nodes/api/api_client.h"

namespace grove::bench {

// Reads every final result of a run as it comes, on threads of its own, and samples provisional ones.
class ResultsWatcher {
 public:
  // `start` is the run's, on EventLoop::now()'s clock.
  ResultsWatcher(ApiAddresses addresses, const Campus& campus, const check::RunTerms& terms, Micros start);
  ~ResultsWatcher() { stop(); }

  Round final_below() const { return final_below_; }
  Round read_below() const { return read_below_; }
  std::uint64_t epochs() const { return epochs_.total; }
  std::uint64_t restarts() const { return restarts_.total; }
  // Whether every source of every host has said goodbye, and all that they sent has been read.
  bool read_everything() const { return read_below_ >= last_round_end_; }

  // Stops following, and reads the same rounds again from each replica. The live pass comes first.
  std::vector<check::FinalsRecord> finish(Micros patience);

 private:
  static constexpr std::size_t max_notices = std::size_t{1} << 20;

  using SeriesKeys = std::vector<check::SeriesKey>;  // By SeriesId.

  struct Notice {
    Round final_below = 0;
    Micros at = 0;
  };

  // Something that each replica counts while it leads, added up from its first status on.
  struct LeadersCount {
    std::map<unsigned, std::uint64_t> by_replica;
    std::atomic<std::uint64_t> total = 0;

    void note(unsigned replica, std::uint64_t count);
  };

  ApiAddresses only(std::size_t replica) const;
  void keep_trying(const ApiAddresses& addresses, void (ResultsWatcher::*step)(ApiClient&));
  void follow_notices(ApiClient& client);
  void follow_rounds(ApiClient& client);
  void note_first_counts(std::size_t replica);
  void poll_status(ApiClient& client);
  void note_turns(std::span<const Micros> longest_by_second, Micros time);
  void sample_provisional(ApiClient& client, RoundRange rounds);
  Micros time_of_finality(Round round);
  // Of at least `count` series. It asks the collector about those that an edit has added.
  std::shared_ptr<const SeriesKeys> series_keys(std::size_t count);
  void observe(const SumsFrame& table, check::FinalsObserver& observer, bool live);
  check::FinalsRecord read_back(std::size_t replica, Micros patience);
  void stop();

  const ApiAddresses addresses_;
  const check::RunTerms terms_;
  const Micros start_;
  std::atomic<bool> stopping_ = false;
  std::atomic<Round> final_below_;
  std::atomic<Round> read_below_;
  std::atomic<Round> last_round_end_ = no_round;

  std::mutex keys_mutex_;
  std::shared_ptr<const SeriesKeys> series_keys_;

  std::mutex mutex_;  // For the next two.
  std::deque<Notice> notices_;
  check::Problems problems_;

  // Each of these belongs to one thread until stop().
  check::FinalsObserver live_;
  SamplePicker picker_;
  check::FinalsObserver samples_;
  LeadersCount epochs_;
  LeadersCount restarts_;
  Micros longest_turn_ = 0;
  check::CodedSizes coded_sizes_;

  std::vector<std::jthread> threads_;
};

}  // namespace grove::bench
