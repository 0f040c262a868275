#include "sim_journal/plain_collector.h"

#include <ranges>

namespace grove::sim {

std::optional<JournalId> PlainCollector::journal_of(SensorNumber sensor) const {
  return std::ranges::find(edits_ | std::views::reverse, sensor, &Edit::sensor)->journal;
}

void PlainCollector::edit(SensorNumber sensor, std::optional<JournalId> journal, SeriesId series) {
  if (journal) contract_.place(sensor, series);
  edits_.push_back({sensor, journal, series});
  apply_edits();
}

void PlainCollector::apply_edits() {
  for (; log_.edit_count < edits_.size(); ++log_.edit_count) {
    const Edit& edit = edits_[log_.edit_count];
    edit.journal ? log_.book.place(edit.sensor, log_.edit_count, *edit.journal)
                 : log_.book.remove(edit.sensor);
  }
}

void PlainCollector::restore(const Log& backup, Round present) {
  log_ = backup;
  log_.book.restore(++history_, present);
  apply_edits();
}

journal::RosterAnswer PlainCollector::take(JournalId journal, const journal::RosterRequest& request) {
  return log_.keepers[journal].take(request, history_);
}

DeliveryAnswer PlainCollector::take(JournalId journal, const Delivery& delivery) {
  SeatBook& book = log_.book;
  const bool is_answer = book.take_answer(journal, delivery.seats);
  for (const SeatCell& cell : delivery.cells) {
    if (book.is_adopted(cell.seat, journal)) log_.cells.emplace(std::pair(cell.round, cell.seat), cell.value);
  }
  Round lacks_from = delivery.sealed_below;
  for (const Seat& seat : delivery.seats.seats) {
    if (is_answer && delivery.from <= book.awaited_from(seat.id)) book.seal(seat.id, delivery.sealed_below);
    lacks_from = std::min(lacks_from, book.awaited_from(seat.id));
  }
  return {book.offer_to(journal, [&](SensorId seat) { return log_.complete_below[edits_[seat].series]; }),
          lacks_from};
}

contract::Totals PlainCollector::totals_of(SeriesId series, Round round) const {
  contract::Totals totals;
  for (auto cell = log_.cells.lower_bound({round, 0}); cell != log_.cells.end() && cell->first.first == round;
       ++cell) {
    if (edits_[cell->first.second].series != series) continue;
    ++totals.count;
    totals.sum += cell->second;
    totals.sum_squares += Uint128{cell->second} * cell->second;
  }
  return totals;
}

void PlainCollector::publish(Round present) {
  std::array<Round, series_count> ends{};
  ends.fill(present);
  for (SensorId seat = 0; seat < edits_.size(); ++seat) {
    Round& end = ends[edits_[seat].series];
    if (edits_[seat].journal) end = std::min(end, log_.book.awaited_from(seat));
  }
  for (SeriesId series = 0; series < series_count; ++series) {
    for (Round& round = log_.complete_below[series]; round < ends[series]; ++round)
      contract_.see_complete(series, round, totals_of(series, round));
  }
  while (log_.final_below < std::ranges::min(log_.complete_below)) contract_.see_final(log_.final_below++);
}

}  // namespace grove::sim
