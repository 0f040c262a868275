#include "study/tally.h"

#include "sim/network.h"

namespace grove::study {

void Waits::add(Micros wait, std::uint64_t weight) {
  const auto bucket = static_cast<std::size_t>(std::max<Micros>(wait, 0) / bucket_time);
  if (bucket >= buckets_.size()) buckets_.resize(bucket + 1);
  buckets_[bucket] += weight;
  total_ += weight;
}

double Waits::quantile_ms(double share) const {
  std::size_t bucket = 0;
  for (std::uint64_t below = 0; static_cast<double>(below) < share * static_cast<double>(total_);)
    below += buckets_[bucket++];
  return static_cast<double>(bucket * bucket_time) / millisecond;
}

std::uint64_t checksum(SeriesId series, std::uint64_t count, Uint128 sum, Uint128 sum_squares) {
  const std::uint64_t mixed = count * 0x9E3779B97F4A7C15 +
                              static_cast<std::uint64_t>(sum) * 0xBF58476D1CE4E5B9 +
                              static_cast<std::uint64_t>(sum_squares);
  return mixed * (2 * std::uint64_t{series} + 1);
}

Tally::OpenRound& Tally::open_round(Round round) {
  if (round < final_below) throw sim::Violation("a round is final before all its readings are in");
  if (round - final_below >= open_.size()) open_.resize(round - final_below + 1);
  return open_[round - final_below];
}

void Tally::on_offered(Round round, std::uint64_t row_checksum, Micros due) {
  OpenRound& open = open_round(round);
  open.balance += row_checksum;
  open.due = std::min(open.due, due);
}

void Tally::take(const Partial& partial) {
  for_each_record(partial, [&](std::size_t index, std::uint32_t offset, Uint128 sum, Uint128 sum_squares) {
    const CoverSeries& part = partial.cover->series[index];
    open_round(partial.rounds.first + offset).balance -= checksum(part.series, part.count, sum, sum_squares);
  });
  for (const Skip& skip : partial.skips) {
    const std::uint64_t uncounted = checksum(campus_.sensors[skip.sensor].series, 1, 0, 0);
    for (Round offset = skip.first; offset < skip.end; ++offset)
      open_round(partial.rounds.first + offset).balance += uncounted;
  }
}

void Tally::on_applied(const AppliedEntry& applied, const LogEntry& entry, Round ledger_final_below,
                       Micros now) {
  if (applied.index <= applied_index_) return;
  applied_index_ = applied.index;
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    const auto* partial = std::get_if<Partial>(&entry.commands[position]);
    if (partial != nullptr && std::ranges::count(applied.rejected, position) == 0) take(*partial);
  }
  for (; final_below < ledger_final_below; ++final_below, open_.pop_front()) {
    const OpenRound& open = open_round(final_below);
    wrong_rounds += open.balance == 0 && open.due != never ? 0 : 1;
    final_waits.add(now - open.due, 1);
  }
}

}  // namespace grove::study
