#include "protocol/seats/seat_table.h"

#include <map>

namespace grove {
namespace {

auto place_of(const Seat& seat) { return std::pair(seat.sensor, seat.rounds.end); }

}  // namespace

const Seat* SeatTable::find(SensorNumber sensor, Round round) const {
  const auto seat = std::ranges::upper_bound(seats, std::pair(sensor, round), {}, place_of);
  return seat != seats.end() && seat->sensor == sensor && seat->rounds.first <= round ? &*seat : nullptr;
}

std::optional<SeatTable> SeatTable::after(const SeatOffer& offer, const EarliestEnd& earliest_end) const {
  if (offer.revision <= revision) return std::nullopt;
  SeatTable next{offer.revision, seats};
  if (!offer.items) return next;

  std::map<SensorNumber, SeatOffer::Item> to_open;
  for (const SeatOffer::Item& item : *offer.items) to_open.emplace(item.sensor, item);
  for (Seat& seat : next.seats) {
    const auto offered = to_open.find(seat.sensor);
    if (offered != to_open.end() && offered->second.id == seat.id) {
      to_open.erase(offered);
      continue;
    }
    const bool has_successor = offered != to_open.end() && offered->second.from != no_round;
    if (seat.is_open())
      seat.rounds.end =
          std::max({seat.rounds.first, earliest_end(seat), has_successor ? offered->second.from : 0});
    if (has_successor) offered->second.from = std::max(offered->second.from, seat.rounds.end);
  }
  for (const auto& [sensor, item] : to_open) {
    if (item.from != no_round) next.seats.push_back({sensor, item.id, {item.from, no_round}});
  }
  std::ranges::sort(next.seats, {},
                    [](const Seat& seat) { return std::pair(place_of(seat), seat.rounds.first); });
  return next;
}

}  // namespace grove
