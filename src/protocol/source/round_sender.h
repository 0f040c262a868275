#pragma once

#include "protocol/source/backlog.h"
#include "protocol/wire/channel.h"
#include "protocol/wire/readings.h"
#include "protocol/wire/standing_queue.h"

namespace grove {

// Sends a source's rounds under its latest grant, as far as credit allows. A source that has fallen behind
// leaps to where the others are: present rounds merge with theirs for nothing, whereas old ones travel alone.
class RoundSender {
 public:
  explicit RoundSender(const Backlog& backlog) : backlog_(backlog), coder_(backlog.layout()) {}

  void on_welcome(const Welcome& welcome, Micros now);
  // Throws MalformedInput.
  void on_progress(const Progress& progress);

  // Sends rounds before `end`, up to any long gap. Returns when to call it again.
  Micros send(Channel& channel, Round end, Micros now);
  // The long gap that sending has come to, if any. Only a Hello can cross it.
  RoundRange gap_ahead(Round end) const;

  // Committed, by this source or before it.
  Round settled_below() const { return settled_below_; }
  Round sent_below() const { return sent_below_; }
  bool is_all_answered() const { return sent_below_ == settled_below_; }
  // How far its own verdicts let it go, and how far the others' do.
  Round own_limit() const { return std::max(settled_below_, live_saved_below_) + window_; }
  Round common_limit() const { return credit_end_; }
  Round credit_end() const { return std::max(settled_below_, std::min(credit_end_, own_limit())); }
  Round window() const { return window_; }
  const Framing& framing() const { return framing_; }
  std::uint64_t generation() const { return generation_; }
  std::uint64_t resent_rounds() const { return resent_rounds_; }

 private:
  Round next_row(Round round, Round end) const { return std::min(backlog_.next_row(round), end); }
  RoundRange first_hole() const;
  bool has_just_leapt() const { return !leaps_.empty() && sent_below_ == leaps_.back().end; }
  void leap_if_behind(Round end);
  RoundRange send_rows(Channel& channel, RoundRange rounds, Micros now);
  void send_wave(Channel& channel, const Backlog& wave, RoundRange rows);
  RoundRange live_rounds(Round end, Micros now);
  void report_queue(Channel& channel, Micros wait, Micros now);
  Round send_frame(Channel& channel, RoundRange rounds, Micros now);

  const Backlog& backlog_;
  Round settled_below_ = 0;
  RoundSet ever_sent_;
  std::uint64_t resent_rounds_ = 0;

  // Of this generation.
  std::uint64_t generation_ = 0;
  RowCoder coder_;
  WaveCoders wave_coders_;
  Round sent_below_ = 0;
  // The part of each leap that has yet to be sent. It is kept until all before its end is settled.
  std::vector<RoundRange> leaps_;
  Round live_saved_below_ = 0;  // The rounds from the last leap on are committed up to here.
  Round front_ = 0;             // Where most sources are, while this one lags.
  Round credit_end_ = 0;
  Round window_ = 1;
  Framing framing_;
  Micros next_frame_ = 0;
  Micros linger_until_ = never;  // For the rounds past the last multiple of the stride.
  bool last_was_live_ = false;
  ReadyTimes ready_times_;
  StandingQueue queue_;
  Strain told_strain_;
  Micros next_queue_report_ = 0;
};

}  // namespace grove
