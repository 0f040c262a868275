#include "upgrade/peer_minutes.h"

#include "store/query.h"

namespace grove::upgrade {
namespace {

// The rounds that start in the same minute.
RoundRange minute_of(Round round, RoundClock clock) {
  const auto first_from = [&](Micros time) {
    return time <= clock.origin_unix ? 0 : clock.round_at(time - 1) + 1;
  };
  const Micros start = clock.start_of(round) - clock.start_of(round) % store::minute;
  return {first_from(start), first_from(start + store::minute)};
}

}  // namespace

void PeerMinutes::for_each_minute(const std::function<void(old::Archive::Minute)>& visit) const {
  const auto columns = store::Columns::first(blocks_.manifest().series_end);
  RoundRange rest = rounds_;
  while (const std::optional<Round> round = blocks_.first_occupied(rest)) {
    const RoundRange rounds = store::intersection(minute_of(*round, blocks_.manifest().clock), rest);
    const store::Cells cells = read_total(blocks_, columns, {&rounds, 1});
    old::Archive::Minute minute{rounds.first};
    for (SeriesId series = 0; series < cells.size(); ++series) minute.by_series.push_back(cells[series]);
    visit(std::move(minute));
    rest.first = rounds.end;
  }
}

}  // namespace grove::upgrade
