#include "protocol/source/supplement_queue.h"

#include <algorithm>
#include <utility>

#include "base/assert.h"

namespace grove {
namespace {

constexpr std::size_t min_batch_size = 64;

}  // namespace

void SupplementQueue::add(const Addition& addition) {
  GROVE_ASSERT(addition.kind == Addition::Kind::receipt || addition.rounds.first >= given_.sealed);
  while (!earliest_.empty() && earliest_.back().second >= addition.rounds.first) earliest_.pop_back();
  earliest_.emplace_back(end(), addition.rounds.first);
  additions_.push(addition);
  // A value that is called saved must be in the next answer.
  if (addition.kind == Addition::Kind::receipt && !addition.rounds.empty()) seal(0, addition.rounds.end);
}

void SupplementQueue::seal(Round round, Round repeated_below) {
  const Limits limits{std::max(round, given_.sealed), std::max(repeated_below, given_.repeated)};
  if (std::exchange(given_, limits) == limits) return;
  if (repeated_below > 0) keep_trailing();
  if (additions_.empty()) {
    settled_ = limits;
  } else if (!pending_.empty() && pending_.back().after == end()) {
    pending_.back().limits = limits;
  } else {
    pending_.push({end(), limits});
  }
}

SupplementQueue::Limits SupplementQueue::limits_after(std::uint64_t number) const {
  const auto pending = pending_.items();
  const auto later = std::ranges::upper_bound(pending, number, {}, &PendingLimits::after);
  const Limits limits = later == pending.begin() ? settled_ : std::prev(later)->limits;
  if (given_.repeated == 0 || number == end()) return limits;
  // A gateway that starts with a backlog gives one seal for all of it, and replicas keep unsealed repeats in
  // memory.
  const Round untouched_below = std::ranges::lower_bound(earliest_, std::pair(number, Round{0}))->second;
  return {std::clamp(untouched_below, limits.sealed, given_.sealed),
          std::clamp(untouched_below, limits.repeated, given_.repeated)};
}

void SupplementQueue::on_state(const BindingState& state, bool is_answer, Micros now) {
  if (std::exchange(awaits_answer_, false) && !additions_.empty() && !has_ridden_) {
    batch_size_ = std::clamp(now - sent_at_ < supplement_time ? batch_size_ * 2 : batch_size_ / 2,
                             min_batch_size, max_supplement_readings);
  }
  if (is_answer && state.supplements == sent_.after)
    repeated_below_ = std::max(repeated_below_, sent_.limits.repeated);
  // A leader that has been deposed may answer an enquiry from older state.
  committed_ = {std::max(committed_.seal, state.seal), std::max(committed_.supplements, state.supplements),
                state.unix_time, std::max(committed_.campus_version, state.campus_version)};
  heard_at_ = now;
}

SupplementQueue::Numbers SupplementQueue::take_saved() {
  const Numbers saved{first_, std::clamp(committed_.supplements, first_, end())};
  additions_.pop(saved.end - saved.first);
  first_ = saved.end;
  while (!earliest_.empty() && earliest_.front().first < first_) earliest_.pop_front();
  for (; !pending_.empty() && pending_.front().after <= first_; pending_.pop())
    settled_ = pending_.front().limits;
  return saved;
}

SupplementQueue::Numbers SupplementQueue::take_rest() {
  const Numbers rest{first_, end()};
  additions_.clear();
  earliest_.clear();
  first_ = rest.end;
  return rest;
}

Round SupplementQueue::send_limit() const {
  const Seal& seal = committed_.seal;
  if (seal.trails && seal.below >= last_plain_seal_) return no_round;
  return given_.repeated > 0 ? seal.below : std::max(settled_.sealed, seal.below);
}

// A seal on the condition of its rows may not pass an addition either, so the message must take them all.
std::optional<Ride> SupplementQueue::ride_with(std::optional<Round> ridden_end, const Seal& seal) const {
  if (!ridden_end || additions_.size() > batch_size_) return std::nullopt;
  const bool has_news = seal.trails && committed_.seal.trails && ride_.rows_end <= *ridden_end &&
                        ride_.sealed_below > seal.below;
  return Ride{*ridden_end, has_news ? ride_.sealed_below : 0};
}

std::optional<LateReadings> SupplementQueue::next_message(Round next_round,
                                                          std::span<const SourceSensor> sensors, Micros now,
                                                          std::optional<Round> ridden_end) {
  if (next_round > sealed_below() || !additions_.empty())
    trail_until_ = std::max(trail_until_, now + lone_seal_gap);
  if (awaits_answer_) return std::nullopt;
  const std::size_t count = std::min(additions_.size(), batch_size_);
  const Limits limits = limits_after(first_ + count);
  const Seal seal{std::max(committed_.seal.below, limits.sealed), now < trail_until_, lateness_};
  const bool has_new_seal = seal > committed_.seal && (seal.trails || committed_.seal.trails);
  // A successor that is further on keeps the log ahead of this queue.
  const bool has_new_repeats = limits.repeated > repeated_below_ && committed_.supplements <= first_;
  const bool is_urgent = count > 0 || has_new_repeats || (has_new_seal && next_round > send_limit());
  const std::optional<Ride> ride = ride_with(ridden_end, seal);
  // The gap counts from the last ride, or a seal that had once gone alone could stay out of step for ever.
  const bool seal_rides = ride && (has_new_seal || ride->sealed_below > 0) && now >= next_ride_;
  const bool enquiry_rides = ride && now >= sent_at_ + enquiry_gap - ride_leeway;
  next_due_ = sent_at_ + (has_new_seal ? lone_seal_gap : enquiry_gap + (has_ridden_ ? ride_leeway : 0));
  if (!is_urgent && !seal_rides && !enquiry_rides && now < next_due_) return std::nullopt;

  LateReadings message = message_of(count, limits.repeated, sensors);
  message.ride = ride;
  has_ridden_ = ride.has_value();
  if (ride) next_ride_ = now + lone_seal_gap - ride_leeway;
  message.seal = has_new_seal ? seal : committed_.seal;
  if (!message.seal.trails) last_plain_seal_ = std::max(last_plain_seal_, message.seal.below);
  awaits_answer_ = true;
  sent_ = {first_ + count, limits};
  sent_at_ = now;
  return message;
}

LateReadings SupplementQueue::message_of(std::size_t count, Round repeated_below,
                                         std::span<const SourceSensor> sensors) const {
  const std::uint64_t first = std::min(first_, committed_.supplements);
  LateReadings message{0, first};
  LateReadings::OfGateway more{first_ + count - first, {}, repeated_below, first < first_};
  for (const Addition& each : additions_.items().first(count)) {
    if (each.is_reading()) message.readings.push_back({each.rounds.first, each.position, each.steps});
    if (each.kind == Addition::Kind::repeat)
      more.repeats.push_back({sensors[each.position].id, each.rounds, each.steps});
  }
  std::ranges::sort(message.readings, {}, &LateReading::cell);
  if (more.numbers > 0 || repeated_below > 0) message.of_gateway = std::move(more);
  return message;
}

}  // namespace grove
