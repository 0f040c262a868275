#include "protocol/ledger/gaps.h"

namespace grove {
namespace {

RoundRange span_of(const Seats& seats) {
  RoundRange span{no_round, 0};
  seats.for_each([&](SensorId, const Seat& seat) {
    span = {std::min(span.first, seat.rounds.first), std::max(span.end, seat.rounds.end)};
  });
  return span;
}

// Of a lease that the journal has only from `kept` on.
RoundRange lack_of(const SeatedLease& named, Forgotten::Start kept, const SeatBook::Account& account,
                   const SeatBook::View& view) {
  const Lease* const lease = view.leases.find(named.token);
  const bool is_delivered =
      lease != nullptr ? lease->state == LeaseState::released : named.order <= account.last_learned;
  const RoundRange span = span_of(named.seats);
  const Round first = std::max(
      {span.first, view.frontiers.final_below(), lease != nullptr ? lease->closed_below(view.frontiers) : 0});
  const Round next_row = std::max(first, lease != nullptr ? lease->frontier(view.frontiers) : 0);
  const bool lacks = std::min(kept.row, named.rows_end) > next_row ||
                     kept.addition > (lease != nullptr ? lease->supplements : 0);
  if (is_delivered || !lacks || first == no_round) return {};
  return {first, std::max(kept.row, first + 1)};
}

}  // namespace

void Gaps::compare(const SeatReport& report, SeatBook::Key key, const SeatBook& seats,
                   const SeatBook::View& view) {
  // The backup knows that a person has given the journal up.
  if (seats.is_given_up(key, view)) return;
  const auto add = [&](RoundRange rounds) {
    if (rounds.end <= rounds.first) return;
    RoundRange& all = rounds_.try_emplace(key, rounds).first->second;
    all = {std::min(all.first, rounds.first), std::max(all.end, rounds.end)};
  };
  const SeatBook::Account& account = seats.accounts().at(key);
  const Forgotten& forgotten = report.forgotten;
  for (const SeatedLease& named : report.leases) {
    if (const auto kept = forgotten.starts.find(named.token); kept != forgotten.starts.end())
      add(lack_of(named, kept->second, account, view));
  }
  // After a restore a journal names every lease that it has anything of.
  for (const std::uint64_t token : account.leases) {
    if (std::ranges::count(report.leases, token, &SeatedLease::token) > 0) continue;
    const Round first = std::min(view.leases.find(token)->closed_below(view.frontiers), no_round - 1);
    add({first, std::max(forgotten.leases_end, first + 1)});
  }
  // A retirement that only the lost log had has ended the last lease here, however much of it was delivered.
  if (forgotten.newest_lease > account.last_learned ||
      (account.is_retired && forgotten.newest_lease == account.last_learned))
    add({view.frontiers.final_below(), forgotten.leases_end});
}

Round Gaps::first_round() const {
  Round first = no_round;
  for (const auto& [key, rounds] : rounds_) first = std::min(first, rounds.first);
  return first;
}

}  // namespace grove
