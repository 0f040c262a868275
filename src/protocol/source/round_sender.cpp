#include "protocol/source/round_sender.h"

#include "protocol/tuning.h"
#include "protocol/wire/readings.h"

namespace grove {

void RoundSender::on_welcome(const Welcome& welcome, Micros now) {
  if (!welcome.grant.runs.empty())
    sent_below_ = settled_below_ = std::max(settled_below_, welcome.grant.frontier);
  leaps_.clear();
  framing_ = {};
  ready_times_ = {};
  live_saved_below_ = front_ = 0;
  generation_ = welcome.generation;
  coder_ = RowCoder(backlog_.layout());
  wave_coders_ = {};
  window_ = welcome.window;
  credit_end_ = welcome.credit_end;
  next_frame_ = now;
}

void RoundSender::on_progress(const Progress& progress) {
  const LiveProgress live = progress.live.value_or(LiveProgress{.window = window_});
  require_format(progress.saved_below <= (first_hole().empty() ? sent_below_ : first_hole().first),
                 "a verdict for a round that was not sent");
  require_format(live.window > 0 && live.window <= max_window_rounds && live.past_saved <= sent_below_ &&
                     live.front < no_round,
                 "progress out of range");
  framing_ = progress.framing.value_or(framing_);
  require_format(framing_.stride > 0 && framing_.linger_ms <= max_window_ms, "framing out of range");
  live_saved_below_ = std::max(live_saved_below_, progress.saved_below + live.past_saved);
  window_ = live.window;
  front_ = live.front;
  settled_below_ = std::max(settled_below_, progress.saved_below);
  credit_end_ = progress.credit_end;
  std::erase_if(leaps_, [&](RoundRange leap) { return leap.end <= settled_below_; });
}

RoundRange RoundSender::first_hole() const {
  const auto hole = std::ranges::find_if_not(leaps_, &RoundRange::empty);
  return hole == leaps_.end() ? RoundRange{} : *hole;
}

RoundRange RoundSender::gap_ahead(Round end) const {
  const RoundRange gap{sent_below_, next_row(sent_below_, end)};
  return first_hole().empty() && gap.end > gap.first + max_framed_gap ? gap : RoundRange{};
}

void RoundSender::leap_if_behind(Round end) {
  // What was on its way may have made up for a small lag.
  const Round least = leaps_.empty() ? 0 : window_ / lagging;
  if (front_ <= sent_below_ + least || end <= front_ || credit_end_ <= front_ ||
      leaps_.size() >= max_open_leaps)
    return;
  // Long gaps go faster in order.
  if (backlog_.longest_gap_in({sent_below_, end}) > max_framed_gap) return;
  const bool is_live = end < front_ + window_ / drifting && end <= credit_end_;
  leaps_.push_back({sent_below_, is_live ? end - 1 : front_});
  sent_below_ = live_saved_below_ = leaps_.back().end;
}

// Returns the rounds that fit. Their waves go first, so that the relay has all when the rows come.
RoundRange RoundSender::send_rows(Channel& channel, RoundRange rounds, Micros now) {
  const auto rides = [&](const Backlog& wave) { return wave.next_row(rounds.first) < rounds.end; };
  const std::size_t room = channel.room(now) / (1 + std::ranges::count_if(backlog_.waves(), rides)) + 1;
  thread_local Bytes body;
  body.clear();
  ByteWriter coded(body);
  rounds = encode_coded_readings(coded, generation_, rounds.first, backlog_.rows(rounds), room, coder_);
  for (const Backlog& wave : backlog_.waves()) send_wave(channel, wave, rounds);
  channel.send(MessageType::coded_readings, [&](ByteWriter& out) { out.raw(body); });
  return rounds;
}

void RoundSender::send_wave(Channel& channel, const Backlog& wave, RoundRange rows) {
  while ((rows.first = wave.next_row(rows.first)) < rows.end) {
    channel.send(MessageType::wave_readings, [&](ByteWriter& out) {
      rows.first =
          wave_coders_.encode(out, generation_, wave.shift(), rows.first, wave.rows(rows), wave.layout()).end;
    });
  }
}

// Returns where the frame ends.
Round RoundSender::send_frame(Channel& channel, RoundRange rounds, Micros now) {
  if (next_row(rounds.first, rounds.end) == rounds.first) {
    rounds = send_rows(channel, rounds, now);
  } else {
    rounds.end =
        std::min({next_row(rounds.first, rounds.end), rounds.end, rounds.first + max_partial_rounds});
    channel.send(MessageType::readings,
                 [&](ByteWriter& out) { encode_empty_readings(out, generation_, rounds); });
  }
  resent_rounds_ += rounds.size();
  ever_sent_.for_each_gap_in(rounds, [&](RoundRange first_time) { resent_rounds_ -= first_time.size(); });
  ever_sent_.add({0, settled_below_});
  ever_sent_.add(rounds);
  return rounds.end;
}

// Those that may go now, which end on a multiple of the stride unless the rest has lingered long enough.
RoundRange RoundSender::live_rounds(Round end, Micros now) {
  const bool is_at_gap = next_row(sent_below_, end) > sent_below_ + max_framed_gap;
  const RoundRange all{sent_below_, is_at_gap ? 0 : std::min(end, credit_end())};
  // In convoys, credit ends within a stride only for a crowd, and no more comes until it is used.
  const bool uses_all_credit = framing_.is_convoy && all.end == credit_end_;
  const RoundRange whole{all.first, uses_all_credit ? all.end : all.end - all.end % framing_.stride};
  linger_until_ = all.empty() || !whole.empty() ? never : std::min(linger_until_, now + framing_.linger());
  return now >= linger_until_ || has_just_leapt() ? all : whole;
}

// Only a segment that carries its stated rate and is still full shows overload. A slower one is this source's
// own trouble.
void RoundSender::report_queue(Channel& channel, Micros wait, Micros now) {
  queue_.observe(channel.is_at_stated_rate() && !channel.pacer().has_run_dry(now) ? wait : 0, now);
  const Strain strain{.worst_queue_ms = add_ms(0, queue_.time()), .lag_ms = add_ms(0, channel.own_lag())};
  if (strain == Strain{} ? told_strain_ == strain : now < next_queue_report_) return;
  channel.send(Mark{0, 0, told_strain_ = strain});
  next_queue_report_ = now + standing_time / 2;
}

Micros RoundSender::send(Channel& channel, Round end, Micros now) {
  channel.set_quiet_time(framing_.quiet_time());
  // The first frame after a leap tells the relay of it, so that must be able to go.
  if (now >= next_frame_ && channel.room(now) > 0) leap_if_behind(end);
  for (bool has_sent = false;; has_sent = true) {
    const RoundRange live = live_rounds(end, now);
    const RoundRange hole = first_hole();
    const RoundRange old{hole.first, std::min(hole.end, settled_below_ + window_ / 2 + 1)};
    if (!live.empty()) ready_times_.on_ready(live.end, now);
    const bool is_done = live.empty() && old.empty();
    if (has_sent && (is_done || channel.room(now) == 0))
      report_queue(channel, ready_times_.wait_of(sent_below_, now), now);
    if (is_done) {
      if (has_sent)
        next_frame_ = now + std::max(batch_interval(
                                         sent_below_ - std::min(sent_below_, own_limit() - window_), window_),
                                     channel.pacer().write_gap(false, now));
      return has_sent && !gap_ahead(end).empty() ? now : linger_until_;
    }
    if (now < next_frame_) return next_frame_;
    if (channel.room(now) == 0) return channel.next_room();
    // A source that cannot keep up would never get to its old rounds, and one that only just can takes turns.
    last_was_live_ =
        !live.empty() && (old.empty() || has_just_leapt() || (sent_below_ >= front_ && !last_was_live_));
    if (last_was_live_) {
      sent_below_ = send_frame(channel, live, now);
    } else {
      std::ranges::find(leaps_, hole)->first = send_frame(channel, old, now);
    }
  }
}

}  // namespace grove
