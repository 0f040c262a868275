#pragma once

#include "protocol/relay/edge_adder.h"
#include "protocol/relay/forwarder.h"
#include "protocol/relay/sensor_sampler.h"
#include "protocol/relay/skip_namer.h"

namespace grove {

// One source's readings under one grant. They come in order, except that a source which has fallen behind
// may leap to where the others are, and then sends what it leapt over behind its present rounds.
class SourceStream {
 public:
  // Throws MalformedInput if the grant is not for these sensors.
  SourceStream(InputId input, const SensorSet& sensors, const Reply& reply);

  // Reads a frame of readings from after its generation, and gives the forwarder the sums of those rounds
  // that the log lacks. Returns its rounds times its sensors. A frame of a wave waits for the rows that carry
  // it. Throws MalformedInput.
  std::uint64_t take(MessageType type, ByteReader& in, Forwarder& forwarder, Micros now);
  // Waves may reach back only to rounds that the source has kept open.
  void on_seal(const Seal& seal) { seal_ = std::max(seal_, seal); }
  void on_saved(RoundRange rounds) { saved_.add(rounds); }
  // What to tell the source now, which also lets it send that far.
  Progress progress(const Forwarder& forwarder, Round credit_end);
  void on_welcome(Round window) { longest_window_ = told_window_ = window; }
  // The time between its frames, or 0 for that of the campus.
  void set_frame_gap(Micros gap) { frame_gap_ = gap; }
  bool has_news(const Progress& told, const Forwarder& forwarder) const;

  const EdgeAdder& adder() const { return adder_; }
  SensorSampler& sampler() { return sampler_; }
  Round next_round() const { return next_round_; }
  bool has_all_before(Round round) const { return received_ == RoundSet({0, round}); }
  Round unanswered_rounds() const { return next_round_ - live_saved_below(); }
  bool is_lagging(const Forwarder& forwarder) const {
    return next_round_ + forwarder.credit().window / lagging < forwarder.credit().front();
  }
  bool has_new_framing(const Forwarder& forwarder) const { return framing(forwarder) != told_framing_; }

 private:
  void take_wave(ByteReader& in);
  void check_waves(const Partial& partial) const;
  // The log may hold rounds that this connection has yet to bring.
  Round saved_below() const { return std::min(saved_.first_missing(), received_.first_missing()); }
  Round live_saved_below() const { return std::min(saved_.first_missing(leapt_to_), next_round_); }
  Framing framing(const Forwarder& forwarder) const;
  Round live_lead() const { return live_saved_below() - std::min(live_saved_below(), saved_below()); }

  InputId input_;
  EdgeAdder adder_;
  SensorSampler sampler_;
  RowCoder coder_{adder_.layout()};
  WaveCoders wave_coders_;
  std::vector<WaveReadings>
      waves_;  // The first wave_count_ are of the next frame. The rest keep their memory.
  std::size_t wave_count_ = 0;
  std::size_t wave_cells_ = 0;
  Seal seal_;
  SkipNamer namer_;
  Framing told_framing_;
  Micros frame_gap_ = 0;
  std::vector<Round> open_leaps_;  // Where each went to, until all before that is saved.
  RoundSet saved_;
  RoundSet received_;
  Round next_round_;
  Round leapt_to_ = 0;
  Round told_window_ = 0;
  Round longest_window_ = 0;
  Round highest_credit_ = 0;
};

}  // namespace grove
