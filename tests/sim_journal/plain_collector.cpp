#include "sim_journal/plain_collector.h"

namespace grove::sim {

PlainCollector::PlainCollector(contract::Contract& contract) : contract_(contract) {
  for (SensorId sensor = 0; sensor < sensor_count; ++sensor) contract.place(sensor, {journal_of(sensor)});
}

void PlainCollector::restore(const Log& backup) {
  log_ = backup;
  ++history_;
  // It may be newer than the last one restored, which made the contract forget its rounds.
  contract_.restore(0);
  for (Round round = 0; round < log_.final_below; ++round) publish(round);
}

Round PlainCollector::take(JournalId journal, const Delivery& delivery) {
  Round& sealed_below = log_.sealed_below.at(journal);
  if (delivery.from > sealed_below) return sealed_below;
  for (const PlainCell& cell : delivery.cells)
    log_.cells.emplace(std::pair(cell.round, cell.sensor), cell.value);
  sealed_below = std::max(sealed_below, delivery.sealed_below);
  while (log_.final_below < std::ranges::min(log_.sealed_below)) publish(log_.final_below++);
  return sealed_below;
}

void PlainCollector::publish(Round round) {
  std::array<contract::Totals, journal_count> rows;
  contract::Expected expected;
  for (SensorId sensor = 0; sensor < sensor_count; ++sensor) {
    expected.emplace(sensor, journal_of(sensor));
    const auto cell = log_.cells.find({round, sensor});
    if (cell == log_.cells.end()) continue;
    contract::Totals& row = rows.at(journal_of(sensor));
    ++row.count;
    row.sum += cell->second;
    row.sum_squares += Uint128{cell->second} * cell->second;
  }
  for (SeriesId series = 0; series < journal_count; ++series)
    contract_.see_complete(series, round, rows.at(series));
  contract_.see_final(round, expected);
}

}  // namespace grove::sim
