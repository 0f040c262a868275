#include "sim/auditor.h"

#include <fmt/core.h>

#include <utility>

namespace grove::sim {
namespace {

void demand(bool holds, std::string_view promise, Round round, SensorId sensor = 0) {
  if (!holds) throw Violation(fmt::format("{} (round {}, sensor {})", promise, round, sensor));
}

}  // namespace

Auditor::RoundRecord& Auditor::record_of(Round round) {
  RoundRecord& record = rounds_[round];
  record.cells.resize(campus_.sensors.size());
  record.result.resize(campus_.series.size());
  record.saved.resize(campus_.series.size());
  return record;
}

void Auditor::on_applied(const AppliedEntry& applied, const LogEntry& entry, const Ledger& ledger) {
  const auto summary = std::tuple(entry.term, entry.unix_time, entry.commands.size(), ledger.final_below());
  if (applied.index <= committed_index()) {
    const auto known = history_.find(applied.index);
    demand(known != history_.end() && known->second == summary, "replicas disagree on a committed entry",
           final_below_);
    return;
  }
  history_[applied.index] = summary;
  for (std::uint32_t position = 0; position < entry.commands.size(); ++position) {
    const Command& command = entry.commands[position];
    if (std::ranges::count(applied.rejected, position) != 0) continue;
    if (const auto* partial = std::get_if<Partial>(&command)) take(*partial);
    if (const auto* request = std::get_if<AttachSource>(&command)) follow_attach(request->attach, ledger);
    if (const auto* expire = std::get_if<Expire>(&command)) check_expiry(*expire);
  }
  check_finality(ledger.final_below());
}

void Auditor::take(const Partial& partial) {
  demand(partial.rounds.first >= final_below_, "a final round changes", partial.rounds.first);
  for (Round round = partial.rounds.first; round < partial.rounds.end; ++round) {
    RoundRecord& record = record_of(round);
    partial.cover->sensors.for_each([&](SensorId sensor) {
      demand(record.cells[sensor] == Cell::absent, "a sensor counts twice", round, sensor);
      record.cells[sensor] = Cell::counted;
      ++record.result[campus_.sensors[sensor].series].count;
      sensors_[sensor].spoken_until = round + 1;
    });
  }
  for (const Skip& skip : partial.skips) {
    for (Round round = partial.rounds.first + skip.first; round < partial.rounds.first + skip.end; ++round) {
      record_of(round).cells[skip.sensor] = Cell::skipped;
      --record_of(round).result[campus_.sensors[skip.sensor].series].count;
    }
  }
  for_each_record(partial, [&](std::size_t series, std::uint32_t offset, Uint128 sum, Uint128 sum_squares) {
    Totals& totals = record_of(partial.rounds.first + offset).result[partial.cover->series[series].series];
    totals.sum += sum;
    totals.sum_squares += sum_squares;
  });
  if (first_passed_.empty() || first_passed_.rbegin()->first < partial.rounds.end) {
    first_passed_[partial.rounds.end] = network_.now();
  }
}

void Auditor::follow_attach(const Attach& attach, const Ledger& ledger) {
  const bool holds_lease = ledger.leases().active().contains(attach.token);
  attach.sensors.for_each([&](SensorId id) {
    SensorRecord& sensor = sensors_[id];
    // The ledger is seen only after the whole entry, in which this lease may have come and gone.
    sensor.spoken_until = std::max(sensor.spoken_until, std::min(attach.offered.first, ledger.frontier(id)));
    if (attach.goodbye) sensor.excused = true;
    if (holds_lease && std::exchange(sensor.excused, false))
      sensor.spoken_until = std::max(sensor.spoken_until, final_below_);
  });
  if (first_passed_.empty() || first_passed_.rbegin()->first < attach.offered.first) {
    first_passed_[attach.offered.first] = network_.now();
  }
}

void Auditor::check_expiry(const Expire& expire) {
  // The leader's clock starts when it proposes, which is up to a commit before the auditor sees the entry.
  constexpr double commit_allowance = 0.5;
  expire.sensors.for_each([&](SensorId id) {
    const auto passed = first_passed_.upper_bound(sensors_[id].spoken_until);
    const bool waited =
        passed != first_passed_.end() &&
        static_cast<double>(network_.now() - passed->second) >= commit_allowance * campus_.grace;
    demand(waited || sensors_[id].excused, "a sensor loses its grace early", sensors_[id].spoken_until, id);
    sensors_[id].excused = true;
  });
}

void Auditor::check_finality(Round final_below) {
  demand(final_below >= final_below_, "a final round opens again", final_below);
  if (std::exchange(final_below_, final_below) == final_below) return;
  for (SensorId id = 0; id < sensors_.size(); ++id) {
    demand(sensors_[id].excused || sensors_[id].spoken_until >= final_below,
           "a round is final before an expected sensor has spoken", sensors_[id].spoken_until, id);
  }
}

void Auditor::on_verdict(Round round, SensorId sensor, std::uint64_t value, Verdict verdict) {
  demand(verdict != Verdict::expired, "a verdict is unknown though nothing has expired", round, sensor);
  demand(verdict != Verdict::late || round < final_below_, "a reading is late for an open round", round,
         sensor);
  if (verdict != Verdict::saved) return;
  RoundRecord& record = record_of(round);
  demand(record.cells[sensor] != Cell::acknowledged, "two readings are saved for one cell", round, sensor);
  demand(record.cells[sensor] == Cell::counted, "a saved reading is not committed", round, sensor);
  record.cells[sensor] = Cell::acknowledged;
  Totals& saved = record.saved[campus_.sensors[sensor].series];
  saved = {saved.count + 1, saved.sum + value, saved.sum_squares + Uint128{value} * value};
  ++saved_count_;
}

void Auditor::check_results() const {
  for (const auto& [round, record] : rounds_) {
    demand(record.result == record.saved, "a result is not made of the saved readings", round);
  }
}

}  // namespace grove::sim
