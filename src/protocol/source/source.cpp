#include "protocol/source/source.h"

#include <numeric>

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr Round max_round = Round{1} << 48;
constexpr std::size_t max_frame_bytes = std::size_t{64} << 20;

Verdict refusal_for(LeaseState state) {
  switch (state) {
    case LeaseState::retired:
      return Verdict::retired;
    case LeaseState::not_allowed:
      return Verdict::not_allowed;
    case LeaseState::beyond_horizon:
      return Verdict::beyond_horizon;
    case LeaseState::forgotten:
      return Verdict::expired;
    case LeaseState::held:
      return Verdict::held;
    default:
      return Verdict::fenced;
  }
}

void check_welcome(const Welcome& welcome, std::size_t sensor_count) {
  const Grant& grant = welcome.grant;
  const std::size_t granted_sensors =
      std::transform_reduce(grant.runs.begin(), grant.runs.end(), std::size_t{0}, std::plus<std::size_t>(),
                            [](const LeaseRun& run) { return run.count; });
  const bool is_bare_refusal = grant.runs.empty() && grant.frontier == 0 && grant.state > LeaseState::lapsed;
  require_format(granted_sensors == sensor_count || is_bare_refusal, "a grant for other sensors");
  require_format(welcome.window > 0 && welcome.window < max_round && grant.frontier < no_round,
                 "a grant out of range");
  const auto overlap = [](RoundRange earlier, RoundRange later) { return earlier.end > later.first; };
  require_format(std::ranges::adjacent_find(grant.late, overlap) == grant.late.end(),
                 "a grant's late rounds are out of order");
}

}  // namespace

Source::Source(SourceConfig config, Transport& transport, std::function<void(const VerdictRun&)> on_verdicts,
               OnSupplementVerdicts on_supplement_verdicts)
    : config_(std::move(config)),
      transport_(transport),
      on_verdicts_(std::move(on_verdicts)),
      on_supplement_verdicts_(std::move(on_supplement_verdicts)),
      backlog_(config_.sensors),
      coder_(backlog_.layout()),
      next_round_(std::min(config_.first_round, max_round)),
      picker_(config_.relays.size()) {
  if (config_.binding) supplements_.emplace(*config_.binding);
}

std::optional<Verdict> Source::submit(Round round, std::span<const std::uint64_t> steps) {
  if (stop_reason_) return stop_reason_ == Verdict::expired ? Verdict::fenced : stop_reason_;
  if (round < next_round_ || leaving_) return Verdict::late;
  if (is_beyond_horizon(round)) return Verdict::beyond_horizon;
  const Round past_credit = channel_ && has_route_ ? round - std::min(round, credit_end_) : 0;
  const std::size_t used_bytes =
      std::max(backlog_.size_bytes(), backlog_.row_count() * config_.bytes_per_round);
  if (shedder_.refuses({used_bytes >= config_.max_buffer_bytes, backlog_.empty(), past_credit, window_})) {
    next_round_ = round + 1;
    return Verdict::overloaded;
  }
  backlog_.push(round, steps);
  next_round_ = round + 1;
  return std::nullopt;
}

void Source::skip_to(Round round) {
  if (!leaving_ && !is_beyond_horizon(round)) next_round_ = std::max(next_round_, round);
}

void Source::supplement(Round round, std::uint32_t position, std::uint64_t steps) {
  GROVE_ASSERT(supplements_ && on_supplement_verdicts_ && !leaving_ && round < next_round_);
  GROVE_ASSERT(position < config_.sensors.size() && steps <= config_.sensors[position].steps);
  supplements_->add({round, position, steps});
}

void Source::seal(Round round) {
  GROVE_ASSERT(supplements_ && round < max_round);
  next_round_ = std::max(next_round_, round);
  supplements_->seal(round);
}

Round Source::start_of(std::uint32_t position) const {
  GROVE_ASSERT(grant_ && grant_->binding && position < config_.sensors.size());
  auto run = grant_->runs.begin();
  for (; position >= run->count; ++run) position -= run->count;
  return std::max(run->start, grant_->binding->seal.below);
}

bool Source::is_beyond_horizon(Round round) const {
  if (round >= max_round) return true;
  if (!grant_ || config_.binding || round <= next_round_ + horizon_rounds) return false;
  const auto rounds_since =
      static_cast<Round>((now_ - granted_at_) / std::max<Micros>(grant_->clock.period, 1));
  return round > grant_->present_round + rounds_since + horizon_rounds;
}

// Credit never reaches a round after a long gap unless the source first says that it skips the gap.
bool Source::is_far(Round round) const { return round > next_round_; }

Round Source::credit_end() const {
  if (!attached()) return 0;
  // A lapsed source must offer a round that is not final before it is given credit again.
  const Round own_limit = std::max(settled_below_, live_saved_below_) + window_;
  return grant_->state == LeaseState::lapsed ? own_limit
                                             : std::max(settled_below_, std::min(credit_end_, own_limit));
}

void Source::on_connected(ConnectionId connection, const Peer& /*peer*/, Micros /*now*/) {
  if (dial_ && dial_->connection == connection) dial_->connected = true;
}

void Source::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  if (dial_ && dial_->connection == connection) return;  // A relay says nothing that matters before Hello.
  if (!channel_ || channel_->connection() != connection) return;
  try {
    channel_->receive(bytes, now, [&](MessageType type, ByteReader& in) { handle(type, in, now); });
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection, error.what());
    drop_connection(now);
  }
}

void Source::on_closed(ConnectionId connection, Micros now) {
  if (dial_ && dial_->connection == connection) drop_dial(now);
  if (channel_ && channel_->connection() == connection) drop_connection(now);
}

void Source::drop_connection(Micros now) {
  transport_.close(channel_->connection());
  patience_ = channel_->patience();
  channel_.reset();
  welcomed_ = false;
  picker_.on_failed(relay_, now);
}

void Source::drop_dial(Micros now) {
  transport_.close(dial_->connection);
  picker_.on_failed(dial_->relay, now);
  dial_.reset();
}

void Source::handle(MessageType type, ByteReader& in, Micros now) {
  if (stopped_) return;
  if (type == MessageType::welcome) {
    on_welcome(decoded<Welcome>(in), now);
  } else if (type == MessageType::progress) {
    const auto progress = decoded<Progress>(in);
    if (!welcomed_) return;
    const Progress::Live live = progress.live.value_or(Progress::Live{.window = window_});
    require_format(progress.saved_below <= (leapt_over_.empty() ? sent_below_ : leapt_over_.first),
                   "a verdict for a round that was not sent");
    require_format(
        live.window > 0 && std::max({live.window, live.past_saved}) < max_round && live.front < no_round,
        "progress out of range");
    live_saved_below_ = std::max(live_saved_below_, progress.saved_below + live.past_saved);
    window_ = live.window;
    front_ = live.front;
    has_route_ = true;
    settled_below_ = std::max(settled_below_, progress.saved_below);
    credit_end_ = progress.credit_end;
    settle();
  } else if (type == MessageType::late_answer) {
    const auto answer = decoded<LateAnswer>(in);
    if (!welcomed_) return;
    require_format(supplements_ && supplements_->awaits_answer(), "an answer to nothing");
    if (!answer.active) return send_hello(false);
    supplements_->on_state(answer.state, now);
    settle();
  } else {
    require_format(type == MessageType::no_route, "a message that is not for a source");
    has_route_ = false;
    picker_.on_failed(relay_, now);
  }
}

void Source::on_welcome(Welcome welcome, Micros now) {
  if (welcome.serial != hello_serial_) return;
  check_welcome(welcome, config_.sensors.size());
  // Rounds submitted since the last poll go by the grant that passed them: the next may not list them as
  // late.
  settle();

  const Grant& grant = welcome.grant;
  const LeaseState state = grant.state;
  // A standby still withdraws after an edit has outdated its request.
  held_ = state == LeaseState::held ||
          (state == LeaseState::not_allowed && bequest_ && !config_.token_was_granted);
  if (!grant.runs.empty()) {
    require_format(grant.binding.has_value() == supplements_.has_value(), "a grant of another kind of lease");
    if (supplements_) supplements_->on_state(*grant.binding, now);
    sent_below_ = settled_below_ = std::max(settled_below_, grant.frontier);
    if (grant.inheritance) inheritance_ = *grant.inheritance;
    grant_ = std::move(welcome.grant);
    granted_at_ = now;
    leapt_over_ = {};
    leapt_to_ = live_saved_below_ = front_ = 0;
    settle();
  }
  generation_ = welcome.generation;
  coder_ = RowCoder(backlog_.layout());
  window_ = welcome.window;
  credit_end_ = welcome.credit_end;
  welcomed_ = has_route_ = true;
  next_frame_ = now;
  if (state == LeaseState::released && leaving_) {
    stop(std::nullopt);
  } else if (held_ && config_.binding) {
    next_hello_ = now + held_hello_gap;
  } else if (state != LeaseState::active && state != LeaseState::lapsed) {
    stop(refusal_for(state));
  }
}

void Source::settle() {
  if (supplements_) report_supplements(supplements_->take_saved(), Verdict::saved);
  if (backlog_.empty() || backlog_.rounds().first >= settled_below_) return;
  RoundRange left{backlog_.rounds().first, std::min(backlog_.rounds().end, settled_below_)};
  backlog_.drop_before(settled_below_);
  shedder_.on_settled(left.size());
  for (const RoundRange& late : grant_->late) {
    if (late.end <= left.first || late.first >= left.end) continue;
    report_counted({left.first, late.first});
    report({std::max(left.first, late.first), std::min(left.end, late.end)}, Verdict::late);
    left.first = late.end;
  }
  report_counted(left);
}

void Source::report(RoundRange rounds, Verdict verdict) const {
  on_verdicts_({rounds, 0, static_cast<std::uint32_t>(config_.sensors.size()), verdict});
}

void Source::report_supplements(SupplementQueue::Numbers numbers, Verdict verdict) const {
  if (numbers.first < numbers.end) on_supplement_verdicts_(numbers.first, numbers.end, verdict);
}

// In these rounds every sensor is counted, by this source from its start on and by another before.
void Source::report_counted(RoundRange rounds) const {
  if (rounds.empty()) return;
  if (std::ranges::all_of(grant_->runs, [&](const LeaseRun& run) { return run.start <= rounds.first; })) {
    report(rounds, Verdict::saved);
    return;
  }
  std::uint32_t position = 0;
  for (const LeaseRun& run : grant_->runs) {
    const Round start = std::clamp(run.start, rounds.first, rounds.end);
    const std::uint32_t end = position + run.count;
    if (rounds.first < start) on_verdicts_({{rounds.first, start}, position, end, Verdict::already_reported});
    if (start < rounds.end) on_verdicts_({{start, rounds.end}, position, end, Verdict::saved});
    position = end;
  }
}

void Source::stop(std::optional<Verdict> reason) {
  stopped_ = true;
  stop_reason_ = reason;
  if (supplements_) report_supplements(supplements_->take_rest(), reason.value_or(Verdict::late));
  if (backlog_.empty()) return;
  const RoundRange rounds = backlog_.rounds();
  backlog_.drop_before(no_round);
  report(rounds, reason.value_or(Verdict::late));
}

Micros Source::poll(Micros now) {
  now_ = now;
  if (stopped_) {
    if (channel_) drop_connection(now);
    if (dial_) drop_dial(now);
    return never;
  }
  if (supplements_ && !on_supplement_verdicts_) supplements_->seal(next_round_);
  if (grant_) settle();
  Micros wake = tend_connection(now);
  if (!channel_) return wake;
  wake = std::min(wake, speak(now));
  return std::min(wake, channel_->flush(now));
}

// The old connection is kept until a new one is ready, so a move that fails costs nothing.
Micros Source::tend_connection(Micros now) {
  if (channel_ && channel_->dead(now)) drop_connection(now);
  const bool in_trouble = !channel_ || !has_route_ || channel_->silent(now);
  const bool away_from_home =
      welcomed_ && grant_ && grant_->home != relay_ && grant_->home < config_.relays.size();

  if (dial_ && (now >= dial_->deadline || !(in_trouble || away_from_home))) drop_dial(now);
  if (dial_ && dial_->connected && (in_trouble || sent_below_ == settled_below_)) {
    if (channel_) drop_connection(now);
    channel_.emplace(transport_, dial_->connection, config_.mbps, max_frame_bytes, now);
    channel_->patience() = patience_;
    relay_ = dial_->relay;
    has_route_ = true;
    dial_.reset();
    send_hello(false);
    return never;
  }
  if (dial_) return dial_->deadline;
  if (!in_trouble && !away_from_home) return never;

  const std::size_t relay =
      in_trouble ? picker_.best(now, channel_ ? relay_ : RelayPicker::none) : grant_->home;
  if (relay == RelayPicker::none) return never;
  if (now < picker_.rests_until(relay)) return picker_.rests_until(relay);
  dial_ = {transport_.dial(config_.relays[relay]), relay, now + picker_.dial_timeout(relay)};
  return dial_->deadline;
}

Micros Source::speak(Micros now) {
  if (!welcomed_ || sent_below_ > settled_below_ || (supplements_ && supplements_->awaits_answer()))
    channel_->expect_traffic(now);
  if (!welcomed_) return never;
  const bool all_answered = sent_below_ == settled_below_;
  const bool is_done = leaving_ && settled();

  if ((held_ || grant_->state == LeaseState::lapsed) && !is_done) {
    if (!held_ && next_round_ <= settled_below_) return never;
    if (now < next_hello_) return next_hello_;
    next_hello_ = now + lapsed_hello_gap;
    send_hello(false);
  } else if (is_done) {
    if (all_answered) send_hello(true);
  } else if (leapt_over_.empty() && next_row(sent_below_) > sent_below_ + max_framed_gap) {
    send_hello(false, all_answered ? RoundRange{} : RoundRange{sent_below_, next_row(sent_below_)});
  } else {
    const Micros wake = send_supplements(now);
    return dial_ && dial_->connected ? wake : std::min(wake, send_readings(now));
  }
  return never;
}

Micros Source::send_supplements(Micros now) {
  if (!supplements_) return never;
  if (std::optional<LateReadings> message = supplements_->next_message(next_round_, now)) {
    message->generation = generation_;
    channel_->send(*message);
    channel_->expect_traffic(now);
  }
  return supplements_->next_due();
}

void Source::send_hello(bool goodbye, RoundRange gap_ahead) {
  Attach attach{config_.token, config_.token_was_granted || grant_.has_value(), goodbye};
  for (const SourceSensor& sensor : config_.sensors) attach.sensors.append(sensor.id);
  attach.sensors_digest = config_.sensors_digest;
  // Skipping a round is sending it.
  attach.offered = {std::min(backlog_.next_row(0), send_end()), next_round_};
  channel_->send(Hello{protocol_version, ++hello_serial_, std::move(attach), gap_ahead,
                       config_.binding.has_value(), goodbye ? bequest_ : Trailing<Bequest>()});
  welcomed_ = false;
}

// Present rounds merge with the others' for nothing, whereas old ones travel alone, in spare capacity.
void Source::leap_if_behind() {
  const Round end = send_end();
  if (front_ <= sent_below_ || end <= front_ || settled_below_ < leapt_to_ || credit_end_ <= front_) return;
  const bool is_live = end < front_ + window_ / 4 && end <= credit_end_;
  const Round target = is_live ? end - 1 : front_;
  // Long gaps go faster in order.
  if (backlog_.longest_gap_in({sent_below_, end}) > max_framed_gap) return;
  leapt_over_ = {sent_below_, target};
  sent_below_ = leapt_to_ = live_saved_below_ = target;
}

// Returns where the frame ends.
Round Source::send_frame(RoundRange rounds, Micros now) {
  if (next_row(rounds.first) == rounds.first) {
    const std::size_t room = channel_->room(now);
    channel_->send(MessageType::coded_readings, [&](ByteWriter& out) {
      rounds = encode_coded_readings(out, generation_, rounds.first, backlog_.rows(rounds), room, coder_);
    });
  } else {
    rounds.end = std::min({next_row(rounds.first), rounds.end, rounds.first + max_partial_rounds});
    channel_->send(MessageType::readings,
                   [&](ByteWriter& out) { encode_empty_readings(out, generation_, rounds); });
  }
  channel_->expect_traffic(now);
  resent_rounds_ += rounds.size();
  ever_sent_.for_each_gap_in(rounds, [&](RoundRange first_time) { resent_rounds_ -= first_time.size(); });
  ever_sent_.add({0, settled_below_});
  ever_sent_.add(rounds);
  return rounds.end;
}

Micros Source::send_readings(Micros now) {
  // The first frame after a leap tells the relay of it, so that must be able to go.
  if (now >= next_frame_ && channel_->room(now) > 0) leap_if_behind();
  for (bool has_sent = false;; has_sent = true) {
    const bool is_at_gap = next_row(sent_below_) > sent_below_ + max_framed_gap;
    const RoundRange live{sent_below_, is_at_gap ? 0 : std::min(send_end(), credit_end())};
    const RoundRange old{leapt_over_.first, std::min(leapt_over_.end, settled_below_ + window_ / 2 + 1)};
    if (live.empty() && old.empty()) {
      if (has_sent)
        next_frame_ =
            now + batch_interval(sent_below_ - std::max(settled_below_, live_saved_below_), window_);
      return has_sent && is_at_gap ? now : never;
    }
    if (now < next_frame_) return next_frame_;
    if (channel_->room(now) == 0) return channel_->next_room();
    // A source that cannot even keep up would never get to its old rounds.
    const bool has_kept_up = sent_below_ >= front_ || sent_below_ == leapt_to_;
    if (!live.empty() && (old.empty() || has_kept_up)) {
      sent_below_ = send_frame(live, now);
    } else {
      leapt_over_.first = send_frame(old, now);
    }
  }
}

}  // namespace grove
