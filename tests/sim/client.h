#pragma once

#include <map>
#include <optional>

#include "protocol/source/source.h"
#include "sim/replica_node.h"

namespace grove::sim {

struct Workload {
  Micros start = 0;
  Micros period = 25 * millisecond;
  // Every so many rounds comes a long gap that all sources skip.
  Round rounds_between_gaps = no_round;
  std::uint64_t skip_one_in = no_round;
  std::uint64_t binding_one_in = no_round;

  static constexpr Round gap_rounds = 5000;
  Round round_of_tick(std::uint64_t tick) const { return tick + tick / rounds_between_gaps * gap_rounds; }
  std::uint64_t tick_at(Micros time) const { return time < start ? 0 : (time - start) / period; }
};

// A gateway with a spool: it keeps its token and its unanswered readings across crashes.
class Client {
 public:
  // It offers a round for each tick from first_tick until end_tick, `lateness` after it is due.
  // A binding one fills some skipped cells later, and seals some ticks behind.
  Client(Stage& stage, const Workload& workload, std::vector<SensorId> sensors, std::uint64_t first_tick,
         std::uint64_t end_tick, Micros lateness, bool binding = false);

  void start();
  void crash();
  void say_goodbye();
  // For the rest of its present run.
  void state_replay() { source_.value().state_replay(); }

  bool binds() const { return config_.binding && !(source_ && source_->stopped()); }
  bool is_attached() const { return source_ && source_->attached(); }
  bool done() const { return spool_.empty() && late_.empty() && (next_tick_ >= end_tick_ || stopped_); }
  std::uint64_t refusals() const { return refusals_; }
  std::uint64_t answered_rounds() const { return offered_rounds_ - spool_.size(); }
  Micros longest_wait() const { return longest_wait_; }
  std::uint64_t resent_rounds() const { return source_ ? source_->resent_rounds() : 0; }
  void forget_waits() { longest_wait_ = 0; }
  const std::vector<SensorId>& sensors() const { return sensors_; }

  Host& host;

 private:
  struct Row {
    std::vector<std::uint64_t> values;
    std::vector<bool> answered;
    Micros taken_at = 0;
  };

  void tick();
  void offer(Round round);
  void supplement_and_seal();
  void on_supplement_verdicts(std::uint64_t first, std::uint64_t end, Verdict verdict);
  void on_verdicts(const VerdictRun& run);

  Stage& stage_;
  const Workload& workload_;
  std::vector<SensorId> sensors_;
  SourceConfig config_;
  std::optional<Source> source_;
  std::map<Round, Row> spool_;
  std::deque<Addition> late_;  // From config_.binding->first_supplement on.
  std::deque<Addition> holes_;
  Round seal_lag_ = 0;
  std::vector<Round> answered_below_;  // By position.
  std::uint64_t next_tick_;
  std::uint64_t end_tick_;
  Micros lateness_;
  Round passed_ = 0;
  bool stopped_ = false;
  std::uint64_t offered_rounds_ = 0;
  std::uint64_t refusals_ = 0;
  Micros longest_wait_ = 0;
};

}  // namespace grove::sim
