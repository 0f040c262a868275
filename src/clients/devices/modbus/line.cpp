#include "clients/devices/modbus/line.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/assert.h"

namespace grove::modbus {
namespace {

using Kind = Outcome::Kind;

constexpr Micros max_learnt_patience = 30 * second;
constexpr Micros slowness_memory = 600 * second;
// A device that takes one connection needs a moment to notice that the last has ended.
constexpr Micros reconnect_pause = 500 * millisecond;
// Being this far past a deadline shows that the gateway has stalled, and that bytes may have waited since.
constexpr Micros least_stall = 500 * millisecond;
constexpr int failures_until_unreachable = 2;
// Silence may be the connection's fault, so it is renewed. Each renewal that does not help doubles the wait
// for the next, since some devices are deaf at the start of a connection.
constexpr int least_silent_turns = 2;
constexpr int most_silent_turns = 16;

Kind kind_of_exception(std::uint8_t code) {
  if (code == 5 || code == 6) return Kind::busy;
  return code == 10 || code == 11 ? Kind::unanswered : Kind::refused;
}

}  // namespace

void Line::set_times(Micros timeout, Micros pause) {
  timeout_ = timeout;
  pause_ = pause;
}

Micros Line::patience() const {
  return std::max(timeout_, std::min(slowest_answer_ * 3 / 2, max_learnt_patience));
}

Micros Line::free_at() const {
  return turn_ || phase_ == Phase::connecting || seems_stuck() ? never : phase_ends_;
}

bool Line::is_clear() const { return !turn_ && (silent_turns_ == 0 || awaited_.empty()); }

void Line::connect(Micros now) {
  GROVE_ASSERT(phase_ == Phase::closed && free_at() <= now);
  phase_ = Phase::connecting;
  phase_ends_ = now + std::max(patience(), default_timeout);
  wire_.connect();
}

void Line::ask(const Request& request, Micros now) {
  GROVE_ASSERT(is_connected() && free_at() <= now && !awaits(request.unit_id));
  awaited_[request.unit_id] = {request, ++last_transaction_, now};
  turn_ = {request.unit_id, now};
  has_asked_ = true;
  failed_connections_ = 0;
  wire_.send(encode(request, last_transaction_));
}

void Line::release() {
  if (phase_ == Phase::closed || !awaited_.empty()) return;
  wire_.close();
  forget_connection();
}

void Line::on_connected(Micros now) {
  phase_ = Phase::open;
  phase_ends_ = now + pause_;
}

void Line::on_bytes(ByteView bytes, Micros now) {
  const bool has_stalled = now - least_stall > deadline();
  unread_.insert(unread_.end(), bytes.begin(), bytes.end());
  while (may_begin_frame(unread_)) {
    const std::optional<Frame> frame = take_frame(unread_);
    if (!frame) return;
    on_frame(*frame, has_stalled, now);
  }
  hang_up("its answer is not Modbus TCP", now);
}

void Line::on_frame(const Frame& frame, bool has_stalled, Micros now) {
  const auto asked = awaited_.find(frame.unit_id);
  const auto abandoned = abandoned_.find(frame.unit_id);
  const bool is_in_turn = turn_ && turn_->unit_id == frame.unit_id;
  if (abandoned != abandoned_.end() && abandoned->second.transaction == frame.transaction) {
    note_delay(now - abandoned->second.sent, now);
    abandoned_.erase(abandoned);
    return;
  }
  if (asked == awaited_.end()) {
    if (turn_)
      awaited_.at(turn_->unit_id).misfit = fmt::format("unit {} answered in its place", frame.unit_id);
    return;
  }
  if (!has_stalled) note_delay(now - asked->second.sent, now);
  const std::optional<Words> words = frame.words_for(asked->second.request);
  const std::optional<std::uint8_t> exception = frame.exception_for(asked->second.request);
  if (frame.transaction != asked->second.transaction || (!words && !exception)) {
    asked->second.misfit = "its answer does not fit the request";
    return;
  }
  outcomes_.push_back(
      exception ? Outcome{kind_of_exception(*exception), frame.unit_id, describe_exception(*exception)}
                : Outcome{Kind::words, frame.unit_id, "", words.value_or(Words{})});
  if (has_stalled) outcomes_.back() = {Kind::stalled, frame.unit_id, "its answer's time is not known"};
  awaited_.erase(asked);
  has_heard_ = true;
  silent_turns_ = 0;
  max_silent_turns_ = least_silent_turns;
  if (is_in_turn) turn_.reset();
  // A late answer has kept the bus from the present request until now.
  if (turn_) turn_->began = now;
}

void Line::note_delay(Micros delay, Micros now) {
  if (delay <= slowest_answer_ && now - slowest_answer_at_ < slowness_memory) return;
  slowest_answer_ = std::min(delay, max_learnt_patience);
  slowest_answer_at_ = now;
}

void Line::hang_up(const std::string& cause, Micros now) {
  wire_.close();
  on_closed(cause, now);
}

void Line::on_closed(const std::string& cause, Micros now) {
  // Devices hang up on a connection that has been idle, and some after each answer.
  if (turn_) {
    outcomes_.push_back({has_heard_ ? Kind::interrupted : Kind::unanswered, turn_->unit_id, cause});
    awaited_.erase(turn_->unit_id);
  }
  if (!has_asked_ && ++failed_connections_ >= failures_until_unreachable)
    outcomes_.push_back({Kind::unreachable, 0, cause});
  const Micros pause = has_heard_ ? 0 : reconnect_pause;
  forget_connection();
  phase_ends_ = now + pause;
}

void Line::forget_connection() {
  phase_ = Phase::closed;
  phase_ends_ = 0;
  turn_.reset();
  unread_.clear();
  has_asked_ = false;
  has_heard_ = false;
  silent_turns_ = 0;
}

void Line::on_time(Micros now) {
  if (phase_ == Phase::connecting && now >= phase_ends_) hang_up("connecting timed out", now);
  if (turn_ && now >= turn_->began + patience()) {
    turn_.reset();
    ++silent_turns_;
    // The next answer would be taken for the rest of this one.
    if (!unread_.empty()) hang_up("its answer was cut short", now);
  }
  for (auto asked = awaited_.begin(); asked != awaited_.end();) {
    const auto& [unit_id, one] = *asked;
    if ((turn_ && turn_->unit_id == unit_id) || now < one.sent + 2 * patience()) {
      ++asked;
      continue;
    }
    outcomes_.push_back(
        {Kind::unanswered, unit_id, one.misfit.empty() ? "the request timed out" : one.misfit});
    abandoned_[unit_id] = one;
    asked = awaited_.erase(asked);
  }
  if (seems_stuck() && awaited_.empty()) {
    max_silent_turns_ = std::min(2 * max_silent_turns_, most_silent_turns);
    has_heard_ = false;
    hang_up("nothing answers", now);
  }
}

Micros Line::deadline() const {
  Micros earliest = phase_ == Phase::connecting ? phase_ends_ : never;
  for (const auto& [unit_id, asked] : awaited_) {
    const bool is_in_turn = turn_ && turn_->unit_id == unit_id;
    earliest = std::min(earliest, is_in_turn ? turn_->began + patience() : asked.sent + 2 * patience());
  }
  return earliest;
}

}  // namespace grove::modbus
