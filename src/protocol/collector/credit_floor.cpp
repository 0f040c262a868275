#include "protocol/collector/credit_floor.h"

#include <algorithm>

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {

void CreditFloor::set_all_at(Round round) {
  floor_ = front_ = rear_ = round;
  next_change_ = never;
}

void CreditFloor::match_motions(std::span<const Source> sources) {
  const auto is_in_place = [&](std::size_t index) {
    return index < std::min(sources.size(), motions_.size()) && motions_[index].key == sources[index].key;
  };
  std::vector<std::size_t> moved;
  for (std::size_t index = 0; index < std::max(sources.size(), motions_.size()); ++index) {
    if (is_in_place(index)) continue;
    if (index < motions_.size()) set_aside_[motions_[index].key] = motions_[index];
    if (index < sources.size()) moved.push_back(index);
  }
  motions_.resize(sources.size());
  for (const std::size_t index : moved) {
    const auto known = set_aside_.extract(sources[index].key);
    motions_[index] = known ? known.mapped() : Motion{sources[index].key};
  }
}

void CreditFloor::observe(const Source& source, Motion& motion, const Tempo& tempo, Micros now) {
  const Round count = source.count;
  // A newcomer is healthy until it shows otherwise.
  if (motion.position == no_round)
    motion = {source.key, 0, count, now, count, now, tempo.rounds_per_s(), tempo.rounds_per_s()};
  if (motion.count != count) motion.moved_at = now;
  motion.count = count;
  motion.position = source.end;

  const Micros span = now - motion.sampled_at;
  if (span <= tempo.window_time() / pace_samples_per_window) return;
  motion.pace =
      static_cast<double>(count - std::min(count, motion.sampled_count)) * second / static_cast<double>(span);
  motion.usual_pace += (std::min(motion.pace, 2 * tempo.rounds_per_s()) - motion.usual_pace) / pace_memory;
  motion.sampled_count = count;
  motion.sampled_at = now;
}

// Sources that have been idle while others moved do not count.
Round CreditFloor::find_front(std::span<const Source> sources, const Tempo& tempo, Micros now) {
  Round foremost = 0;
  for (const Source& source : sources) foremost = std::max(foremost, source.end);
  moving_.clear();
  for (std::size_t index = 0; index < sources.size(); ++index) {
    const Motion& motion = motions_[index];
    const Micros idle_at = motion.moved_at + tempo.window_time();
    if (motion.position < foremost && now >= idle_at) continue;
    if (moving_.empty() || moving_.back().round != motion.position) moving_.push_back({motion.position});
    moving_.back().sensors += sources[index].sensors;
    if (motion.position < foremost)
      next_change_ =
          std::min({next_change_, idle_at, now + tempo.window_time() / pace_samples_per_window + 1});
  }
  return weighted_median(moving_);
}

// The highest floor that a moving source allows.
Round CreditFloor::allowed_by(const Source& source, const Motion& motion, const Terms& terms) const {
  const double planned = terms.tempo.rounds_per_s();
  if (terms.is_loaded && motion.usual_pace >= healthy_pace * std::min(planned, terms.rounds_per_s)) {
    // Without a queue, one that is behind has nothing to send yet, and waiting would make everybody as late.
    const Round gap = source.first_missing();
    if (terms.has_queue && gap < floor_ && gap + windows_to_wait_for * terms.tempo.window_rounds >= floor_)
      return floor_;
    if (motion.position >= floor_) return source.first_missing(floor_);
  }
  if (motion.position < floor_) return no_round;
  if (motion.pace >= brisk_pace * planned) return motion.position;
  return std::max(motion.position, front_ - std::min(front_, terms.window / 2));
}

void CreditFloor::update(std::span<const Source> sources, const Terms& terms, Micros now) {
  next_change_ = never;
  match_motions(sources);
  for (std::size_t index = 0; index < sources.size(); ++index)
    observe(sources[index], motions_[index], terms.tempo, now);
  front_ = find_front(sources, terms.tempo, now);
  if (terms.is_loaded) front_ = std::max(front_, floor_);
  // Only a long gap in the rounds, or new sources, can take the front this far.
  const Round longest = Round{most_window_gain} * terms.tempo.window_rounds;
  floor_ = std::clamp(floor_, front_ - std::min(front_, terms.is_loaded ? longest : terms.window), front_);
  Round floor = rear_ = front_;
  for (std::size_t index = 0; index < sources.size(); ++index) {
    if (now >= motions_[index].moved_at + terms.tempo.window_time()) continue;
    floor = std::min(floor, allowed_by(sources[index], motions_[index], terms));
    // A source that has leapt gains ground while its hole shrinks, however slowly the hole's start moves.
    rear_ = std::min(rear_, sources[index].count);
  }
  GROVE_ASSERT(floor_ <= floor && floor <= front_);
  floor_ = floor;
}

}  // namespace grove
