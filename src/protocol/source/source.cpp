#include "protocol/source/source.h"

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr Round max_round = Round{1} << 48;

}  // namespace

Source::Source(SourceConfig config, Transport& transport, OnVerdictRun on_verdicts,
               OnSupplementVerdicts on_supplement_verdicts)
    : config_(std::move(config)),
      transport_(transport),
      on_verdicts_(std::move(on_verdicts)),
      on_supplement_verdicts_(std::move(on_supplement_verdicts)),
      backlog_(config_.sensors),
      sender_(backlog_),
      next_round_(std::min(config_.first_round, max_round)),
      connection_(config_, transport) {
  if (config_.binding) supplements_.emplace(*config_.binding);
}

std::optional<Verdict> Source::submit(Round round, std::span<const std::uint64_t> steps, IfFull if_full) {
  // Of a lease that is forgotten, only an earlier run can have saved this row.
  const bool is_restart = config_.may_restart && config_.token_was_granted;
  if (stop_reason_) return stop_reason_ == Verdict::expired && !is_restart ? Verdict::fenced : stop_reason_;
  if (round < next_round_ || leaving_) return Verdict::late;
  if (is_beyond_horizon(round)) return Verdict::beyond_horizon;
  const Round past_credit = connection_.has_route() ? round - std::min(round, sender_.common_limit()) : 0;
  const std::size_t used_bytes =
      std::max(backlog_.size_bytes(), backlog_.row_count() * config_.bytes_per_round);
  if (if_full == IfFull::refuse && shedder_.refuses({used_bytes >= config_.max_buffer_bytes, backlog_.empty(),
                                                     past_credit, sender_.window()})) {
    next_round_ = round + 1;
    decline(round);
    // An earlier run may have saved it.
    return is_restart && !grant_ ? Verdict::expired : Verdict::overloaded;
  }
  tell_dating_before(round);
  backlog_.push(round, steps);
  next_round_ = round + 1;
  return std::nullopt;
}

void Source::skip_to(Round round) {
  if (leaving_ || is_beyond_horizon(round)) return;
  tell_dating_before(round);
  next_round_ = std::max(next_round_, round);
}

// It can wait for the next Hello, unless a round would take the collector ahead of its clock.
void Source::tell_dating_before(Round round) {
  if (timing() == told_timing_ || !grant_ || round <= collector_present() + 1) return;
  told_timing_ = timing();
  leaps_.stop_at(next_round_);
}

void Source::decline(Round round) {
  refused_at_ = now_;
  if (config_.may_restart && round < next_round_) declined_.add({round, round + 1});
}

void Source::leap_to(Round round) {
  const Round from = next_round_;
  skip_to(round);
  if (next_round_ > from) leaps_.leap_from(from);
}

void Source::supplement(const Addition& addition) {
  GROVE_ASSERT(supplements_ && on_supplement_verdicts_ && !leaving_ &&
               addition.position < config_.sensors.size());
  supplements_->add(addition);
}

void Source::seal(Round round, Round repeated_below) {
  GROVE_ASSERT(supplements_ && round < max_round);
  next_round_ = std::max(next_round_, round);
  supplements_->seal(round, repeated_below);
}

void Source::seal_with_rows(Round round) {
  GROVE_ASSERT(supplements_ && round <= next_round_);
  supplements_->seal_with_rows({next_round_, round});
}

void Source::abandon(Micros now) {
  state_ = State::stopped;
  connection_.close(now);
}

Round Source::start_of(std::uint32_t position) const {
  GROVE_ASSERT(grant_ && grant_->binding && position < config_.sensors.size());
  const auto run = std::ranges::upper_bound(run_ends_, position) - run_ends_.begin();
  return std::max(grant_->runs.at(run).start, grant_->binding->seal.below);
}

bool Source::is_beyond_horizon(Round round) const {
  if (round >= max_round) return true;
  if (!grant_ || config_.binding || round <= std::max(next_round_, settled_below()) + horizon_rounds)
    return false;
  return round > collector_present() + horizon_rounds;
}

Round Source::collector_present() const {
  if (!grant_) return 0;
  const Micros since = std::max<Micros>(now_ - granted_at_, 0);
  return grant_->present_round + static_cast<Round>(since / std::max<Micros>(grant_->clock.period, 1));
}

// Credit never reaches a round after a long gap unless the source first says that it skips the gap.
bool Source::is_far(Round round) const { return round > next_round_; }

Round Source::credit_end() const {
  if (!attached()) return 0;
  // A lapsed source must offer a round that is not final before it is given credit again.
  return grant_->state == LeaseState::lapsed ? sender_.own_limit() : sender_.credit_end();
}

void Source::on_connected(ConnectionId connection, const Peer& /*peer*/, Micros /*now*/) {
  connection_.on_connected(connection);
}

void Source::on_bytes(ConnectionId connection, ByteView bytes, Micros now) {
  // A relay says nothing that matters before Hello.
  if (!connection_.is_on(connection)) return;
  try {
    connection_.channel()->receive(bytes, now,
                                   [&](MessageType type, ByteReader& in) { handle(type, in, now); });
  } catch (const MalformedInput& error) {
    transport_.note_protocol_error(connection, error.what());
    on_closed(connection, now);
  }
}

void Source::on_closed(ConnectionId connection, Micros now) { connection_.on_closed(connection, now); }

void Source::handle(MessageType type, ByteReader& in, Micros now) {
  if (state_ == State::stopped) return;
  if (type == MessageType::welcome) return on_welcome(decoded<Welcome>(in), now);
  if (type == MessageType::lease_rounds) {
    LeaseRounds told = decoded<LeaseRounds>(in);
    if (!grant_) passed_before_ = std::move(told.rounds);
    if (told.stints) stints_ = std::move(*told.stints);
    return;
  }
  if (type == MessageType::wrong_version) throw MalformedInput(decoded<WrongVersion>(in).text);
  if (type == MessageType::no_route) return connection_.on_no_route(now);
  require_format(type == MessageType::progress || type == MessageType::late_answer,
                 "a message that is not for a source");
  if (state_ == State::asking) return;
  if (type == MessageType::progress) {
    sender_.on_progress(decoded<Progress>(in));
    connection_.on_route();
  } else {
    const auto answer = decoded<LateAnswer>(in);
    require_format(supplements_ && supplements_->awaits_answer(), "an answer to nothing");
    if (!answer.active) return send_hello(Purpose::greeting);
    supplements_->on_state(answer.state, true, now);
    is_outdated_ |= answer.is_outdated;
  }
  if (grant_) settle();
}

void Source::on_welcome(Welcome welcome, Micros now) {
  if (welcome.serial != hello_serial_) return;
  check_welcome(welcome, config_.sensors.size());
  // Rounds submitted since the last poll go by the grant that passed them: the next may not list them as
  // late.
  if (grant_) settle();

  const Grant& grant = welcome.grant;
  const LeaseState lease = grant.state;
  if (config_.former_token != 0 && !grant_ &&
      (lease == LeaseState::forgotten || lease == LeaseState::not_allowed)) {
    config_.former_token = 0;
    // They may be those of another source's lease.
    passed_before_ = {};
    stints_.clear();
    return send_hello(Purpose::greeting);
  }
  held_ = lease == LeaseState::held;
  require_format(grant.runs.empty() || grant.binding.has_value() == supplements_.has_value(),
                 "a grant of another kind of lease");
  sender_.on_welcome(welcome, now);
  connection_.on_route();
  if (!grant.runs.empty()) {
    if (supplements_) supplements_->on_state(*grant.binding, false, now);

    if (!grant_) passed_before_.add({0, grant.frontier});
    grant_ = std::move(welcome.grant);
    run_ends_.clear();
    for (std::uint64_t end = 0; const LeaseRun& run : grant_->runs) run_ends_.push_back(end += run.count);
    granted_at_ = now;
    settle();
  }
  if (lease == LeaseState::active || lease == LeaseState::lapsed) {
    state_ = lease == LeaseState::active ? State::sending : State::lapsed;
  } else if (config_.binding && held_) {
    state_ = State::standing_by;
    next_hello_ = now + held_hello_gap;
  } else {
    stop(lease == LeaseState::released && leaving_ ? std::nullopt : std::optional(refusal_for(lease)));
  }
}

void Source::settle() {
  if (supplements_) report(supplements_->take_saved(), Verdict::saved);
  declined_.drop_before(settled_below());
  if (backlog_.empty() || backlog_.rounds().first >= settled_below()) return;
  const RoundRange rounds{backlog_.rounds().first, std::min(backlog_.rounds().end, settled_below())};
  backlog_.drop_before(settled_below());
  shedder_.on_settled(rounds.size());
  judge_by_grant(*grant_, rounds, static_cast<std::uint32_t>(config_.sensors.size()), on_verdicts_);
}

void Source::repeat_verdict(Round round) {
  GROVE_ASSERT(knows_verdict(round));
  next_round_ = round + 1;
  judge_by_grant(*grant_, {round, next_round_}, static_cast<std::uint32_t>(config_.sensors.size()),
                 on_verdicts_);
}

void Source::report(SupplementQueue::Numbers numbers, Verdict verdict) const {
  if (numbers.first < numbers.end) on_supplement_verdicts_(numbers.first, numbers.end, verdict);
}

void Source::stop(std::optional<Verdict> reason) {
  state_ = State::stopped;
  stop_reason_ = reason;
  if (supplements_) report(supplements_->take_rest(), reason.value_or(Verdict::late));
  if (backlog_.empty()) return;
  const RoundRange rounds = backlog_.rounds();
  backlog_.drop_before(no_round);
  on_verdicts_(
      {rounds, 0, static_cast<std::uint32_t>(config_.sensors.size()), reason.value_or(Verdict::late)});
}

Micros Source::poll(Micros now) {
  now_ = now;
  if (state_ == State::stopped) {
    connection_.close(now);
    return never;
  }
  if (supplements_ && !on_supplement_verdicts_) supplements_->seal(next_round_);
  if (grant_) settle();
  const bool knows_home = state_ != State::asking && grant_;
  if (connection_.tend(
          {knows_home ? std::optional<std::size_t>(grant_->home) : std::nullopt, sender_.is_all_answered()},
          now))
    send_hello(Purpose::greeting);
  Channel* channel = connection_.channel();
  if (channel == nullptr) return connection_.next_due();
  if (grant_) channel->set_round_period(grant_->clock.period);
  const Micros wake = std::min(connection_.next_due(), speak(*channel, now));
  return std::min(wake, channel->flush(now));
}

Micros Source::speak(Channel& channel, Micros now) {
  if (state_ == State::asking || !sender_.is_all_answered() ||
      (supplements_ && supplements_->awaits_answer()))
    channel.expect_traffic(now);
  if (state_ == State::asking) return never;
  tell_of_refusals(channel, now);
  // Until a grant says that its rows are over, relays and the credit wait for more.
  const bool has_unknown_end = grant_ && settled_below() >= rows_end_ && !grant_->has_all_rows;
  if (leaving_ && settled()) {
    // Empty rounds that it leapt over must still go, or the later ones would never be answered.
    if (!sender_.is_all_answered()) return sender_.send(channel, /*end=*/0, now);
    // Rounds that a goodbye skips would not become final on this source's account.
    const bool has_untold = state_ == State::sending && first_declined() < skip_end();
    send_hello(has_untold ? Purpose::request : Purpose::goodbye);
  } else if (state_ != State::sending) {
    if (state_ == State::lapsed && next_round_ <= settled_below()) return never;
    if (now < next_hello_) return next_hello_;
    next_hello_ = now + lapsed_hello_gap;
    send_hello(Purpose::request);
  } else if (leaps_.stop() <= settled_below() ||
             (first_declined() <= settled_below() && skip_end() > settled_below())) {
    send_hello(Purpose::request);
  } else if (const RoundRange gap = sender_.gap_ahead(send_end()); !gap.empty()) {
    send_hello(Purpose::request, sender_.is_all_answered() ? RoundRange{} : gap);
  } else if (has_unknown_end && now >= next_hello_) {
    next_hello_ = now + lapsed_hello_gap;
    send_hello(Purpose::request);
  } else {
    return std::min(send_rows_and_supplements(channel, now), has_unknown_end ? next_hello_ : never);
  }
  return never;
}

void Source::tell_of_refusals(Channel& channel, Micros now) {
  if (!refused_at_ || now < next_refusing_) return;
  if (now - *std::exchange(refused_at_, std::nullopt) > refusing_memory) return;
  channel.send(Refusing{});
  next_refusing_ = now + refusing_gap;
}

// A supplement rides with rows only if all earlier ones are answered. Otherwise rows may be standing in
// queues, and it goes ahead of them.
Micros Source::send_rows_and_supplements(Channel& channel, Micros now) {
  // A move waits until all is answered, so the rounds that it leapt over must still go.
  const auto send_rows = [&] { return sender_.send(channel, connection_.is_moving() ? 0 : send_end(), now); };
  if (!sender_.is_all_answered()) {
    const Micros wake = send_supplements(channel, std::nullopt, now);
    return std::min(wake, send_rows());
  }
  const Micros wake = send_rows();
  const auto ridden_end = sender_.is_all_answered() ? std::nullopt : std::optional(sender_.sent_below());
  return std::min(wake, send_supplements(channel, ridden_end, now));
}

Micros Source::send_supplements(Channel& channel, std::optional<Round> ridden_end, Micros now) {
  if (!supplements_) return never;
  if (auto message = supplements_->next_message(next_round_, config_.sensors, now, ridden_end)) {
    message->generation = sender_.generation();
    channel.send(*message);
    channel.expect_traffic(now);
  }
  return supplements_->next_due();
}

void Source::send_hello(Purpose purpose, RoundRange gap_ahead) {
  const bool goodbye = purpose == Purpose::goodbye;
  Attach attach{config_.former_token != 0 ? config_.former_token : config_.token, is_resuming(), goodbye};
  for (const SourceSensor& sensor : config_.sensors) attach.sensors.append(sensor.id);
  attach.sensors_digest = config_.sensors_digest;
  dating_.doubts_leap = leaps_.on_hello(backlog_.next_row(0));
  // Skipping a round is sending it.
  attach.offered = {std::min(backlog_.next_row(0), skip_end()), next_round_};
  dating_.run = config_.run;
  told_timing_ = timing();
  dating_.has_declined = first_declined() < attach.offered.first;
  Hello hello{protocol_version, ++hello_serial_, std::move(attach), gap_ahead, config_.binding.has_value()};
  const bool has_pass = config_.binding && config_.binding->pass;
  if (has_pass || dating_ != Dating{}) hello.dating = dating_;
  if (has_pass) hello.pass = *config_.binding->pass;
  connection_.channel()->send(hello);
  state_ = State::asking;
}

}  // namespace grove
