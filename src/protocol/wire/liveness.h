#pragma once

#include "base/patience.h"
#include "protocol/tuning.h"
#include "protocol/wire/pacer.h"

namespace grove {

// Decides when to probe a peer, and when it counts as silent. It learns the link's round trip from the
// answers.
class Liveness {
 public:
  Liveness(Vigilance vigilance, Micros now) : vigilance_(vigilance), last_heard_(now) {}

  void set_vigilance(Vigilance vigilance) { vigilance_ = vigilance; }
  // Data is moving or awaited, so silence should be noticed in a fraction of a second.
  void expect_traffic(Micros now);
  // The peer has been sending, so silence should be noticed in about a second.
  void expect_more(Micros now);
  void on_heard(const Pacer& pacer, Micros now);
  // An idle peer's answer could come at `possible`.
  void on_probe(bool is_suspect, Micros possible, const Pacer& pacer, Micros now);

  Micros probe_gap(const Pacer& pacer, Micros now) const;
  Micros next_probe(const Pacer& pacer, Micros now) const;
  bool awaits_answer() const { return answer_due_ != never; }
  // `never` unless a probe is unanswered.
  Micros silent_at() const { return answer_due_; }
  Micros dead_at() const;
  Micros last_heard() const { return last_heard_; }
  // A source takes what it has learned along to its next relay.
  Patience& patience() { return patience_; }

 private:
  Micros answer_time(Micros now) const { return patience_.wait(vigilance_.answer_time + round_trip_, now); }
  Micros extra_patience(const Pacer& pacer, Micros now) const;

  Vigilance vigilance_;
  Micros last_heard_;
  Micros hot_until_ = 0;
  Micros warm_until_ = 0;
  Micros wary_until_ = 0;
  Micros answer_due_ = never;
  Micros answer_possible_ = never;  // For the first open probe.
  Micros repeat_probe_at_ = never;
  Micros round_trip_ = 0;  // Smoothed, and beyond what the link's rate explains.
  Patience patience_;
};

}  // namespace grove
