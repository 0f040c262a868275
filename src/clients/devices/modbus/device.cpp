#include "clients/devices/modbus/device.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace grove::modbus {
namespace {

using Kind = Outcome::Kind;

// A value gets the time at which it was due, so that jitter never puts two in one round, unless it is later
// than this.
constexpr Micros max_jitter = second;
constexpr Micros dead_pause = second;
constexpr Micros busy_pause = 250 * millisecond;
constexpr Micros max_busy_wait = 10 * second;
constexpr Micros least_rest = 250 * millisecond;
// A joined request that fails again costs an exchange if it is refused, and timeouts if it is not answered.
constexpr Micros split_after_busy = 20 * second;
constexpr Micros rejoin_after_refusal = 2 * second;
constexpr Micros rejoin_after_silence = 60 * second;
constexpr Micros max_rejoin_wait = 3600 * second;

}  // namespace

std::string name_of_device(const ModbusPoint& point) {
  return fmt::format("the Modbus device {}:{} unit {}", point.host, point.port, point.unit_id);
}

Device::Device(std::vector<PolledSensor> sensors, Micros round, Listener& listener, Micros now)
    : given_sensors_(sensors),
      sensors_(std::move(sensors)),
      round_(round),
      listener_(listener),
      rejoin_wait_(rejoin_after_refusal) {
  for (const PolledSensor& sensor : sensors_)
    max_words_ = std::min<std::size_t>(max_words_, sensor.point.max_words);
  for (const Block& block : plan_blocks(sensors_, max_words_)) polls_.push_back({block, now});
}

std::optional<std::size_t> Device::earliest_poll(Errand errand) const {
  if (present_) return errand == Errand::poll ? present_ : std::nullopt;
  std::optional<std::size_t> earliest;
  for (std::size_t place = 0; place < polls_.size(); ++place) {
    const Errand needed = polls_[place].record == Record::mute ? Errand::retry : Errand::poll;
    if (needed == errand && (!earliest || polls_[place].due < polls_[*earliest].due)) earliest = place;
  }
  return earliest;
}

Micros Device::wanted_at(Errand errand) const {
  if (health_ != Health::alive)
    return errand == (is_dead() ? Errand::retry : Errand::check) ? rests_until_ : never;
  const std::optional<std::size_t> place = earliest_poll(errand);
  return place ? std::max(polls_[*place].due, rests_until_) : never;
}

Micros Device::unsure_from() const {
  const std::optional<std::size_t> place = is_dead() ? std::nullopt : earliest_poll(Errand::poll);
  return place ? std::min(polls_[*place].due, missed_from_) : never;
}

Request Device::begin(Errand errand, Micros now) {
  is_asking_ = true;
  if (health_ != Health::alive) return request_for(sensors_[witness_].point);
  const std::size_t place = earliest_poll(errand).value_or(0);
  present_ = place;
  Poll& poll = polls_[place];
  if (errand == Errand::poll) missed_from_ = std::min(missed_from_, poll.due);
  // Nothing is made up for. On a slow bus this also spreads the polls over their period.
  if (answers_.empty() && now - poll.due >= std::min(poll.block.period(), max_jitter)) poll.due = now;
  return padding_check_ ? *padding_check_ : poll.block.requests()[answers_.size()];
}

void Device::on_outcome(const Outcome& outcome, Micros slowest_answer, Micros now) {
  if (outcome.kind == Kind::unreachable) return die(outcome.cause, now);
  // After an edit, it may be the outcome of another's request.
  if (!std::exchange(is_asking_, false) || outcome.kind == Kind::interrupted) return;
  if (outcome.kind == Kind::stalled) {
    answers_.clear();
    padding_check_.reset();
  } else if (health_ != Health::alive) {
    on_probe_outcome(outcome, slowest_answer, now);
  } else if (present_ && padding_check_) {
    on_check_outcome(*present_, *padding_check_, outcome, now);
  } else if (present_) {
    on_poll_outcome(*present_, outcome, now);
  }
}

void Device::on_poll_outcome(std::size_t place, const Outcome& outcome, Micros now) {
  Poll& poll = polls_[place];
  if (outcome.kind == Kind::words) {
    if (answers_.size() == poll.block.requests().size() / 2) answered_at_ = now;
    answers_.push_back(outcome.words);
    if (answers_.size() < poll.block.requests().size()) return;
    padding_check_ = poll.padding.request_after(poll.block, answers_[answers_.size() / 2]);
    if (!padding_check_) finish_poll(place, now);
    return;
  }
  answers_.clear();
  present_.reset();
  if (outcome.kind == Kind::busy) return on_busy(poll, outcome.cause, now);
  poll.busy_since.reset();
  if (outcome.kind == Kind::unanswered) {
    rests_until_ = now;
    doubt(place, outcome.cause);
  } else if (!split(place, rejoin_after_refusal, now)) {
    poll.record = Record::refused;
    refuse(poll, outcome.cause, now);
  }
}

void Device::on_check_outcome(std::size_t place, Request check, const Outcome& outcome, Micros now) {
  using enum PaddingCheck::Finding;
  Poll& poll = polls_[place];
  padding_check_.reset();
  if (outcome.kind == Kind::busy || outcome.kind == Kind::unanswered) {
    if (outcome.kind == Kind::unanswered) poll.padding.note_silence();
    poll.record = Record::answered;
    on_poll_outcome(place, outcome, now);
    witness_ = poll.block.sensors.data() - sensors_.data();  // It may serve a block only from its start.
    return;
  }
  if (outcome.kind == Kind::refused) poll.padding.give_up();
  const auto finding = outcome.kind == Kind::words ? poll.padding.judge(check, outcome.words) : true_words;
  if (finding == true_words) return finish_poll(place, now);
  answers_.clear();
  present_.reset();
  if (finding == padding) split(place, rejoin_after_silence, now);
}

void Device::finish_poll(std::size_t place, Micros now) {
  Poll& poll = polls_[place];
  present_.reset();
  poll.busy_since.reset();
  poll.only_busy_since.reset();
  poll.record = Record::answered;
  report(poll, values_of(poll.block, std::exchange(answers_, {})), answered_at_);
  // Pieces are best joined once each has had its turn, which a slow bus never allows.
  if (now - (unsure_from() <= now ? poll.block.period() : 0) >= rejoin_at_) rejoin(now);
}

void Device::on_busy(Poll& poll, const std::string& cause, Micros now) {
  rests_until_ = now + busy_pause;
  poll.busy_since = poll.busy_since.value_or(now);
  if (rests_until_ - *poll.busy_since < std::min(poll.block.period(), max_busy_wait)) return;
  poll.busy_since.reset();
  refuse(poll, cause, now);
  if (poll.block.sensors.size() == 1) {
    poll.record = Record::refused;
    return;
  }
  const Micros since = poll.only_busy_since.value_or(now);
  poll.only_busy_since = since;
  if (now - since < split_after_busy) return;
  // It may be only one of the registers that is busy. Pieces that answer are joined again at once.
  const auto place = static_cast<std::size_t>(&poll - polls_.data());
  split(place, 0, now);
  polls_[place].only_busy_since = polls_[place + 1].only_busy_since = since;
}

// The best witness is a sensor of another request, and one that has been answered.
void Device::doubt(std::size_t place, const std::string& cause) {
  health_ = Health::doubted;
  present_ = place;
  cause_of_doubt_ = cause;
  const auto promise = [&](const Poll& poll) {
    if (poll.record == Record::mute) return 0;
    if (&poll == &polls_[place]) return 1;
    return poll.record == Record::answered || poll.record == Record::refused ? 3 : 2;
  };
  witness_ = &std::ranges::max_element(polls_, {}, promise)->block.sensors.back() - sensors_.data();
}

void Device::on_probe_outcome(const Outcome& outcome, Micros slowest_answer, Micros now) {
  if (outcome.kind == Kind::unanswered) {
    witness_ = (witness_ + 1) % sensors_.size();
    return die(outcome.cause, now);
  }
  // A converter may have passed on the overdue answer for the probe's. So its value is not used, and the
  // true one is left time to come while nothing is awaited.
  rests_until_ = now + std::max(least_rest, slowest_answer);
  if (is_dead()) {
    listener_.on_return(sensors_.front().point);
    // Its death has ended every hold, also of those that are seldom polled.
    for (Poll& poll : polls_) poll.due = std::min(poll.due, std::max(now, last_time_ + round_));
  }
  health_ = Health::alive;
  missed_from_ = never;
  if (const std::optional<std::size_t> place = std::exchange(present_, std::nullopt))
    blame_request(*place, now);
}

void Device::blame_request(std::size_t place, Micros now) {
  Poll& poll = polls_[place];
  const std::size_t words = poll.block.request().count;
  // Frames get lost, so one that was answered before is tried again as it is.
  if (poll.record != Record::answered && split(place, rejoin_after_silence, now)) {
    // Those of about its size would cost their timeouts too.
    for (std::size_t other = polls_.size(); other-- > 0;) {
      const bool is_like_it = other != place && other != place + 1 &&
                              polls_[other].record == Record::untried &&
                              polls_[other].block.request().count > words * 3 / 4;
      if (is_like_it) split(other, rejoin_after_silence, now);
    }
  } else if (poll.record == Record::missed || poll.record == Record::mute) {
    poll.record = Record::mute;
    refuse(poll, cause_of_doubt_, now);
  } else {
    poll.record = Record::missed;
  }
}

void Device::die(const std::string& cause, Micros now) {
  rests_until_ = now + dead_pause;
  const Micros due =
      present_ ? polls_[*present_].due : std::min(now, std::ranges::min(polls_, {}, &Poll::due).due);
  const Micros since = std::min(due, std::exchange(missed_from_, never));
  if (!is_dead()) listener_.on_death(sensors_, cause, std::max(since, last_time_ + 1));
  health_ = Health::dead;
  present_.reset();
  answers_.clear();
  padding_check_.reset();
}

void Device::report(Poll& poll, const std::vector<Value>& values, Micros read_at, bool has_failed) {
  const Micros time = poll.due + std::max<Micros>(read_at - max_jitter - poll.due, 0) / round_ * round_;
  // Other units on the bus may have kept a failed poll waiting. As a death, it counts from when it was due.
  const Micros dated = has_failed ? std::min(time, std::max(missed_from_, last_time_ + 1)) : time;
  last_time_ = std::max(last_time_, dated);
  missed_from_ = never;
  poll.due = std::max(poll.due + poll.block.period(), time + round_);
  for (std::size_t place = 0; place < values.size(); ++place)
    listener_.on_value(poll.block.sensors[place], values[place], dated);
}

void Device::refuse(Poll& poll, const std::string& cause, Micros now) {
  const Value refusal{fmt::format("{}: {}", name_of_device(sensors_.front().point), cause),
                      Verdict::bad_quality};
  report(poll, std::vector(poll.block.sensors.size(), refusal), now, true);
}

// Halving finds the register that the device lacks, or the size that it can answer. False if no smaller
// request would do.
bool Device::split(std::size_t place, Micros least_rejoin_wait, Micros now) {
  const Poll poll = polls_[place];
  const std::span<PolledSensor> sensors = poll.block.sensors;
  if (sensors.size() == 1) {
    // It may lack a register between a value and its scale factor.
    PolledSensor& sensor = sensors.front();
    if (poll.block.request().count <= sensor.point.words + 1) return false;
    sensor.reads_factor_apart = true;
    polls_[place].record = Record::untried;
    return true;
  }
  polls_[place] = {{sensors.subspan(sensors.size() / 2)}, poll.due};
  polls_.insert(polls_.begin() + static_cast<std::ptrdiff_t>(place),
                {{sensors.first(sensors.size() / 2)}, poll.due});
  if (poll.record == Record::rejoined) rejoin_wait_ *= 4;
  if (poll.record == Record::answered) rejoin_wait_ = 0;
  rejoin_wait_ = std::clamp(rejoin_wait_, least_rejoin_wait, max_rejoin_wait);
  rejoin_at_ = now + rejoin_wait_;
  return true;
}

// What made a request fail may have passed.
void Device::rejoin(Micros now) {
  rejoin_at_ = now + rejoin_wait_;
  std::vector<Poll> joined;
  for (const Poll& poll : polls_) {
    if (!joined.empty() && poll.record == Record::answered) {
      Poll& last = joined.back();
      const std::span both(last.block.sensors.data(), last.block.sensors.size() + poll.block.sensors.size());
      if ((last.record == Record::answered || last.record == Record::rejoined) &&
          fit_one_block(both, max_words_)) {
        // Neither may miss a poll, or get two in a round.
        const auto [sooner, later] = std::minmax({last.due, poll.due});
        last = {{both}, std::clamp(last_time_ + round_, sooner, later), Record::rejoined};
        continue;
      }
    }
    joined.push_back(poll);
  }
  polls_ = std::move(joined);
}

}  // namespace grove::modbus
