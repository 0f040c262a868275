#include "protocol/wire/liveness.h"

#include "protocol/tuning.h"

namespace grove {

void Liveness::expect_traffic(Micros now) {
  hot_until_ = now + hot_time;
  asked_at_ = std::min(asked_at_, now);
}

void Liveness::expect_more(Micros now) { warm_until_ = now + std::max(warm_time, 2 * round_patience_); }

void Liveness::on_heard(const Pacer& pacer, Micros now) {
  // A lost packet says nothing about the next answer.
  if (awaits_answer() && !is_mending_) {
    // An answer that comes after all may have crossed a link far slower than stated. Without more patience it
    // would keep passing for dead, and never stay up long enough to be measured.
    if (!peer_has_stopped_ && now + extra_patience(pacer, now) >= answer_due_) wary_until_ = now + wary_time;
    const Micros delay = answer_delay(now);
    if (now < answer_due_) round_trip_ += (delay - round_trip_) / 8;
    patience_.on_delay(delay, now);
  }
  last_heard_ = now;
  answer_due_ = answer_possible_ = next_look_ = asked_at_ = never;
  was_extended_ = is_mending_ = peer_has_stopped_ = false;
}

void Liveness::extend(bool is_mending, Micros now) {
  was_extended_ = true;
  is_mending_ = is_mending;
  if (is_mending) answer_due_ = now + mending_time + patience_per_round_trip * distance_;
  next_look_ = answer_due_ + 2 * delayed_ack_time;
}

void Liveness::look(bool all_was_delivered, Micros now) {
  peer_has_stopped_ = all_was_delivered;
  next_look_ = all_was_delivered ? never : now + 2 * delayed_ack_time;
}

Micros Liveness::answer_time(Micros now) const {
  const Micros least = std::max(vigilance_.answer_time, round_patience_);
  return patience_.wait(least + patience_per_round_trip * distance_ + round_trip_ + lag_allowance(), now);
}

void Liveness::on_probe(bool is_suspect, Micros possible, const Pacer& pacer, Micros now) {
  possible += distance_;
  const Micros least =
      std::max(suspect_answer_time, round_patience_ / 2) + patience_per_round_trip * distance_;
  const Micros wait =
      is_suspect ? patience_.wait(least + 2 * round_trip_ + lag_allowance(), now) : answer_time(now);
  answer_possible_ = std::min(answer_possible_, possible);
  if (!is_mending_) answer_due_ = std::min(answer_due_, possible + wait + extra_patience(pacer, now));
  // A thin link must get all its repeats within the wait too, or two lost packets would fail it. Later ones
  // keep to its pace.
  const Micros gap = answer_time(now) / probes_per_wait;
  const Micros soon = std::max(answer_possible_, now) + gap;
  repeat_probe_at_ = soon < answer_possible_ + probes_per_wait * gap ? soon : possible + gap;
}

// Probes are work too, so a slow peer gets fewer.
Micros Liveness::probe_gap(const Pacer& pacer, Micros now) const {
  return std::max(vigilance_.probe_gap, answer_time(now) * 3 / 8) + 3 * pacer.packet_time() + quiet_time_;
}

Micros Liveness::next_probe(const Pacer& pacer, Micros now) const {
  if (awaits_answer()) return now >= answer_due_ ? never : repeat_probe_at_;
  const Micros gap = probe_gap(pacer, now);
  const Micros for_data = owed_since_ == never ? never : std::max(last_heard_, owed_since_) + gap;
  return std::min(for_data, std::max(last_heard_ + gap, first_needed_probe(now)));
}

// With long rounds, an answer or the next round's traffic usually makes a probe needless.
Micros Liveness::first_needed_probe(Micros now) const {
  if (now < hot_until_ && asked_at_ != never) return asked_at_ + round_patience_ * 3 / 8;
  const Micros least = now < hot_until_ ? 0 : now < warm_until_ ? warm_probe_gap : idle_probe_gap;
  return last_heard_ + std::max(least, round_patience_ * 3 / 2);
}

Micros Liveness::dead_at() const { return awaits_answer() ? answer_due_ + silence_before_closing : never; }

Micros Liveness::extra_patience(const Pacer& pacer, Micros now) const {
  return now < wary_until_ ? std::min(wary_packets * pacer.packet_time(), silence_before_closing) : 0;
}

}  // namespace grove
