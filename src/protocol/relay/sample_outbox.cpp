#include "protocol/relay/sample_outbox.h"

namespace grove {
namespace {

// A message is what the link's share earns in this time, so that a partial waits 2 ms behind it at most.
constexpr Micros shortest_gap = 100 * millisecond;
// On a thin link the gap grows instead, or headers would be all that it carries.
constexpr std::size_t least_message_bytes = 128;
constexpr std::size_t most_message_bytes = 16 << 10;

}  // namespace

void SampleOutbox::add(std::span<const Sample> samples) {
  for (const Sample& sample : samples) {
    Sample& kept = waiting_[sample.sensor];
    if (sample.round >= kept.round) kept = sample;
  }
}

Micros SampleOutbox::send(Channel* up, Micros now, Micros patience) {
  if (waiting_.empty() || up == nullptr) return never;
  const Pacer& pacer = up->pacer();
  const std::size_t size =
      std::clamp(pacer.bytes_in(shortest_gap * link_percent / 100), least_message_bytes, most_message_bytes);
  const Micros gap = std::max(shortest_gap, pacer.time_for(Pacer::with_headers(size)) * 100 / link_percent);
  // An old mean says little of the link now.
  const bool is_measured = up->connection() == connection_ && now - measured_at_ < 4 * gap + patience;
  const Micros latest = measured_at_ + gap + patience;
  if (is_measured && now < (up->has_queued() ? measured_at_ + gap : latest)) return latest;

  if (is_measured && !up->window_is_full() &&
      pacer.time_for(pacer.wire_bytes() - wire_bytes_) * 100 <= (now - measured_at_) * busy_percent)
    up->send(take(size));
  connection_ = up->connection();
  wire_bytes_ = pacer.wire_bytes();
  measured_at_ = now;
  return waiting_.empty() ? never : now + gap + patience;
}

SampleNews SampleOutbox::take(std::size_t max_bytes) {
  auto next = waiting_.lower_bound(next_sensor_);
  if (next == waiting_.end()) next = waiting_.begin();
  SampleNews news;
  Bytes bytes;
  ByteWriter out(bytes);
  for (Sample before; next != waiting_.end() && bytes.size() < max_bytes; next = waiting_.erase(next)) {
    encode_sample(out, next->second, std::exchange(before, next->second));
    news.samples.push_back(next->second);
  }
  next_sensor_ = next == waiting_.end() ? 0 : next->first;
  return news;
}

}  // namespace grove
