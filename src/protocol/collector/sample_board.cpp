#include "protocol/collector/sample_board.h"

namespace grove {
namespace {

constexpr std::size_t samples_in_part = 4096;
// After this an earlier round may follow, or one reading from a wrong clock would stay for ever.
constexpr Micros newest_stands_for = 60 * second;

}  // namespace

void SampleBoard::post(const SampleNews& news, std::size_t sensor_count, Micros now) {
  entries_.resize(std::max(entries_.size(), sensor_count));
  for (const auto& [sensor, round, steps] : news.samples) {
    if (sensor >= sensor_count) continue;
    Entry& entry = entries_[sensor];
    if (!entry.has_sample() || round >= entry.round || now - entry.heard_at > newest_stands_for)
      entry = {round, steps, now};
  }
}

void SampleBoard::copy(const SampleNews& news, std::size_t sensor_count, Micros now) {
  entries_.resize(std::max(entries_.size(), sensor_count));
  for (const auto& [sensor, round, steps] : news.samples) {
    if (sensor >= sensor_count) continue;
    Entry& entry = entries_[sensor];
    if (round != entry.round || steps != entry.steps) entry = {round, steps, now};
  }
}

SampleNews SampleBoard::next_part() {
  if (next_told_ >= entries_.size()) next_told_ = 0;
  SampleNews part;
  for (; next_told_ < entries_.size() && part.samples.size() < samples_in_part; ++next_told_) {
    const Entry& entry = entries_[next_told_];
    if (entry.has_sample()) part.samples.push_back({next_told_, entry.round, entry.steps});
  }
  return part;
}

}  // namespace grove
