#include "upgrade/format_9/seat_waits.h"

namespace grove::format_9 {

void SeatWaits::set(Revision order, const Seats& seats, Round closed_below, const Campus& campus) {
  const auto [place, is_new] = waits_.try_emplace(order);
  Wait& wait = place->second;
  if (is_new) {
    std::vector<Completeness::Stake> stakes;
    seats.for_each([&](SensorId id, const Seat& seat) {
      stakes.push_back({campus.sensors[id].series, seat.rounds.first});
      wait.first_start = std::min(wait.first_start, seat.rounds.first);
    });
    completeness_.set_series_count(campus.series.size());
    wait.source = completeness_.add(std::move(stakes));
  } else {
    rounds_.erase(rounds_.find(wait.round));
  }
  rounds_.insert(wait.round = std::max(closed_below, wait.first_start));
  completeness_.set_seal(wait.source, wait.round);
}

void SeatWaits::erase(Revision order) {
  const auto wait = waits_.extract(order);
  if (!wait) return;
  rounds_.erase(rounds_.find(wait.mapped().round));
  completeness_.remove(wait.mapped().source);
}

const std::vector<Round>& SeatWaits::by_series(const Campus& campus) const {
  completeness_.set_series_count(campus.series.size());
  return completeness_.complete_below();
}

}  // namespace grove::format_9
