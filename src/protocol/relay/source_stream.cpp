#include "protocol/relay/source_stream.h"

namespace grove {

SourceStream::SourceStream(InputId input, const SensorSet& sensors, const Reply& reply, bool may_leap)
    : input_(input),
      adder_(sensors, reply.grant),
      may_leap_(may_leap),
      saved_(reply.held),
      received_({0, reply.grant.frontier}),
      next_round_(reply.grant.frontier) {
  saved_.add({0, next_round_});
}

std::uint64_t SourceStream::take(MessageType type, ByteReader& in, Forwarder& forwarder, Micros now) {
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
    require_format(may_leap_ && saved_below() >= leapt_to_ && rounds.first <= highest_credit_,
                   "readings are out of order");
    leapt_to_ = next_round_ = rounds.first;
  }
  require_format(is_live || (rounds.first == received_.first_missing() && rounds.end <= leapt_to_),
                 "readings are out of order");
  require_format(rounds.end <= (is_live ? live_saved_below() : saved_below()) + longest_window_,
                 "readings are past the window");

  const bool aside = !is_live || forwarder.is_behind(rounds.end);
  saved_.for_each_gap_in(rounds, [&](RoundRange gap) {
    for (; !gap.empty(); gap.first = partial.rounds.end) {
      adder_.add_up(readings, {gap.first, std::min(gap.end, forwarder.schedule().block_of(gap.first).end)},
                    partial, namer_.wants_single_skips(now));
      namer_.name(partial, now);
      forwarder.add_from_source(input_, partial, aside, now);
    }
  });
  received_.add(rounds);
  next_round_ = std::max(next_round_, rounds.end);
  forwarder.set_source_mark(input_, next_round_);
  return rounds.size() * adder_.sensor_count();
}

bool SourceStream::has_news(const Progress& told, const Forwarder& forwarder) const {
  return saved_below() != told.saved_below ||
         (may_leap_ &&
          (live_lead() != (told.live ? told.live->past_saved : 0) || forwarder.window() != told_window_));
}

Progress SourceStream::progress(const Forwarder& forwarder, Round credit_end) {
  Progress progress{saved_below(), credit_end};
  highest_credit_ = std::max(highest_credit_, credit_end);
  const Round front = is_lagging(forwarder) ? forwarder.credit().front() : 0;
  if (may_leap_ && (live_lead() > 0 || front > 0 || forwarder.window() != told_window_)) {
    progress.live = LiveProgress{live_lead(), told_window_ = forwarder.window(), front};
    longest_window_ = std::max(longest_window_, told_window_);
  }
  return progress;
}

}  // namespace grove
