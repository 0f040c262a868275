#include "model/readings/hold_timeline.h"

#include <ranges>
#include <utility>

namespace grove {
namespace {

// A sender's retry may come after its rounds are sealed, and must not end the hold again.
constexpr std::size_t kept_closed_faults = 16;
// In a stored report's flags, above its origin.
constexpr unsigned followed_flag = 32;

}  // namespace

HoldTimeline::Reports::iterator HoldTimeline::owner_of(Round round) {
  const auto later = reports_.upper_bound(round);
  return later == reports_.begin() ? reports_.end() : std::prev(later);
}

Round HoldTimeline::end_of_own(Reports::const_iterator report) const {
  return ++report == reports_.end() ? no_round : report->first;
}

HoldTimeline::Outcome HoldTimeline::add(const Value& value, Earlier earlier) {
  const bool is_new_state = is_present(value);
  const Outcome outcome = place(value, is_new_state, earlier);
  if (!is_new_state) return outcome;
  const bool is_last = outcome <= Outcome::replaces && reports_.rbegin()->first == value.at.round;
  // A value that is good again, with the time of its last change, gets a whole hold from that news on.
  Value lasting = value;
  if (state_ == State::renewed && value.at.round < ended_in_ &&
      (value.at <= present_at_ || (!faults_.empty() && value.at <= faults_.rbegin()->second)))
    lasting.stale_from += ended_in_ - value.at.round;
  if (!is_last || reports_.rbegin()->second.end < lasting.stale_from) carry(lasting);
  displaced_steps_ = value.at == present_at_ ? present_steps_ : no_reading;
  present_at_ = value.at;
  present_steps_ = value.steps;
  // It has outlasted these faults. One that comes with such a stamp now is news, and ends it on arrival.
  while (is_resumed() && !faults_.empty() && faults_.rbegin()->second >= value.at) {
    present_at_ = std::max(present_at_, faults_.rbegin()->second);
    faults_.erase(std::prev(faults_.end()));
  }
  state_ = State::live;
  return outcome;
}

bool HoldTimeline::is_present(const Value& value) {
  if (awaits_state()) return true;
  if (value.at == present_at_)
    return value.steps != present_steps_ && (state_ == State::live || value.steps != displaced_steps_);
  const auto owner = owner_of(value.at.round);
  const bool has_report =
      owner != reports_.end() && owner->first == value.at.round && owner->second.origin == Origin::reported;
  if (has_report && owner->second.offset == value.at.offset) return false;
  if (value.at > present_at_) return true;
  // A device that returns with its clock behind. In a round that has had no report, this is no retry.
  return is_dead() && value.at.round >= open_from_ && !has_report &&
         (owner == reports_.end() || owner->second.origin != Origin::dense);
}

HoldTimeline::Outcome HoldTimeline::place(const Value& value, bool is_present, Earlier earlier) {
  const Round own = value.at.round;
  Outcome outcome = Outcome::held;
  std::uint64_t first_steps = no_reading;
  if (const auto owner = owner_of(own); owner != reports_.end()) {
    const Report& other = owner->second;
    if (other.origin == Origin::dense) return Outcome::duplicate;
    if (owner->first == own && other.origin == Origin::reported) {
      const bool is_newer = value.at.offset > other.offset ||
                            (value.at.offset == other.offset && is_present && value.steps != other.steps);
      if (!is_newer) return Outcome::duplicate;
      first_steps = other.first_steps;
      if (earlier == Earlier::keeps_round && waits_for(own) && first_steps == no_reading) {
        first_steps = other.steps;
      } else if (!other.is_answered) {
        outcome = Outcome::replaces;
      }
    }
  }
  Round end = value.stale_from;
  if (!is_present || is_resumed()) {
    const auto fault = faults_.upper_bound(value.at);
    if (fault != faults_.end()) end = std::min(end, std::max(fault->first.round, own + 1));
    // Within a run, the next bad value may have come at once.
    if (is_known_fault(value.at) && (is_present || value.at < std::prev(fault)->second))
      end = std::min(end, own + 1);
  }
  const auto later = reports_.upper_bound(own);
  if (later != reports_.end() && std::min(end, later->first) <= open_from_) return Outcome::closed;
  if (end <= open_from_) return Outcome::closed;
  put(own, {.offset = value.at.offset, .steps = value.steps, .end = end, .first_steps = first_steps});
  return outcome;
}

// Reports from before the device's clock went back keep their own rounds, and the value gets the others.
void HoldTimeline::carry(const Value& value) {
  for (Round round = std::max({value.at.round + 1, ended_in_, open_from_}); round < value.stale_from;) {
    const auto owner = owner_of(round);
    const Origin origin = owner == reports_.end() ? Origin::carried : owner->second.origin;
    if (origin == Origin::dense) {
      round = end_of_own(owner);
    } else if (origin == Origin::reported && owner->first == round) {
      ++round;
    } else {
      put(round, {0, value.steps, value.stale_from, Origin::carried, true});
      round = end_of_own(reports_.find(round));
    }
  }
}

void HoldTimeline::put(Round round, const Report& report) {
  reports_.insert_or_assign(round, report);
  if (!report.is_answered) waiting_.insert(round);
  unanswered_.erase(round);
}

bool HoldTimeline::is_known_fault(Moment at) const {
  const auto later = faults_.upper_bound(at);
  return later != faults_.begin() && at <= std::prev(later)->second;
}

// The last end takes the present value's place, so that what is stamped before it is a backlog.
void HoldTimeline::expect_history() {
  if (state_ == State::live) return;
  const bool has_stamp = !faults_.empty() && faults_.rbegin()->second.round >= ended_in_;
  const Moment ended = has_stamp ? faults_.rbegin()->second : Moment{ended_in_, never};
  if (!has_stamp) faults_.emplace(ended, ended);
  state_ = State::ended;
  if (ended <= present_at_) return;
  present_at_ = ended;
  present_steps_ = displaced_steps_ = no_reading;
}

void HoldTimeline::expect_current(Round from, State state) {
  if (state_ == State::live) return;
  state_ = state;
  ended_in_ = std::max(ended_in_, from);
}

void HoldTimeline::end(const End& end) {
  if (end.kind == End::Kind::before_history) return expect_history();
  if (end.kind == End::Kind::before_current)
    return expect_current(std::min(end.at.round, end.arrival), State::renewed);
  if (end.kind == End::Kind::before_repeat) {
    if (state_ == State::suspended && end.at == present_at_) expect_current(end.arrival, State::resumed);
    return;
  }
  const bool has_stamp = end.kind == End::Kind::stamped || end.kind == End::Kind::past;
  if (has_stamp && is_known_fault(end.at)) return;
  if (end.kind == End::Kind::past) {
    faults_.emplace(end.at, end.at);
    auto owner = owner_of(end.at.round);
    if (owner != reports_.end() && Moment{owner->first, owner->second.offset} <= end.at)
      cut(owner, std::max(end.at.round, end.earliest));
    return;
  }
  // A stamp that is not after the present value's cannot be the time of its end.
  const bool is_in_order = has_stamp && end.at > present_at_;
  const Round round = is_in_order ? end.at.round : end.arrival;
  cut_all(std::max(round, end.earliest));
  ended_in_ = std::min(round, end.arrival);
  if (is_in_order) {
    const auto later = faults_.upper_bound(end.at);
    const bool goes_on = later != faults_.begin() && std::prev(later)->first > present_at_;
    faults_[goes_on ? std::prev(later)->first : end.at] = end.at;
  }
  if (end.kind == End::Kind::restart) faults_.clear();
  if (end.kind == End::Kind::repeated && (state_ == State::live || state_ == State::suspended)) {
    state_ = State::suspended;
  } else if (end.kind == End::Kind::restart) {
    state_ = State::restarted;
  } else if (state_ != State::restarted) {
    state_ = has_stamp && !is_dead() ? State::ended : State::dead;
  }
}

void HoldTimeline::cut_all(Round round) {
  auto report = owner_of(round);
  for (report = report == reports_.end() ? reports_.begin() : report; report != reports_.end(); ++report)
    cut(report, round);
}

void HoldTimeline::cut(Reports::iterator report, Round round) {
  auto& [own, held] = *report;
  round = std::max(round, held.origin == Origin::carried ? own : own + 1);
  if (held.origin == Origin::dense || round >= held.end) return;
  held.end = round;
}

void HoldTimeline::close_before(Round round) {
  open_from_ = std::max(open_from_, round);
  while (!reports_.empty() && end_of_own(reports_.begin()) <= open_from_ &&
         reports_.begin()->second.is_answered) {
    reports_.erase(reports_.begin());
  }
  while (faults_.size() > kept_closed_faults &&
         std::next(faults_.begin(), kept_closed_faults)->second.round < open_from_)
    faults_.erase(faults_.begin());
}

void HoldTimeline::count_report(bool has_cell) {
  require_format(!waiting_.empty(), "no report waits");
  const auto report = reports_.find(waiting_.extract(waiting_.begin()).value());
  Report& held = report->second;
  held.is_answered = std::exchange(held.first_steps, no_reading) == no_reading && has_cell;
  if (!held.is_answered) unanswered_.insert(report->first);
  if (report != reports_.begin()) compact(std::prev(report));
  compact(report);
}

void HoldTimeline::answer(Round report) {
  require_format(unanswered_.erase(report) == 1, "a report has had its verdict");
  reports_.at(report).is_answered = true;
}

std::uint64_t HoldTimeline::first_value_of(Round report) const {
  const Report& held = reports_.at(report);
  return held.first_steps == no_reading ? held.steps : held.first_steps;
}

bool HoldTimeline::has_report_in(Round round) const {
  const auto later = reports_.upper_bound(round);
  if (later == reports_.begin()) return false;
  const auto& [own, held] = *std::prev(later);
  return held.origin == Origin::dense || (held.origin == Origin::reported && own == round);
}

RoundRange HoldTimeline::repeats_of(Reports::const_iterator report) const {
  const auto& [own, held] = *report;
  return {std::max(held.origin == Origin::carried ? own : own + 1, open_from_),
          std::min(held.end, end_of_own(report))};
}

void HoldTimeline::for_each_run(RoundRange rounds,
                                const std::function<void(RoundRange, std::uint64_t)>& visit) const {
  Round next = std::max(rounds.first, open_from_);
  const auto visit_until = [&](Round end, std::uint64_t steps) {
    end = std::min(end, rounds.end);
    if (next < end) visit({std::exchange(next, end), end}, steps);
  };
  auto report = reports_.upper_bound(next);
  if (report != reports_.begin()) --report;
  for (; report != reports_.end() && next < rounds.end; ++report) {
    const auto& [own, held] = *report;
    visit_until(own, no_reading);
    next = std::max(next, held.origin == Origin::dense ? end_of_own(report) : repeats_of(report).first);
    visit_until(repeats_of(report).end, held.steps);
  }
  visit_until(no_round, no_reading);
}

Round HoldTimeline::reports_end() const {
  for (const auto& [own, report] : reports_ | std::views::reverse) {
    if (report.origin != Origin::carried) return own + 1;
  }
  return 0;
}

Round HoldTimeline::values_end() const {
  return reports_.empty() ? 0 : std::max(reports_.rbegin()->first + 1, reports_.rbegin()->second.end);
}

void HoldTimeline::compact(Reports::iterator report) {
  auto& [own, held] = *report;
  if (held.origin != Origin::reported || !held.is_answered || end_of_own(report) != own + 1) return;
  held = {.end = own, .origin = Origin::dense, .is_answered = true};
  if (std::next(report)->second.origin == Origin::dense) reports_.erase(std::next(report));
  if (report != reports_.begin() && std::prev(report)->second.origin == Origin::dense) reports_.erase(report);
}

Round HoldTimeline::last_report_before(Round end) const {
  const auto later = reports_.lower_bound(end);
  return later == reports_.begin() ? 0 : std::prev(later)->first;
}

std::optional<HoldTimeline::End::Kind> HoldTimeline::end_by_lost(Moment at) const {
  if (at > present_at_) return state_ == State::live ? std::optional(End::Kind::stamped) : std::nullopt;
  const auto later = reports_.upper_bound(at.round);
  if (later == reports_.begin()) return std::nullopt;
  const auto& [own, report] = *std::prev(later);
  const bool is_repeated = report.origin == Origin::reported && own < at.round && at.round < report.end;
  return is_repeated ? std::optional(End::Kind::past) : std::nullopt;
}

void encode(ByteWriter& out, const HoldTimeline& timeline) {
  out.number(timeline.reports_.size());
  Round previous = 0;
  for (const auto& [round, report] : timeline.reports_) {
    const bool is_unanswered = timeline.unanswered_.contains(round);
    const bool is_followed = report.first_steps != no_reading;
    out.number(round - std::exchange(previous, round));
    out.number(static_cast<unsigned>(report.origin) << 3 | (timeline.waiting_.contains(round) ? 4U : 0U) |
               (is_unanswered ? 2U : 0U) | (report.is_answered ? 1U : 0U) |
               (is_followed ? followed_flag : 0U));
    encode(out, report.offset);
    out.number(report.steps);
    out.number(report.end - round);
    if (is_followed) out.number(report.first_steps);
  }
  out.number(timeline.faults_.size());
  for (const auto& [first, last] : timeline.faults_) {
    encode(out, first);
    encode(out, last);
  }
  std::apply([&](const auto&... field) { (encode(out, field), ...); }, HoldTimeline::plain_fields(timeline));
}

void decode(ByteReader& in, HoldTimeline& timeline) {
  using Origin = HoldTimeline::Origin;
  timeline = {};
  Round round = 0;
  for (std::size_t left = in.count(); left > 0; --left) {
    round += in.number(no_round - 2 - round);
    const std::uint64_t flags = in.number(2 * followed_flag - 1);
    const auto origin = static_cast<Origin>(flags % followed_flag >> 3);
    require_format(origin <= Origin::last, "a held value has an unknown origin");
    HoldTimeline::Report report{decoded<Micros>(in), in.number(), round + in.number(), origin,
                                (flags & 1) != 0};
    if ((flags & followed_flag) != 0) report.first_steps = in.number();
    timeline.reports_.emplace_hint(timeline.reports_.end(), round, report);
    if ((flags & 4) != 0) timeline.waiting_.insert(round);
    if ((flags & 2) != 0) timeline.unanswered_.insert(round);
  }
  for (std::size_t left = in.count(); left > 0; --left) {
    const auto first = decoded<HoldTimeline::Moment>(in);
    timeline.faults_.emplace(first, decoded<HoldTimeline::Moment>(in));
  }
  std::apply([&](auto&... field) { (decode(in, field), ...); }, HoldTimeline::plain_fields(timeline));
}

}  // namespace grove
