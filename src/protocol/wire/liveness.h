#pragma once

#include "base/patience.h"
#include "protocol/tuning.h"
#include "protocol/wire/pacer.h"

namespace grove {

// The time that rounds of this length leave to spare. It is 0 if they are too short to lengthen any wait.
inline Micros round_patience_for(Micros period) {
  return period > between_nodes.answer_time ? std::min(period, longest_round_patience) : 0;
}

// How long a relay may leave input unread while more of it comes. It is 0 outside convoys.
inline Micros gathering_time_for(Micros quiet_time) {
  return std::min(quiet_time / gatherings_per_quiet_time, longest_gathering);
}

// Decides when to probe a peer, and when it counts as silent. It learns the link's round trip from the
// answers.
class Liveness {
 public:
  Liveness(Vigilance vigilance, Micros now) : vigilance_(vigilance), last_heard_(now) {}

  // Busy processors, here or elsewhere, delay a message by about this much.
  void set_lag(Micros lag) { lag_ = lag; }
  // The round trip of the network alone.
  void set_distance(Micros round_trip) { distance_ = round_trip; }
  Micros distance() const { return distance_; }
  void set_round_period(Micros period) { round_patience_ = round_patience_for(period); }
  // A healthy peer may say nothing for this long, so an earlier probe would only be work for both.
  void set_quiet_time(Micros time) { quiet_time_ = time; }
  Micros quiet_time() const { return quiet_time_; }
  // The peer owes an answer to data, or no longer does. While it does, silence is noticed at once.
  void set_owed(bool is_owed, Micros now) { owed_since_ = is_owed ? std::min(owed_since_, now) : never; }
  // A message has gone that may have an answer, so silence should be noticed in a fraction of a second.
  void expect_traffic(Micros now);
  // The peer has been sending, so silence should be noticed in about a second.
  void expect_more(Micros now);
  void on_heard(const Pacer& pacer, Micros now);
  // An idle peer's answer could come at `possible`, but for the distance.
  void on_probe(bool is_suspect, Micros possible, const Pacer& pacer, Micros now);

  // Whether the time for an answer is up, and has not been extended before.
  bool may_extend(Micros now) const { return now >= answer_due_ && !was_extended_; }
  // If TCP is resending a lost packet, the answer gets the time for that.
  void extend(bool is_mending, Micros now);

  // While the peer is silent, its machine may acknowledge all that we sent. Then its program has stopped, and
  // the answer's lateness says nothing about the link.
  Micros next_look() const { return next_look_; }
  void look(bool all_was_delivered, Micros now);

  Micros probe_gap(const Pacer& pacer, Micros now) const;
  Micros next_probe(const Pacer& pacer, Micros now) const;
  bool awaits_answer() const { return answer_due_ != never; }
  // How much later than an idle peer's an answer would be if it came now.
  Micros answer_delay(Micros now) const { return std::max<Micros>(now - answer_possible_, 0); }
  // `never` unless a probe is unanswered.
  Micros silent_at() const { return answer_due_; }
  Micros dead_at() const;
  Micros last_heard() const { return last_heard_; }
  // A source takes what it has learned along to its next relay.
  Patience& patience() { return patience_; }

 private:
  Micros answer_time(Micros now) const;
  Micros first_needed_probe(Micros now) const;
  // For the time that a probe and its answer may lie unread.
  Micros lag_allowance() const {
    return std::min(patience_per_lag * lag_, silence_before_closing) + gathering_time_for(quiet_time_);
  }
  Micros extra_patience(const Pacer& pacer, Micros now) const;

  Vigilance vigilance_;
  Micros last_heard_;
  Micros lag_ = 0;
  Micros distance_ = 0;
  Micros round_patience_ = 0;
  Micros quiet_time_ = 0;
  Micros owed_since_ = never;
  Micros hot_until_ = 0;
  Micros asked_at_ = never;  // Of the first message since the peer last spoke that may have an answer.
  Micros warm_until_ = 0;
  Micros wary_until_ = 0;
  Micros answer_due_ = never;
  Micros answer_possible_ = never;  // For the first open probe.
  bool was_extended_ = false;
  bool is_mending_ = false;
  bool peer_has_stopped_ = false;
  Micros next_look_ = never;
  Micros repeat_probe_at_ = never;
  Micros round_trip_ = 0;  // Smoothed, and beyond what the link's rate and distance explain.
  Patience patience_;
};

}  // namespace grove
