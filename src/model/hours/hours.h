#pragma once

#include <absl/time/time.h>

#include "model/moments/round_set.h"

namespace grove {

// Some times of every week, such as those at which a building is occupied.
class Hours {
 public:
  // Such as "mon-fri 08:00-12:00,13:00-18:00; sat 09:00-13:00". Throws UserError.
  explicit Hours(std::string_view text);

  // The stretches of Unix time from `first` to `end` in which the zone's clocks show one of the times. So an
  // hour that the clocks repeat counts twice. Throws UserError for centuries.
  std::vector<std::pair<Micros, Micros>> between(Micros first, Micros end, absl::TimeZone zone) const;
  // An hour if all the times are whole hours, or else a minute.
  Micros grain() const;

 private:
  void add_part(std::string_view part);

  RoundSet minutes_;  // From the start of Monday.
};

}  // namespace grove
