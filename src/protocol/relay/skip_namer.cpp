#include "protocol/relay/skip_namer.h"

#include "protocol/tuning.h"

namespace grove {

void SkipNamer::name(Partial& partial, Micros now) {
  find_silent(partial, now);
  if (!wants_single_skips(now) || !partial.names_all) partial.drop_skips();
  const Micros sensors = partial.cover->sensors.size();
  const auto time_to_earn = [&](Micros skips) { return skips * second / (named_skips_per_s * sensors); };
  in_debt_until_ = std::max(in_debt_until_, now - second - time_to_earn(saved_named_skips)) +
                   time_to_earn(static_cast<Micros>(partial.skips.size()));
}

void SkipNamer::find_silent(Partial& partial, Micros now) {
  if (cover_ != partial.cover) {
    cover_ = partial.cover;
    habits_.assign(cover_->sensors.size(), {});
  }
  partial.silent = {};
  auto habit = habits_.begin();
  auto next = partial.skips.begin();
  auto kept = next;
  cover_->sensors.for_each([&](SensorId sensor) {
    const bool skips_all = next != partial.skips.end() && *next == Skip{sensor, 0, partial.round_count()};
    const bool is_recent = now < habit->recent_until;
    if (!skips_all) *habit = {now + silence_time, is_recent};
    if (skips_all && !(is_recent && habit->is_frequent)) {
      partial.silent.append(sensor);
      ++next;
    }
    while (next != partial.skips.end() && next->sensor == sensor) *kept++ = *next++;
    ++habit;
  });
  partial.skips.erase(kept, partial.skips.end());
}

}  // namespace grove
