#include "protocol/relay/source_stream.h"

#include <utility>

namespace grove {

SourceStream::SourceStream(InputId input, const SensorSet& sensors, const Reply& reply)
    : input_(input),
      adder_(sensors, reply.grant),
      sampler_(sensors, reply.grant),
      seal_(reply.grant.binding ? reply.grant.binding->seal : Seal{}),
      saved_(reply.held),
      received_({0, reply.grant.frontier}),
      next_round_(reply.grant.frontier) {
  saved_.add({0, next_round_});
}

void SourceStream::take_wave(ByteReader& in) {
  if (wave_count_ == waves_.size()) waves_.emplace_back();
  WaveReadings& wave = waves_[wave_count_];
  wave_coders_.decode(in, adder_.layout(), wave);
  if (wave_count_++ > 0) {
    const WaveReadings& last = waves_[wave_count_ - 2];
    require_format(
        std::pair(last.shift, last.readings.rounds.end) <= std::pair(wave.shift, wave.readings.rounds.first),
        "waves are out of order");
  }
  wave_cells_ += wave.readings.rounds.size() * adder_.layout().columns();
  require_format(wave_count_ <= max_source_waves * max_partial_rounds &&
                     wave_cells_ <= max_source_waves * coder_.max_rows() * adder_.layout().columns(),
                 "a frame has too many waves");
}

// The log would refuse such a partial, and with it the readings of all that it had merged with.
void SourceStream::check_waves(const Partial& partial) const {
  for (const Partial& wave : partial.waves)
    require_format(seal_.trails && !has_reading_before(wave, seal_.below), "a wave reaches a sealed round");
}

std::uint64_t SourceStream::take(MessageType type, ByteReader& in, Forwarder& forwarder, Micros now) {
  if (type == MessageType::wave_readings) {
    take_wave(in);
    return 0;
  }
  thread_local Readings readings;
  thread_local Partial partial;
  if (type == MessageType::coded_readings) {
    decode_coded_readings(in, coder_, readings);
  } else {
    decode_plain_readings(in, adder_.layout(), readings);
  }
  const RoundRange rounds = readings.rounds;
  const bool is_live = rounds.first >= next_round_;
  if (rounds.first > next_round_) {
    std::erase_if(open_leaps_, [&](Round to) { return to <= saved_below(); });
    open_leaps_.push_back(rounds.first);
    require_format(open_leaps_.size() <= max_open_leaps && rounds.first <= highest_credit_,
                   "readings are out of order");
    leapt_to_ = next_round_ = rounds.first;
  }
  require_format(is_live || (rounds.first == received_.first_missing() && !received_.overlaps(rounds)),
                 "readings are out of order");
  require_format(rounds.end <= (is_live ? live_saved_below() : saved_below()) + longest_window_,
                 "readings are past the window");
  const std::span<const WaveReadings> waves = std::span(waves_).first(std::exchange(wave_count_, 0));
  wave_cells_ = 0;
  for (const WaveReadings& wave : waves) {
    require_format(rounds.first <= wave.readings.rounds.first && wave.readings.rounds.end <= rounds.end,
                   "a wave is outside the rows that carry it");
  }

  const bool aside = !is_live || forwarder.is_behind(rounds.end);
  saved_.for_each_gap_in(rounds, [&](RoundRange gap) {
    for (; !gap.empty(); gap.first = partial.rounds.end) {
      adder_.add_up(readings, {gap.first, std::min(gap.end, forwarder.schedule().run_end(gap.first))},
                    partial, namer_.wants_single_skips(now), waves);
      check_waves(partial);
      namer_.name(partial, now);
      forwarder.add_from_source(input_, partial, aside, now);
    }
  });
  sampler_.look_at(readings, 0, now);
  for (const WaveReadings& wave : waves) sampler_.look_at(wave.readings, wave.shift, now);
  received_.add(rounds);
  next_round_ = std::max(next_round_, rounds.end);
  forwarder.set_source_mark(input_, next_round_);
  return rounds.size() * adder_.sensor_count();
}

Framing SourceStream::framing(const Forwarder& forwarder) const {
  constexpr std::uint32_t endless_stride = 1U << 30;
  if (frame_gap_ == 0) return forwarder.credit().framing;
  return {endless_stride, static_cast<std::uint32_t>(frame_gap_ / millisecond)};
}

bool SourceStream::has_news(const Progress& told, const Forwarder& forwarder) const {
  return saved_below() != told.saved_below || has_new_framing(forwarder) ||
         live_lead() != (told.live ? told.live->past_saved : 0) || forwarder.window() != told_window_;
}

Progress SourceStream::progress(const Forwarder& forwarder, Round credit_end) {
  Progress progress{saved_below(), credit_end};
  highest_credit_ = std::max(highest_credit_, credit_end);
  const Round front = is_lagging(forwarder) ? forwarder.credit().front() : 0;
  if (live_lead() > 0 || front > 0 || forwarder.window() != told_window_ || has_new_framing(forwarder)) {
    if (has_new_framing(forwarder)) progress.framing = told_framing_ = framing(forwarder);
    progress.live = LiveProgress{live_lead(), told_window_ = forwarder.window(), front};
    longest_window_ = std::max(longest_window_, told_window_);
  }
  return progress;
}

}  // namespace grove
