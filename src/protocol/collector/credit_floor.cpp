#include "protocol/collector/credit_floor.h"

#include <algorithm>

#include "base/assert.h"
#include "protocol/tuning.h"

namespace grove {

void CreditFloor::set_all_at(Round round) {
  floor_ = front_ = rear_ = round;
  next_change_ = never;
}

void CreditFloor::observe(const Source& source, const Tempo& tempo, Micros now) {
  if (source.key >= motions_.size()) motions_.resize(source.key + 1);
  Motion& motion = motions_[source.key];
  const Round count = source.rounds->size();
  // A newcomer is healthy until it shows otherwise.
  if (motion.position == no_round)
    motion = {0, count, now, count, now, tempo.rounds_per_s(), tempo.rounds_per_s()};
  if (motion.count != count) motion.moved_at = now;
  motion.count = count;
  motion.position = source.rounds->end();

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
  for (const Source& source : sources) foremost = std::max(foremost, motions_[source.key].position);
  moving_.clear();
  for (const Source& source : sources) {
    const Motion& motion = motions_[source.key];
    const Micros idle_at = motion.moved_at + tempo.window_time();
    if (motion.position < foremost && now >= idle_at) continue;
    moving_.push_back({motion.position, source.sensors});
    if (motion.position < foremost)
      next_change_ =
          std::min({next_change_, idle_at, now + tempo.window_time() / pace_samples_per_window + 1});
  }
  return weighted_median(moving_);
}

// The highest floor that a moving source allows.
Round CreditFloor::allowed_by(const Source& source, const Terms& terms) const {
  const Motion& motion = motions_[source.key];
  const double planned = terms.tempo.rounds_per_s();
  if (terms.is_loaded && motion.usual_pace >= healthy_pace * std::min(planned, terms.rounds_per_s)) {
    // Without a queue, one that is behind has nothing to send yet, and waiting would make everybody as late.
    const Round gap = source.rounds->first_missing();
    if (terms.has_queue && gap < floor_ && gap + windows_to_wait_for * terms.tempo.window_rounds >= floor_)
      return floor_;
    if (motion.position >= floor_) return source.rounds->first_missing(floor_);
  }
  if (motion.position < floor_) return no_round;
  if (motion.pace >= brisk_pace * planned) return motion.position;
  return std::max(motion.position, front_ - std::min(front_, terms.window / 2));
}

void CreditFloor::update(std::span<const Source> sources, const Terms& terms, Micros now) {
  next_change_ = never;
  for (const Source& source : sources) observe(source, terms.tempo, now);
  front_ = find_front(sources, terms.tempo, now);
  if (terms.is_loaded) front_ = std::max(front_, floor_);
  // Only a long gap in the rounds, or new sources, can take the front this far.
  const Round longest = Round{most_window_gain} * terms.tempo.window_rounds;
  floor_ = std::clamp(floor_, front_ - std::min(front_, terms.is_loaded ? longest : terms.window), front_);
  Round floor = rear_ = front_;
  for (const Source& source : sources) {
    if (now >= motions_[source.key].moved_at + terms.tempo.window_time()) continue;
    floor = std::min(floor, allowed_by(source, terms));
    // A source that has leapt gains ground while its hole shrinks, however slowly the hole's start moves.
    rear_ = std::min(rear_, source.rounds->size());
  }
  GROVE_ASSERT(floor_ <= floor && floor <= front_);
  floor_ = floor;
}

}  // namespace grove
