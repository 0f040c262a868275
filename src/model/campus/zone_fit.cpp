#include "model/campus/zone_fit.h"

#include <numeric>

namespace grove {

Micros longest_round_for_days(absl::TimeZone zone, Micros origin, Micros since) {
  constexpr Micros day = 86'400 * second;
  Micros length = day;
  for (Micros days = 0; days < 366; days += 30)
    length = std::gcd(length, origin + zone.At(absl::FromUnixMicros(since + days * day)).offset * second);
  return length;
}

}  // namespace grove
