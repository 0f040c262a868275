#include "protocol/source/round_sender.h"

#include "protocol/tuning.h"
#include "protocol/wire/readings.h"

namespace grove {

void RoundSender::on_welcome(const Welcome& welcome, Micros now) {
  if (!welcome.grant.runs.empty())
    sent_below_ = settled_below_ = std::max(settled_below_, welcome.grant.frontier);
  leapt_over_ = {};
  leapt_to_ = live_saved_below_ = front_ = 0;
  generation_ = welcome.generation;
  coder_ = RowCoder(backlog_.layout());
  wave_coders_ = {};
  window_ = welcome.window;
  credit_end_ = welcome.credit_end;
  next_frame_ = now;
}

void RoundSender::on_progress(const Progress& progress) {
  const LiveProgress live = progress.live.value_or(LiveProgress{.window = window_});
  require_format(progress.saved_below <= (leapt_over_.empty() ? sent_below_ : leapt_over_.first),
                 "a verdict for a round that was not sent");
  require_format(live.window > 0 && live.window <= max_window_rounds && live.past_saved <= sent_below_ &&
                     live.front < no_round,
                 "progress out of range");
  live_saved_below_ = std::max(live_saved_below_, progress.saved_below + live.past_saved);
  window_ = live.window;
  front_ = live.front;
  settled_below_ = std::max(settled_below_, progress.saved_below);
  credit_end_ = progress.credit_end;
}

RoundRange RoundSender::gap_ahead(Round end) const {
  const RoundRange gap{sent_below_, next_row(sent_below_, end)};
  return leapt_over_.empty() && gap.end > gap.first + max_framed_gap ? gap : RoundRange{};
}

void RoundSender::leap_if_behind(Round end) {
  if (front_ <= sent_below_ || end <= front_ || settled_below_ < leapt_to_ || credit_end_ <= front_) return;
  // Long gaps go faster in order.
  if (backlog_.longest_gap_in({sent_below_, end}) > max_framed_gap) return;
  const bool is_live = end < front_ + window_ / 4 && end <= credit_end_;
  leapt_over_ = {sent_below_, is_live ? end - 1 : front_};
  sent_below_ = leapt_to_ = live_saved_below_ = leapt_over_.end;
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

Micros RoundSender::send(Channel& channel, Round end, Micros now) {
  // The first frame after a leap tells the relay of it, so that must be able to go.
  if (now >= next_frame_ && channel.room(now) > 0) leap_if_behind(end);
  for (bool has_sent = false;; has_sent = true) {
    const bool is_at_gap = next_row(sent_below_, end) > sent_below_ + max_framed_gap;
    const RoundRange live{sent_below_, is_at_gap ? 0 : std::min(end, credit_end())};
    const RoundRange old{leapt_over_.first, std::min(leapt_over_.end, settled_below_ + window_ / 2 + 1)};
    if (live.empty() && old.empty()) {
      if (has_sent)
        next_frame_ =
            now + batch_interval(sent_below_ - std::min(sent_below_, own_limit() - window_), window_);
      return has_sent && is_at_gap ? now : never;
    }
    if (now < next_frame_) return next_frame_;
    if (channel.room(now) == 0) return channel.next_room();
    // A source that cannot even keep up would never get to its old rounds.
    const bool has_kept_up = sent_below_ >= front_ || sent_below_ == leapt_to_;
    if (!live.empty() && (old.empty() || has_kept_up)) {
      sent_below_ = send_frame(channel, live, now);
    } else {
      leapt_over_.first = send_frame(channel, old, now);
    }
  }
}

}  // namespace grove
