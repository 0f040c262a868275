#include "clients/devices/mqtt/retained_values.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace grove::mqtt {
namespace {

constexpr int gaps_for_rhythm = 2;
constexpr Micros least_jitter = 100 * millisecond;

bool is_about(Micros gap, Micros period, int count = 1) {
  return period > 0 && std::abs(gap - count * period) <= std::max(least_jitter, period / 10);
}

}  // namespace

void RetainedValues::note_bridge_connected(Micros now) {
  republishing_until_ = now + republishing_time;
  republished_at_.clear();
}

bool RetainedValues::take(Digest topic, Digest content, bool may_repeat_unknown, Micros now) {
  const auto known = contents_.find(topic);
  if (known == contents_.end() && contents_.size() >= max_topics) return repeats_ == RetainedRepeats::all;
  const bool is_new = known == contents_.end() || known->second != content;
  const bool is_repeat = !is_new || may_repeat_unknown;
  if (is_new) contents_[topic] = changed_[topic] = content;
  Rhythm& rhythm = rhythms_[topic];
  if (is_repeat && !is_devices_own(topic, rhythm, now)) return false;
  const bool keeps_period = !rhythm.taken_at || (is_repeat && rhythm.doubted_at);
  rhythm = {.taken_at = now,
            .taken_unix_time = now + clock_offset_,
            .period = keeps_period ? rhythm.period : now - *rhythm.taken_at,
            .has_announced_bridge = rhythm.has_announced_bridge};
  if (rhythm.period > 0) changed_rhythms_.insert(topic);
  return true;
}

bool RetainedValues::is_devices_own(Digest topic, Rhythm& rhythm, Micros now) {
  if (now < republishing_until_ && now < republished_at_.try_emplace(topic, now).first->second + echo_time) {
    rhythm.has_announced_bridge = true;
    return false;
  }
  if (repeats_ != RetainedRepeats::when_due) return repeats_ == RetainedRepeats::all;
  return rhythm.has_announced_bridge || is_due(rhythm, now);
}

bool RetainedValues::is_due(Rhythm& rhythm, Micros now) const {
  const Micros silence =
      rhythm.taken_at ? now - *rhythm.taken_at : now + clock_offset_ - rhythm.taken_unix_time;
  if (rhythm.taken_at && silence < std::max(reconnection_time, round_ * 3 / 2)) return true;
  if (is_about(silence, rhythm.period)) return true;
  // The device has kept its pace, though the one message between came late, or the one before that never.
  if (rhythm.doubted_count == 1 && is_about(silence, rhythm.period, 2)) return true;
  if (rhythm.doubted_count == 1 && is_about(now - *rhythm.doubted_at, rhythm.period)) return true;
  rhythm.doubted_count = std::min(rhythm.doubted_count + 1, 2);
  // Repeats that keep an even pace are a device's, which has a new rhythm.
  const Micros gap = now - rhythm.doubted_at.value_or(rhythm.taken_at.value_or(now));
  rhythm.doubted_at = now;
  rhythm.even_gaps =
      gap > 0 && is_about(gap, std::exchange(rhythm.doubted_gap, gap)) ? rhythm.even_gaps + 1 : 0;
  if (rhythm.even_gaps < gaps_for_rhythm && !(gap > least_jitter && is_about(gap, round_))) return false;
  rhythm.period = gap;
  return true;
}

void RetainedValues::save(ByteWriter& out, bool everything) {
  const auto& entries = everything ? contents_ : changed_;
  out.number(entries.size());
  for (const auto& [topic, content] : entries) {
    out.number(topic);
    out.number(content);
  }
  changed_ = {};
}

void RetainedValues::load(ByteReader& in) {
  for (std::size_t left = in.count(); left > 0; --left) {
    const Digest topic = in.number();
    contents_[topic] = in.number();
  }
}

void RetainedValues::save_rhythms(ByteWriter& out, bool everything) {
  if (everything) {
    for (const auto& [topic, rhythm] : rhythms_) {
      if (rhythm.period > 0) changed_rhythms_.insert(topic);
    }
  }
  out.number(changed_rhythms_.size());
  for (const Digest topic : std::exchange(changed_rhythms_, {})) {
    const Rhythm& rhythm = rhythms_.at(topic);
    out.number(topic);
    out.number(std::max<Micros>(rhythm.taken_unix_time, 0) / millisecond);
    out.number(rhythm.period / millisecond);
  }
}

void RetainedValues::load_rhythms(ByteReader& in) {
  constexpr Micros max_ms = never / millisecond / 4;
  for (std::size_t left = in.count(); left > 0; --left) {
    Rhythm& rhythm = rhythms_[in.number()];
    rhythm.taken_unix_time = in.number<Micros>(max_ms) * millisecond;
    rhythm.period = in.number<Micros>(max_ms) * millisecond;
  }
}

}  // namespace grove::mqtt
