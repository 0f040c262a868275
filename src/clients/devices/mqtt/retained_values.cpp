#include "clients/devices/mqtt/retained_values.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace grove::mqtt {
namespace {

constexpr int gaps_for_rhythm = 2;
constexpr Micros least_jitter = 100 * millisecond;

bool is_about(Micros gap, Micros period) {
  return period > 0 && std::abs(gap - period) <= std::max(least_jitter, period / 10);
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
  const Micros gap = now - rhythm.taken_at.value_or(now);
  rhythm = {.taken_at = now,
            .period = is_repeat && rhythm.doubted_at ? rhythm.period : gap,
            .has_announced_bridge = rhythm.has_announced_bridge};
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
  if (rhythm.taken_at) {
    const Micros gap = now - *rhythm.taken_at;
    if (gap < std::max(reconnection_time, round_ * 3 / 2) || is_about(gap, rhythm.period)) return true;
  }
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

}  // namespace grove::mqtt
