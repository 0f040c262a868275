#include "protocol/source/supplement_queue.h"

#include <set>

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {
namespace {

constexpr std::size_t min_batch_size = 64;

// As many as one message can hold. It names a cell at most once in each of its lists, and a withdrawal goes
// with the reading that replaces it, so that no result shows the cell empty in between. The log would take a
// provisional reading for the very one that its message withdraws, so an equal one goes in the next.
std::span<const LateReading> first_batch(std::span<const LateReading> queued, std::size_t most) {
  std::size_t count = std::min(queued.size(), most);
  if (std::ranges::none_of(queued.first(count), &LateReading::withdraws)) return queued.first(count);
  std::set<std::pair<Round, std::uint32_t>> cells;
  const auto replaces = [&](std::size_t index) {
    if (index == 0 || index >= queued.size()) return false;
    const LateReading& former = queued[index - 1];
    const LateReading& next = queued[index];
    return former.withdraws() && !next.withdraws() && former.cell() == next.cell() &&
           (next.kind != LateReading::Kind::provisional || next.steps != former.steps);
  };
  for (std::size_t index = 0; index < count; ++index) {
    if (!replaces(index) && !cells.insert(queued[index].cell()).second) count = index;
  }
  return queued.first(replaces(count) ? count - 1 : count);
}

}  // namespace

void SupplementQueue::add(const LateReading& reading) {
  GROVE_ASSERT(reading.round >= sealed_below_);
  readings_.push(reading);
}

void SupplementQueue::seal(Round round) {
  if (round <= sealed_below_) return;
  sealed_below_ = round;
  if (readings_.empty()) {
    settled_seal_ = round;
  } else if (!pending_seals_.empty() && pending_seals_.back().after == end()) {
    pending_seals_.back().below = round;
  } else {
    pending_seals_.push({end(), round});
  }
}

Round SupplementQueue::seal_after(std::uint64_t number) const {
  const auto seals = pending_seals_.items();
  const auto later = std::ranges::upper_bound(seals, number, {}, &PendingSeal::after);
  return std::max(committed_.seal.below, later == seals.begin() ? settled_seal_ : std::prev(later)->below);
}

void SupplementQueue::on_state(const BindingState& state, Micros now) {
  if (std::exchange(awaits_answer_, false) && !readings_.empty()) {
    batch_size_ = std::clamp(now - sent_at_ < supplement_time ? batch_size_ * 2 : batch_size_ / 2,
                             min_batch_size, max_supplement_readings);
  }
  // A leader that has been deposed may answer an enquiry from older state.
  committed_ = {std::max(committed_.seal, state.seal), std::max(committed_.supplements, state.supplements),
                state.unix_time, std::max(committed_.campus_version, state.campus_version)};
  heard_at_ = now;
}

SupplementQueue::Numbers SupplementQueue::take_saved() {
  const Numbers saved{first_, std::clamp(committed_.supplements, first_, end())};
  readings_.pop(saved.end - saved.first);
  first_ = saved.end;
  for (; !pending_seals_.empty() && pending_seals_.front().after <= first_; pending_seals_.pop())
    settled_seal_ = pending_seals_.front().below;
  return saved;
}

SupplementQueue::Numbers SupplementQueue::take_rest() {
  const Numbers rest{first_, end()};
  readings_.clear();
  first_ = rest.end;
  return rest;
}

Round SupplementQueue::send_limit() const {
  const Seal& seal = committed_.seal;
  return seal.trails && seal.below >= last_plain_seal_ ? no_round : std::max(settled_seal_, seal.below);
}

std::optional<LateReadings> SupplementQueue::next_message(Round next_round, Micros now) {
  if (next_round > sealed_below() || !readings_.empty()) trail_until_ = now + lone_seal_gap;
  if (awaits_answer_) return std::nullopt;
  const std::span<const LateReading> batch = first_batch(readings_.items(), batch_size_);
  const std::size_t count = batch.size();
  const Seal seal{seal_after(first_ + count), now < trail_until_, lateness_};
  const bool has_new_seal = seal > committed_.seal && (seal.trails || committed_.seal.trails);
  const bool is_urgent = count > 0 || (has_new_seal && next_round > send_limit());
  next_due_ = sent_at_ + (has_new_seal ? lone_seal_gap : enquiry_gap);
  if (!is_urgent && now < next_due_) return std::nullopt;

  LateReadings message{0, first_, has_new_seal ? seal : committed_.seal};
  std::vector<LateReading> sorted(batch.begin(), batch.end());
  std::ranges::sort(sorted, {}, &LateReading::cell);
  for (const LateReading& one : sorted) message.of(one.kind).push_back(one);
  if (!message.seal.trails) last_plain_seal_ = std::max(last_plain_seal_, message.seal.below);
  awaits_answer_ = true;
  sent_at_ = now;
  return message;
}

}  // namespace grove
